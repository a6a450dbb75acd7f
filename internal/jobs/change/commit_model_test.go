//go:build !race

package change

import (
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/tools/modelcheck"
)

// This model commits a transaction that has truncated one table, has added a constraint to another
// that was empty, and has written rows. The gateway may stop for good at any point, and its commit
// may arrive at any later time. The owner may lose patience at any time. Another node meanwhile
// inserts into the empty table. The job's steps and transitions are the shipped ones.

const (
	halfCommitted = "the rows and the definitions of a transaction have different outcomes"
	twoContents   = "two nodes serve different rows under one name"
	unvalidated   = "a constraint has been installed beside a row that nobody has checked"
)

type commitModel struct {
	modelJobs
	withoutGate, withoutReservationCheck, withoutFence bool
}

type commitWorld struct {
	*modelJob
	settled bool // no node has the version before the current one
	fence   uint64

	gatewayDone      bool   // it has sent its commit, or given up
	commit, insert   uint64 // the versions of the two writes that are on their way, or 0
	closed, objected bool   // the gate
	rows, inserted   bool   // what has been committed
	collected        bool
}

func (w commitWorld) versions() []*catalog.Schema {
	if w.settled {
		return []*catalog.Schema{w.schema}
	}
	return []*catalog.Schema{w.schema, w.before}
}

func (commitModel) Broken(w commitWorld) string {
	installed := w.schema.Table(catalog.InPublic("empty")).Columns[0].NotNull
	old, next := w.before.Table(catalog.InPublic("emptied")), w.schema.Table(catalog.InPublic("emptied"))
	switch {
	case installed && !w.rows, w.next() == stepFinish && installed != w.rows, w.next() == stepFinish && installed != (w.Error == nil):
		return halfCommitted
	case installed && w.inserted:
		return unvalidated
	case old.Primary().ID != next.Primary().ID && !w.before.Offline(old) && !w.schema.Offline(next):
		return twoContents
	}
	return ""
}

func (m commitModel) Next(w commitWorld, visit func(string, commitWorld)) {
	m.gateway(w, visit)
	for _, schema := range w.versions() {
		if s, t := w, schema.Table(catalog.InPublic("empty")); w.insert == 0 && !schema.Offline(t) && !t.Columns[0].NotNull {
			s.insert = schema.Version
			visit("a node sends an insert, and gives up waiting for it", s)
		}
	}
	if s := w; w.insert != 0 {
		s.insert, s.inserted = 0, w.inserted || w.insert >= w.fence
		visit("the insert arrives", s)
	}
	if s := w; w.rules().cancellable() && w.Error == nil {
		s.modelJob = m.amend(w.modelJob, func(j *job) { j.Error = errModel })
		visit("the job is cancelled", s)
	}
	if s := w; !w.settled {
		s.settled = true
		visit("the version settles", s)
	}
	m.owner(w, visit)
}

func (m commitModel) gateway(w commitWorld, visit func(string, commitWorld)) {
	report := func(s commitWorld, err error) commitWorld {
		s.modelJob = m.amend(s.modelJob, func(j *job) { j.asCommit().noteCommit(err) })
		return s
	}
	if s := w; !w.gatewayDone {
		s.gatewayDone = true
		visit("the gateway gives up", report(s, errModel))
		for _, schema := range w.versions() {
			if w.Ready && (schema.HasReservation(1) || m.withoutReservationCheck) {
				s.commit = schema.Version
				visit("the gateway sends its commit", s)
			}
		}
	}
	if s := w; w.commit != 0 {
		s.commit = 0
		if w.commit < w.fence || w.objected {
			visit("the commit is refused", s)
			visit("the gateway reports a refusal", report(s, errModel))
			return
		}
		s.rows, s.closed = true, true
		visit("the rows commit, and the gateway is lost", s)
		visit("the gateway reports its commit", report(s, nil))
	}
}

func (m commitModel) owner(w commitWorld, visit func(string, commitWorld)) {
	switch step := w.next(); {
	case step == stepDecide:
		closed := w.closed
		w.objected = !closed && !m.withoutGate
		visit("the owner loses patience, and is deposed", w)
		w.modelJob = m.amend(w.modelJob, func(j *job) { j.asCommit().noteGate(closed) })
		visit("the owner loses patience", w)
	case !w.settled:
	case step == stepPrepare:
		if w.needsFence() && !m.withoutFence {
			w.fence = w.schema.Version
		}
		w.modelJob = m.amend(w.modelJob, func(j *job) {
			j.Ready = !w.inserted
			if w.inserted {
				j.Error = errModel
			}
		})
		visit("the owner looks for rows", w)
	case step == stepTransition:
		w.modelJob, w.settled = m.publish(w.modelJob, w.job), false
		visit("a version is published", w)
	case step == stepFinish && w.started() && !w.collected:
		w.fence, w.closed, w.objected, w.collected = w.schema.Version, false, false, true
		visit("the owner fences and removes the gate", w)
	}
}

func exploreCommit(t *testing.T, m commitModel) modelcheck.Result {
	var ids uint32
	schema := modelSchema(t, &ids, "CREATE TABLE public.emptied (a int); CREATE TABLE public.empty (a int)")
	private, _ := modelDDL(t, schema, &ids, "TRUNCATE public.emptied; ALTER TABLE public.empty ALTER a SET NOT NULL")
	edit := private.EditPrivately(nil)
	edit.Require(schema.Table(catalog.InPublic("empty")).ID, catalog.MustBeEmpty)
	m.modelJobs = modelJobs{}
	j := newJob(changeTables, "")
	j.ID, j.Changes, j.Gate = 1, edit.Schema().Changes(noRows), 1
	return modelcheck.All(m, commitWorld{modelJob: m.intern(j, schema, schema), settled: true})
}

func TestATransactionWithDDLIsAtomicInEveryInterleaving(t *testing.T) {
	t.Parallel()
	exploreCommit(t, commitModel{}).ExpectSafe(t, "the gateway reports its commit", "the rows commit, and the gateway is lost", "the commit is refused",
		"the owner loses patience", "the insert arrives", "the job is cancelled", "the owner fences and removes the gate")
}

func TestATransactionWithDDLNeedsEachGuard(t *testing.T) {
	t.Parallel()
	exploreCommit(t, commitModel{withoutGate: true}).ExpectBroken(t, halfCommitted)
	exploreCommit(t, commitModel{withoutReservationCheck: true}).ExpectBroken(t, halfCommitted)
	exploreCommit(t, commitModel{withoutFence: true}).ExpectBroken(t, unvalidated)
}
