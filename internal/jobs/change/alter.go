package change

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/table/gate"
)

// An ALTER TABLE that has to visit the rows of a live table is a job that first does so, unseen by
// statements, and then commits its changes as a transaction's job does (commit.go):
//
//  1. One version gives the table its catalog.Alteration.
//  2. If a new column has a volatile default, commits now store it in the rows that they write.
//     Once all do, the job does so for the other rows.
//  3. The job builds the alteration's hidden indexes, one after another. For each it becomes a
//     CREATE INDEX, up to the closing of the index's gate.
//  4. It validates the new foreign keys (foreign_key.go).
//
// No write may be refused while the statement can still fail, so all the gates close together, with the
// last. An index whose gate is left open is not scanned again, so it has only the last round of validation.
//
// A failure or a cancellation retires the hidden indexes, and with them the alteration. After an inconclusive
// failure, a detached job keeps the alteration, and goes back to step 3.
//
// A job that discards what its block may have copied has a commit point, as a transaction's has (Confirm).
// It is the exception that can fail after its gates have closed.

const (
	// maxFills is how many shards are filled at once.
	maxFills = 8
	// slowestCheck is the rate, in rows a second, at which the owner expects Confirm to check a table.
	slowestCheck = 20_000
)

// Alter begins an ALTER TABLE that has to visit a table's rows. The changes, which include that to
// the table, are to schema. It takes over the alteration, and samples the table for its new indexes.
// confirmed says that Confirm will follow.
func (js *Jobs) Alter(ctx context.Context, statement string, schema *catalog.Schema, a *catalog.Alteration, changes []catalog.Change, confirmed bool, notice func(*pgerr.Error)) (JobID, error) {
	spare, err := js.Sequences.NewID(ctx)
	if err != nil {
		return 0, err
	}
	t := schema.TableByID(a.Target.ID)
	j := job{Kind: changeTables, Statement: statement, Table: t.ID, Changes: changes, Spare: base.IndexID(spare)}
	if confirmed {
		id, err := js.Sequences.NewID(ctx)
		if err != nil {
			return 0, err
		}
		j.Changes[j.alteredAt()].Needs |= catalog.Offline | catalog.MustBeUnchanged
		j.Gate, j.Gateway, j.Patience = base.IndexID(id), js.Plane.Self(), js.Leases.Period()
	}
	altered := t.Clone()
	altered.Alteration = a
	for _, ix := range a.Builds(t, j.Spare) {
		if !ix.Primary && ix.ID != j.Spare && ix.RoutedBy == catalog.UnknownChooser && slices.Equal(ix.Routing, []int{0}) {
			ix.Routing = nil
		}
		ix.Asserts = nil
		if j.Rows, err = js.Route(ctx, altered, ix, notice); err != nil {
			return 0, err
		}
		if !ix.Primary && ix.ID != j.Spare {
			a.Target.ChangeIndex(ix.ID, func(final *catalog.Index) {
				final.Routing, final.Local, final.Heavy, final.BucketWidth = ix.Routing, ix.Local, ix.Heavy, ix.BucketWidth
			})
		}
	}
	if j.Rows == 0 { // it builds no index, but its progress needs a total all the same
		if j.Rows, err = js.Route(ctx, t, catalog.EmptyIndex(j.Spare), notice); err != nil {
			return 0, err
		}
	}
	stored := *a
	stored.Target, j.Alteration = nil, &stored // the changes have it
	return js.recordChanges(ctx, j)
}

// Confirm waits until an ALTER TABLE has its table offline, and lets it take effect if nobody has written the table since
// t's block read it. Otherwise, or if ctx ends first, it has the job rolled back. So does the owner, if it hears nothing.
// The caller waits for the job to learn the outcome.
func (js *Jobs) Confirm(ctx context.Context, id JobID, t *table.Txn) {
	err := js.awaitReady(ctx, id)
	var ready job
	if err == nil {
		// Until now the patience was short, since the table stays offline for all of it if the gateway has restarted.
		err = js.amend(ctx, id, func(j *job) error {
			if j.next() == stepDecide {
				j.Patience = js.Leases.Period() + time.Duration(j.Rows/slowestCheck)*time.Second
			}
			ready = *j
			return nil
		})
	}
	if err == nil {
		fault.Reach("change.ready")
		err = t.CommitUnchanged(ctx, ready.Table, ready.FilledAt, int64(id), ready.Gate)
		fault.Reach("change.committed")
	}
	reporting, cancel := context.WithTimeout(context.WithoutCancel(ctx), outageTimeout)
	defer cancel()
	report := func(j *job) error {
		switch {
		case j.ended() || j.Error != nil:
		case j.Phase != admitting && j.Phase < filling:
			j.noteCommit(err)
		case j.cancellable():
			j.Error = pgerr.From(err)
		default:
			return errClosing
		}
		return nil
	}
	for errors.Is(js.amend(reporting, id, report), errClosing) && async.Sleep(reporting, minRetryDelay) {
	}
}

// alteredAt returns the position of the change to the job's table.
func (j *job) alteredAt() int {
	return slices.IndexFunc(j.Changes, func(c catalog.Change) bool { return c.ID == j.Table })
}

func (j *job) beginAlteration(e *catalog.Edit) error {
	if _, err := e.Schema().Admit(int64(j.ID), j.Changes, nil); err != nil {
		return err
	}
	a := *j.Alteration
	a.Target = j.Changes[j.alteredAt()].New
	old := e.Schema().TableByID(j.Table)
	t := a.Begin(old)
	err := e.Schema().CheckLimits(func(copied *catalog.Edit) catalog.TableID {
		largest := t.Clone()
		largest.Indexes = append(largest.Indexes, a.Builds(old, j.Spare)...)
		copied.Put(largest)
		return t.ID
	})
	if err != nil {
		return err
	}
	e.Put(t)
	j.claimParents(e, old, &a)
	j.Alteration, j.Retiring, j.Phase = nil, []catalog.TableID{t.ID}, building
	if a.Fills(old) {
		j.Phase = filling
	}
	return nil
}

// continueAlteration begins the next build or, after the last, the commit.
func (j *job) continueAlteration(e *catalog.Edit, now base.Timestamp, garbage *catalog.Garbage) error {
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
		j.Kind, j.Index, j.Name, j.SideLog = createIndex, ix.ID, ix.Name, !t.Alteration.Rekeys(t) || ix.ID == j.Spare
		j.State = j.firstState()
		if i < len(builds)-1 || len(t.Alteration.References) > 0 {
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
func (j *job) restartAlteration(e *catalog.Edit, garbage *catalog.Garbage) error {
	if e.Schema().Reserved([]catalog.TableID{j.Table}, nil) {
		return catalog.ErrBusy
	}
	if e.RetireBuilds(j.Table, garbage) {
		return nil
	}
	j.Changes = slices.Clone(j.Changes)
	j.Changes[j.alteredAt()].New = e.RenumberBuilds(j.Table)
	j.Spare, j.LeftOpen, j.Scanned, j.CopiedAt, j.Closing = base.IndexID(e.NewID()), nil, nil, 0, false
	j.Phase, j.Error, j.Restarts = building, nil, j.Restarts+1
	return nil
}

// endBuild makes the job an ALTER TABLE again, when one of its indexes has been built or rolled back.
// The index may have refused a write, so if nothing is left to do but the commit, the job can no longer be cancelled.
func (j *job) endBuild(t *catalog.Table) {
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

// countRows returns a function that adds to the rows that the present step has visited. It waits while the job is paused.
func (r *run) countRows(ctx context.Context, task string) func(rows int) error {
	began := time.Now()
	r.mu.Lock()
	r.built = backfill.Progress{Phase: task, RowsTotal: r.job.Rows, SecondsLeft: -1}
	r.mu.Unlock()
	return func(rows int) error {
		r.mu.Lock()
		p := &r.built
		p.RowsDone += int64(rows)
		p.RowsTotal = max(p.RowsTotal, p.RowsDone)
		p.SecondsLeft = time.Since(began).Seconds() * float64(p.RowsTotal-p.RowsDone) / float64(max(p.RowsDone, 1))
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
	group, filling := errgroup.WithContext(ctx)
	group.SetLimit(maxFills)
	count := r.countRows(filling, "setting defaults")
	layout := r.Txns.Layout()
	for _, shard := range layout.Live() {
		group.Go(func() error {
			paced := r.Backfill.NewPacedWorker()
			return r.Tables.Fill(filling, t, layout.Range(shard), j.LockTimeout, func(rows int) error {
				fault.Reach("change.filling")
				paced.Yield(r.current().FullPace)
				return count(rows)
			})
		})
	}
	if err := group.Wait(); pgerr.Is(err, pgerr.LockNotAvailable) && j.LockTimeout != 0 {
		return r.fail(ctx, errLockTimeout)
	} else if err != nil {
		return r.failForRows(ctx, err)
	}
	now, err := r.Clock.Now()
	if err != nil {
		return err
	}
	r.times.end("fill")
	return r.retryWithLatest(ctx, func(j job) error {
		j.Phase, j.FilledAt = building, now.Latest // an older snapshot may see a row without its default
		return r.save(ctx, j)
	})
}

// failForRows fails the job if an error is the fault of the table's rows, or of an index. Any other is returned, so that the step is tried again.
func (r *run) failForRows(ctx context.Context, err error) error {
	cause, ok := errors.AsType[*pgerr.Error](err)
	if ok && (cause.Code == pgerr.IndexCorrupted || slices.Contains([]string{"22", "23", "42", "54", "0A"}, string(cause.Code[:2]))) {
		return r.fail(ctx, cause)
	}
	return err
}
