package change

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
)

// A block's statement that must visit a shared table's rows is an ALTER TABLE job (alter.go) that stops short of
// closing its gates, and is then held. The block gives it a further step for each such statement on that table.
//
// The job never installs anything. The block's commit does (commit.go), if the table's definition is still the
// one that the job left, and the job then finds nothing left to do. In every other case it retires what it has built.
// So it is always safe to fail it, which the owner does when the gateway no longer vouches for the block.

// A Stage is a block's handle on a held job.
type Stage struct {
	jobs   *Jobs
	id     JobID // 0 until it is recorded
	holder uint64
	step   int
}

// ErrRolledBack is the error of a job whose block has not committed it.
var ErrRolledBack = pgerr.New(pgerr.QueryCanceled, "the job's transaction was rolled back")

// NewStage returns a Stage without a job, which its first Run begins. It must end in Release.
func (js *Jobs) NewStage() *Stage {
	s := &Stage{jobs: js, holder: rand.Uint64() | 1}
	js.holders.Store(s.holder, nil)
	return s
}

// Serves reports whether the job is where a Staging expects it. Either may be nil.
func (s *Stage) Serves(staging *catalog.Staging) bool {
	return s != nil && staging != nil && staging.Holder == s.holder && staging.Step == s.step
}

// A Built says when a job has copied a table's rows and given them their volatile defaults, if it has.
type Built struct{ CopiedAt, FilledAt base.Timestamp }

// Run has the job do some work on a published table, and returns once this node has the version with its result.
// It sets the work's Holder and Step. After an error the Stage serves for nothing but Release.
func (s *Stage) Run(ctx context.Context, statement string, t *catalog.Table, w *catalog.StagedWork, notice func(*pgerr.Error)) (Built, error) {
	js, a := s.jobs, w.Alteration
	spare, err := js.Sequences.NewID(ctx)
	if err != nil {
		return Built{}, err
	}
	var rows int64
	if len(w.Loads) == 0 {
		if rows, err = js.routeBuilds(ctx, t, a, base.IndexID(spare), notice); err != nil {
			return Built{}, err
		}
		s.step++ // a load takes nothing away from the state before it
	}
	a.Holder, w.Holder, w.Step = s.holder, s.holder, s.step
	next := func(j *job) error {
		if j.Spare == base.IndexID(spare) || j.Error != nil || j.ended() {
			return nil
		}
		if j.Statement != "" {
			j.Statement += "; "
		}
		j.Statement, j.Rows, j.Spare = j.Statement+statement, cmp.Or(rows, j.Rows), base.IndexID(spare)
		j.Alteration, j.Loads, j.Fills, j.Phase, j.Ready = a, w.Loads, w.Fills, admitting, false
		return nil
	}
	if s.id == 0 {
		j := newJob(changeTables, "")
		j.Table, j.Base, j.Holder, j.Gateway = t.ID, t.Fingerprint(), s.holder, js.Plane.Self()
		_ = next(&j)
		s.id, err = js.recordChanges(ctx, j)
	} else {
		err = js.amend(ctx, s.id, next)
	}
	if err != nil {
		return Built{}, err
	}
	j, err := js.awaitReady(ctx, s.id)
	if j.Error != nil { // a failed statement returns when its job has ended, with the whole list of duplicates
		_ = js.Wait(ctx, s.id)
	}
	return Built{j.CopiedAt, j.FilledAt}, err
}

// Failure returns why the job has given up its work, or nil if it has not, or if that cannot be learned.
func (s *Stage) Failure(ctx context.Context) error {
	if j, err := s.jobs.load(ctx, s.id); err == nil && j.Error != nil && j.Error.Message != ErrRolledBack.Message {
		return j.Error
	}
	return nil
}

// Release ends the job, and waits for that until ctx ends. installed says that the block's commit has taken over
// what it has built. If the job cannot be told now, the owner soon finds that nobody holds it.
func (s *Stage) Release(ctx context.Context, installed bool) {
	defer s.jobs.holders.Delete(s.holder)
	if s.id == 0 {
		return
	}
	err := s.jobs.amend(ctx, s.id, func(j *job) error {
		switch {
		case j.ended() || j.InFinalState:
		case j.Error != nil:
			j.SkipSearch = true
		case installed:
			j.InFinalState = true
		default:
			j.Error = ErrRolledBack
		}
		return nil
	})
	if err == nil {
		_ = s.jobs.Wait(ctx, s.id)
	}
}

// Objection returns the error that a committed write has left at one of the staged gates of a private schema, or nil. err is that of reading them.
func (js *Jobs) Objection(ctx context.Context, schema *catalog.Schema) (objection, err error) {
	gates := schema.StagedGates()
	if len(gates) == 0 {
		return nil, nil
	}
	if err := js.settleStagedDoubts(ctx, schema); err != nil {
		return nil, err
	}
	g := js.gate(gates[0])
	g.With = gates[1:]
	state, err := g.Read(ctx, 0)
	if err != nil || state.Failure == nil {
		return nil, err
	}
	// An index that a write has left its entries out of proves nothing about the rows.
	if cause, err := g.ReadInconclusive(ctx); cause != nil || err != nil {
		return table.ErrObjected, nil
	}
	if state.Failure.Error != nil {
		return catalog.OfExistingRow(state.Failure.Error), nil
	}
	t, ix := schema.Published().IndexByID(state.Failed)
	cause, _ := describe(0, t, ix, []backfill.DuplicatePair{{First: state.Failure.First, Second: state.Failure.Second}})
	cause.Hint = "" // the job has no list
	return cause, nil
}

// stageState is what a held job has beside the state of an ALTER TABLE, since wire.V6. It has no Changes.
type stageState struct {
	Holder uint64         `json:",omitzero"`  // it is never 0, and so marks the kind
	Base   uint64         `json:",omitzero"`  // the fingerprint of the table that the block has seen
	Fills  bool           `json:",omitzero"`  // its present step does
	Loads  []base.IndexID `json:",omitempty"` // until they are in the catalog
}

// A stagedJob is an ALTER TABLE that a block holds.
type stagedJob struct {
	alterJob
	*stageState
}

// Wait for the block that holds the job.
const stepHold step = "hold"

func (j stagedJob) next() step {
	if j.Phase == held && !j.InFinalState && j.Error == nil {
		return stepHold
	}
	return j.alterJob.next()
}

func (j stagedJob) action(s step) action {
	if s == stepHold {
		return (*run).hold
	}
	return j.alterJob.action(s)
}

func (stagedJob) removes() bool { return false }

func (j stagedJob) describe(r *Report, p backfill.Progress) {
	j.alterJob.describe(r, p)
	r.IndexName = j.Name // the last that it has built
}

func (j stagedJob) transition(e *catalog.Edit, now base.Timestamp) (*gcRecord, error) {
	if err := j.checkMayBuild(e.Schema()); err != nil {
		return nil, err
	}
	if !j.isBuilding() {
		dropped := &gcRecord{ReadUntil: now}
		if due, err := j.transitionStaged(e, &dropped.Garbage); due {
			return dropped, err
		}
	}
	return j.alterJob.transition(e, now)
}

// transitionStaged makes those transitions of a held job that an ALTER TABLE lacks, and reports whether one was due.
func (j stagedJob) transitionStaged(e *catalog.Edit, garbage *catalog.Garbage) (bool, error) {
	s := e.Schema()
	t := s.TableByID(j.Table)
	switch {
	case s.Reserved([]catalog.TableID{j.Table}, nil):
		return true, catalog.ErrBusy
	case j.started() && (!t.IsStaged() || t.Alteration.Holder != j.Holder): // its block has committed
		e.Release(int64(j.ID)) // so that there is a version
		j.Error, j.Retiring, j.InFinalState = nil, nil, true
		return true, nil
	case j.Error != nil || j.Alteration == nil:
		return false, nil
	case !j.started() && t.Fingerprint() != j.Base:
		return true, catalog.ErrConflict(j.Alteration.Target.Name)
	}
	a := j.Alteration
	if j.started() && len(a.Built) == 0 && a.Gate == 0 && e.RetireBuilds(j.Table, garbage) {
		j.LeftOpen, j.CopiedAt = nil, 0
		return true, nil
	}
	if err := j.checkRoomFor(s, a); err != nil {
		return true, err
	}
	if err := e.BeginStep(a, j.Loads); err != nil {
		return true, err
	}
	j.Alteration, j.Loads, j.Retiring, j.Phase = nil, nil, []catalog.TableID{j.Table}, building
	if j.Fills {
		j.Phase = filling
	}
	return true, nil
}

// hold tells the block that the job's step is done, and then waits for the record to change.
func (r *run) hold(ctx context.Context, j job) error {
	if !j.Ready {
		if err := r.awaitSplits(ctx); err != nil { // none could place the keys that the block loads
			return err
		}
		if err := r.Clock.WaitPast(ctx, max(j.ReadableAt, j.FilledAt)); err != nil {
			return err
		}
		fault.Reach("change.staged")
		j.Ready = true
		return r.save(ctx, j)
	}
	r.waiting.setText("the end of its transaction")
	defer r.waiting.set(nil)
	for r.current().Ready && async.Sleep(ctx, reportInterval) { // a next step may be over before this one is interrupted
	}
	return nil
}

var holdsMethod = transport.NewMethod[holdsRequest, holdsReply](69, "change.holds")

// A holdsRequest asks a gateway whether one of its blocks still has a Stage, or is still committing.
type holdsRequest struct{ Holder uint64 }

func (r *holdsRequest) Wire(c *wire.Codec) { wire.Uint(c, &r.Holder) }

type holdsReply struct{ Holds bool }

func (r *holdsReply) Wire(c *wire.Codec) { c.Bool(&r.Holds) }

func (js *Jobs) handleHolds(_ context.Context, _ base.NodeID, request *holdsRequest) (*holdsReply, error) {
	_, holds := js.holders.Load(request.Holder)
	return &holdsReply{holds}, nil
}

// watchHolder rolls a held job back if its block has ended without a word, or its gateway has been silent for a lease period.
func (r *run) watchHolder(ctx context.Context) {
	for heard := time.Now(); r.current().Holder != 0 && async.Sleep(ctx, rereadInterval); {
		j := r.current()
		asking, cancel := context.WithTimeout(ctx, rereadInterval)
		reply, err := holdsMethod.Call(asking, r.Transport, j.Gateway, &holdsRequest{j.Holder})
		cancel()
		if err == nil && reply.Holds {
			heard = time.Now()
		} else if j.Error == nil && !j.InFinalState && (err == nil || time.Since(heard) > r.Leases.Period()) {
			j.Error = ErrRolledBack
			_ = r.save(ctx, j) // after an error, the next turn tries again
		}
	}
}

// hasLoaded reports whether one of some indexes of a schema only stands for one that a block has loaded.
func hasLoaded(schema *catalog.Schema, indexes []base.IndexID) bool {
	return slices.ContainsFunc(indexes, func(id base.IndexID) bool {
		_, ix := schema.IndexByID(id)
		return ix != nil && ix.Loaded
	})
}
