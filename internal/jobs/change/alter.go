package change

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/value/expr"
)

// An ALTER TABLE that has to visit the rows of a live table is a job that first does so, unseen by
// statements, and then commits its changes as a transaction's job does (commit.go):
//
//  1. One version gives the table its catalog.Alteration.
//  2. If a new column has a volatile default, commits now store it in the rows that they write.
//     Once all do, the job does so for the other rows. A commit that cannot compute it objects.
//  3. The job builds the alteration's hidden indexes, one after another. For each it becomes a
//     CREATE INDEX, up to the closing of the index's gate.
//  4. It validates the new foreign keys (foreign_key.go).
//
// No write may be refused while the statement can still fail, so all the gates close together, with the
// last. An index whose gate is left open is not scanned again, so it has only the last round of validation.
//
// A failure or a cancellation retires the hidden indexes, and with them the alteration. After an inconclusive
// failure, a detached job keeps the alteration, and goes back to step 3.

// alterState is what an ALTER TABLE has beside the states of its builds and its commit.
type alterState struct {
	Alteration *catalog.Alteration `json:",omitempty"` // until it is in the catalog
	Spare      base.IndexID        `json:",omitzero"`  // see catalog.Alteration.Builds; it is never 0, and so marks the kind
	LeftOpen   []base.IndexID      `json:",omitempty"` // the gates that close only with the last
	CopiedAt   base.Timestamp      `json:",omitzero"`  // the snapshot of a new primary index
	FilledAt   base.Timestamp      `json:",omitzero"`
	// Scanned lists, for each foreign key that is being validated, the hashes whose rows have parents.
	Scanned map[base.IndexID]hashRanges `json:",omitzero"`
}

// An alterJob is an ALTER TABLE that visits the rows. Its Kind is createIndex during each of its builds, and otherwise changeTables.
type alterJob struct {
	commitJob
	*indexState
	*buildState
	*alterState
	staged bool // a block holds it, so it stops short of closing its gates
}

func (j *job) asAlter() alterJob {
	return alterJob{j.asCommit(), &j.indexState, &j.buildState, &j.alterState, j.Holder != 0}
}

func (j alterJob) isBuilding() bool { return j.Kind == createIndex }

func (j alterJob) build() buildJob { return buildJob{indexJob{j.basicJob, j.indexState}, j.buildState} }

const (
	// Give the rows their volatile defaults.
	stepFill step = "fill"
	// Validate the new foreign keys.
	stepReferences step = "references"
)

func (j alterJob) next() step {
	switch {
	case j.isBuilding():
		return j.build().next()
	case j.InFinalState || j.Error != nil:
	case j.Phase == filling:
		return stepFill // it pauses by itself, as does the next
	case j.Phase == validating:
		return stepReferences
	case j.Phase == building && j.Paused && !j.Closing:
		return stepPaused
	}
	return j.commitJob.next()
}

func (j alterJob) action(s step) action {
	switch {
	case j.isBuilding():
		return j.build().action(s)
	case s == stepFill:
		return (*run).fill
	case s == stepReferences:
		return (*run).validateReferences
	}
	return j.commitJob.action(s)
}

func (j alterJob) cancellable() bool {
	return j.build().cancellable() && (j.isBuilding() || j.queued() || j.Phase >= filling)
}

func (alterJob) steerable() bool { return true }

func (j alterJob) describe(r *Report, p backfill.Progress) {
	r.Pace = j.pace()
	switch {
	case j.isBuilding():
		j.build().describe(r, p)
	case j.Error == nil && j.started() && (j.Phase < filling || j.Phase == held):
		r.RowsDone = j.Rows
	case (j.next() == stepFill || j.next() == stepReferences) && p.Phase != "":
		r.Phase, r.RowsDone, r.RowsTotal, r.SecondsLeft = p.Phase, p.RowsDone, p.RowsTotal, p.SecondsLeft
	}
}

func (j alterJob) reachFaultPoint() {
	if j.isBuilding() {
		j.build().reachFaultPoint()
	} else {
		j.basicJob.reachFaultPoint()
	}
}

// Alter begins an ALTER TABLE that has to visit a table's rows. The changes, which include that to
// the table, are to schema. It takes over the alteration, and samples the table for its new indexes.
func (js *Jobs) Alter(ctx context.Context, statement string, schema *catalog.Schema, a *catalog.Alteration, changes []catalog.Change, notice func(*pgerr.Error)) (JobID, error) {
	if err := js.checkMachines(ctx, a); err != nil {
		return 0, err
	}
	spare, err := js.Sequences.NewID(ctx)
	if err != nil {
		return 0, err
	}
	t := schema.TableByID(a.Target.ID)
	j := newJob(changeTables, statement)
	j.Table, j.Changes, j.Spare = t.ID, changes, base.IndexID(spare)
	if j.Rows, err = js.routeBuilds(ctx, t, a, j.Spare, notice); err != nil {
		return 0, err
	}
	stored := *a
	if a.Fills(t) {
		id, err := js.Sequences.NewID(ctx)
		if err != nil {
			return 0, err
		}
		stored.FillGate = base.IndexID(id)
	}
	stored.Target, j.Alteration = nil, &stored // the changes have it
	return js.recordChanges(ctx, j)
}

// checkMachines refuses an alteration at once if some node would fail it at its first row, which may be after hours.
func (js *Jobs) checkMachines(ctx context.Context, a *catalog.Alteration) error {
	if !slices.ContainsFunc(a.Conversions, func(c catalog.Conversion) bool { return c.Machine != 0 && c.Value.IsApproximate() }) {
		return nil
	}
	nodes, err := js.Plane.Nodes(ctx)
	if slices.ContainsFunc(nodes, func(n control.Node) bool { return n.Live && !expr.IsMachine(n.Machine) }) {
		return catalog.ErrUnlikeMachines
	}
	return err
}

// routeBuilds chooses the routing of the indexes that an alteration of t builds, and returns an estimate of its rows.
func (js *Jobs) routeBuilds(ctx context.Context, t *catalog.Table, a *catalog.Alteration, spare base.IndexID, notice func(*pgerr.Error)) (rows int64, err error) {
	altered := a.Begin(t)
	altered.Indexes = slices.DeleteFunc(altered.Indexes, func(ix *catalog.Index) bool { return ix.ForTarget })
	for _, ix := range a.Builds(t, spare) {
		ix.Asserts = nil
		if ix.Primary || ix.ID == spare {
			rows, err = js.Router.Route(ctx, altered, ix, notice)
		} else {
			rows, err = js.Router.RouteIn(ctx, altered, a.Target, *ix, notice)
		}
		if err != nil {
			return 0, err
		}
	}
	if rows == 0 { // it builds no index, but its progress needs a total all the same
		return js.Router.Route(ctx, t, catalog.EmptyIndex(spare), notice)
	}
	return rows, nil
}

// checkRoomFor fails if the catalog cannot hold the job's table with all the builds of an alteration.
func (j alterJob) checkRoomFor(s *catalog.Schema, a *catalog.Alteration) error {
	return s.CheckLimits(func(copied *catalog.Edit) catalog.TableID {
		old := s.TableByID(j.Table)
		largest := a.Begin(old)
		largest.Indexes = append(largest.Indexes, a.Builds(old, j.Spare)...)
		copied.Put(largest)
		return j.Table
	})
}

// alteredAt returns the position of the change to the job's table.
func (j alterJob) alteredAt() int {
	return slices.IndexFunc(j.Changes, func(c catalog.Change) bool { return c.ID == j.Table })
}

// checkMayBuild makes the job wait to begin or advance a build while another has reserved its table.
func (j alterJob) checkMayBuild(s *catalog.Schema) error {
	if j.isBuilding() || j.Phase == building {
		return j.checkUnreserved(s)
	}
	return nil
}

func (j alterJob) transition(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	if err := j.checkMayBuild(e.Schema()); err != nil {
		return nil, err
	}
	dropped := &gcRecord{ReadUntil: now}
	switch {
	case j.isBuilding():
		return j.advanceBuild(e, now)
	case j.Detached && j.build().mayRestart() && (j.Phase == building || j.Phase == validating):
		return dropped, j.restartAlteration(e, &dropped.Garbage)
	case j.Error != nil, j.Phase == retiring:
	case j.Alteration != nil:
		return nil, j.beginAlteration(e)
	case j.Phase == building:
		return dropped, j.continueAlteration(e, now, &dropped.Garbage)
	}
	return j.commitJob.transition(e, now)
}

func (j alterJob) beginAlteration(e *catalog.Edit) error {
	if _, err := e.Schema().Admit(int64(j.ID), j.Changes, nil); err != nil {
		return err
	}
	a := *j.Alteration
	a.Target = j.Changes[j.alteredAt()].New
	old := e.Schema().TableByID(j.Table)
	t := a.Begin(old)
	if err := j.checkRoomFor(e.Schema(), &a); err != nil {
		return err
	}
	e.Put(t)
	j.claimParents(e, old, &a)
	j.Alteration, j.Retiring, j.Phase = nil, []catalog.TableID{t.ID}, building
	if a.Fills(old) {
		j.Phase = filling
	}
	j.LeftOpen = fillGates(&a)
	return nil
}

// fillGates returns the gates that are open before the first build.
func fillGates(a *catalog.Alteration) []base.IndexID {
	if a.FillGate == 0 {
		return nil
	}
	return []base.IndexID{a.FillGate}
}

// continueAlteration begins the next build or, after the last, the commit.
func (j alterJob) continueAlteration(e *catalog.Edit, now base.Timestamp, garbage *catalog.Garbage) error {
	s := e.Schema()
	t := s.TableByID(j.Table)
	if t.Alteration.Rewrites(t) && s.Predates(t.Alteration.Target.Primary()) {
		return pgerr.New(pgerr.IndexCorrupted, "the new copy of table %q may lack rows, because writes were given up while it was made", t.Name).
			WithHint("Run the statement again.")
	}
	builds := t.Alteration.Builds(t, j.Spare)
	for i, ix := range builds {
		if t.Index(ix.ID) != nil {
			continue
		}
		// In a side log's replay, one row could not take over the entry of another: both writes may have one timestamp.
		j.Namespace = t.Namespace
		j.Kind, j.Index, j.Name, j.SideLog = createIndex, ix.ID, ix.Name, !t.Alteration.Rekeys(t) || ix.ID == j.Spare
		j.State = j.firstState()
		if i < len(builds)-1 || len(t.Alteration.References) > 0 || j.staged {
			j.LeftOpen, j.Round = append(slices.Clip(j.LeftOpen), ix.ID), gate.LastRound
		}
		ix.State, ix.Round = j.State, j.Round
		t = t.Clone()
		t.Indexes = append(t.Indexes, ix)
		e.Put(t)
		return nil
	}
	if len(t.Alteration.References) > 0 && !j.Closing {
		e.BeginValidation(t.ID)
		j.Phase = validating
		return nil
	}
	if j.staged {
		e.Release(int64(j.ID)) // so that there is a version
		j.Phase, j.Closing = held, false
		return nil
	}
	if len(builds) == 0 && t.Alteration.FillGate != 0 && !j.Closing { // no other gate has taken that one with it
		e.Release(int64(j.ID)) // so that there is a version
		j.Phase, j.Closing = validating, true
		return nil
	}
	j.LeftOpen = slices.DeleteFunc(slices.Clone(j.LeftOpen), func(id base.IndexID) bool { return id == t.Alteration.FillGate })
	if len(j.LeftOpen) > 0 { // their gates are closed now
		for _, id := range j.LeftOpen {
			e.SetIndex(id, func(ix *catalog.Index) { ix.Published = true })
		}
		j.LeftOpen = nil
		return nil
	}
	changes := slices.Clone(j.Changes)
	for i, c := range changes {
		if now := s.ObjectByID(c.ID); now != nil && (c.Touch || c.ID == j.Table) {
			changes[i].Base = now.Fingerprint()
		}
	}
	target := t.Alteration.Result(t, j.CopiedAt)
	target.ChangeIndex(target.Primary().ID, func(ix *catalog.Index) { ix.ReadableAt = max(ix.ReadableAt, j.FilledAt) })
	changes[j.alteredAt()].New = target
	j.Changes = changes
	return j.admit(e, now, garbage)
}

// restartAlteration takes what the job has built one state down. When nothing is left, it has it built again under new ids.
func (j alterJob) restartAlteration(e *catalog.Edit, garbage *catalog.Garbage) error {
	if e.Schema().Reserved([]catalog.TableID{j.Table}, nil) {
		return catalog.ErrBusy
	}
	if e.RetireBuilds(j.Table, garbage) {
		return nil
	}
	j.Changes = slices.Clone(j.Changes)
	j.Changes[j.alteredAt()].New = e.RenumberBuilds(j.Table)
	j.Spare, j.LeftOpen, j.Scanned, j.CopiedAt, j.Closing = base.IndexID(e.NewID()), fillGates(e.Schema().TableByID(j.Table).Alteration), nil, 0, false
	j.Phase, j.Error, j.Restarts = building, nil, j.Restarts+1
	return nil
}

// advanceBuild moves one of the job's indexes as a CREATE INDEX would, but leaves it hidden until the whole statement takes effect.
func (j alterJob) advanceBuild(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	build := j.build()
	t, ix, err := j.indexIn(e.Schema())
	if err != nil || build.putRound(e, ix) {
		return nil, err
	}
	build.advanceState(now)
	if j.InFinalState {
		defer j.endBuild(t)
	}
	if j.State != catalog.Readable {
		return build.putState(e, ix, now), nil
	}
	if ix.Primary {
		j.CopiedAt = j.Snapshot
	}
	e.SetIndex(j.Index, func(ix *catalog.Index) {
		ix.Published, ix.ReadableAt = !slices.Contains(j.LeftOpen, ix.ID), j.ReadableAt
	})
	return nil, nil
}

// endBuild makes the job an ALTER TABLE again, when one of its indexes has been built or rolled back.
// The index may have refused a write, so if nothing is left to do but the commit, the job can no longer be cancelled.
func (j alterJob) endBuild(t *catalog.Table) {
	isMissing := func(ix *catalog.Index) bool { return t.Index(ix.ID) == nil }
	j.Closing = j.State == catalog.Readable && len(t.Alteration.References) == 0 && !slices.ContainsFunc(t.Alteration.Builds(t, j.Spare), isMissing)
	j.Kind, j.InFinalState = changeTables, false
	j.Index, j.State, j.Snapshot, j.CaughtUp, j.Duplicated, j.Round = 0, catalog.Absent, 0, 0, nil, 0
}

// alteredTable waits until every write is made under the job's last version, and returns the table as that has it.
func (r *run) alteredTable(ctx context.Context, j job) (*catalog.Table, error) {
	if _, err := r.fenceAtWriteOnly(ctx, j); err != nil {
		return nil, err
	}
	schema, err := r.Leases.Newest(ctx)
	if err != nil {
		return nil, err
	}
	if t := schema.TableByID(j.Table); t != nil && t.Alteration != nil {
		return t, nil
	}
	return nil, errStale
}

// countRows returns a function that adds to the rows that the present step has visited, which are done at first. It waits while the job is paused.
func (r *run) countRows(ctx context.Context, task string, done int64) func(rows int) error {
	began := time.Now()
	r.mu.Lock()
	r.built = backfill.Progress{Phase: task, RowsDone: done, RowsTotal: max(r.job.Rows, done), SecondsLeft: -1}
	r.mu.Unlock()
	return func(rows int) error {
		r.mu.Lock()
		p := &r.built
		p.RowsDone += int64(rows)
		p.RowsTotal = max(p.RowsTotal, p.RowsDone)
		if rows > 0 {
			p.SecondsLeft = time.Since(began).Seconds() * float64(p.RowsTotal-p.RowsDone) / float64(p.RowsDone-done)
		}
		r.mu.Unlock()
		for r.current().Paused && async.Sleep(ctx, reportInterval) {
		}
		return context.Cause(ctx)
	}
}

// fill gives the table's rows their volatile defaults. A new owner passes quickly over those that have them.
func (r *run) fill(ctx context.Context, j job) error {
	t, err := r.alteredTable(ctx, j)
	if err != nil {
		return err
	}
	var turns []Turn
	layout := r.Txns.Layout()
	for _, shard := range layout.Live() {
		turns = append(turns, Turn{Task: table.Task{Hashes: layout.Range(shard)}, Fill: &fillTurn{Table: t.ID, Version: j.Version, LockTimeout: j.LockTimeout}})
	}
	err = r.runTasks(ctx, "setting defaults", turns, make([]table.Counts, len(turns)))
	if failure, ok := errors.AsType[taskFailure](err); ok {
		return r.fail(ctx, failure.cause)
	} else if err != nil {
		return err
	}
	now, err := r.Clock.Now()
	if err != nil {
		return err
	}
	r.times.end("fill")
	fault.Reach("change.filled")
	return r.retryWithLatest(ctx, func(j job) error {
		j.Phase, j.FilledAt = building, now.Latest // an older snapshot may see a row without its default
		return r.save(ctx, j)
	})
}

// failForRows fails the job if an error is the fault of the table's rows, or of an index. Any other is returned, so that the step is tried again.
func (r *run) failForRows(ctx context.Context, err error) error {
	if isCausedByRows(err) {
		return r.fail(ctx, pgerr.From(err))
	}
	return err
}

func isCausedByRows(err error) bool {
	cause, ok := errors.AsType[*pgerr.Error](err)
	return ok && (cause.Code == pgerr.IndexCorrupted || slices.Contains([]string{"22", "23", "42", "54", "0A"}, string(cause.Code[:2])))
}
