//go:build !race

package change

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// This model builds an index on a table of one row and then drops it, or rolls
// it back from any state. Two nodes read and write as often as they like. Any
// actor may stop for any time between two events, which covers pauses and
// crashes: the owner keeps nothing but the job's record. The job's steps, the
// index states and the lease rule are the shipped ones. The shard is a model.

const (
	// Times are relative to the present, so time can pass without end.
	past        = -1
	leasePeriod = 2

	wrongRead     = "a read through the index differs from the table"
	threeVersions = "a write was acknowledged under a version two behind"
	leftovers     = "entries outlived their index"
)

type stateModel struct {
	withoutGrant, withoutDeadline, withoutFence bool
	withoutDeleteOnly, withoutReadWait          bool
	withoutCommitLease                          bool // a slow commit takes a later deadline, and etcd does not record it
}

type modelLease struct {
	version       int8 // 0 for none
	state         catalog.State
	end, lastRead int8
}

type modelWrite struct {
	modelLease      // version 0 for none
	node       int8 // whose hold it is; -1 once the node has given up waiting
	ownLease   bool // it has a longer lease of its own, until it ends or the node gives up
}

type stateWorld struct {
	// etcd
	version                           int8
	state                             catalog.State
	dropping, failed                  bool
	inFinalState, snapshot, collected bool

	settled bool             // the owner has seen no lease delay this version
	nodes   [2][2]modelLease // each node's newest lease and the one before
	write   modelWrite       // on its way to the shard

	// The shard. The row is absent, or has one of two values, each a bit.
	row, entries     uint8
	rowAtS, touched  uint8 // the backfill's entry, and the keys written since
	fence, readUntil int8
	stale            bool
}

var present = clock.Interval{Earliest: 0, Latest: 1}

func (w stateWorld) tick() stateWorld {
	age := func(at *int8) { *at = max(*at-1, past) }
	for _, l := range []*modelLease{&w.nodes[0][0], &w.nodes[0][1], &w.nodes[1][0], &w.nodes[1][1]} {
		age(&l.lastRead)
		age(&l.end)
		if l.end == past {
			*l = modelLease{}
		}
	}
	if w.write.version != 0 {
		age(&w.write.end)
	}
	age(&w.readUntil)
	return w
}

func (stateModel) Broken(w stateWorld) string {
	switch {
	case w.readUntil != past && w.entries != w.row:
		return wrongRead
	case w.stale:
		return threeVersions
	case w.collected && w.entries != 0:
		return leftovers
	}
	return ""
}

func (m stateModel) Next(w stateWorld, visit func(string, stateWorld)) {
	visit("time passes", w.tick())
	m.owner(w, visit)
	for node := range int8(len(w.nodes)) {
		m.node(w, node, visit)
	}
	if w.write.version == 0 {
		return
	}
	s := w
	s.write.node, s.write.ownLease = -1, false
	visit("the writer gives up, not knowing the outcome", s)
	s.write = modelWrite{}
	m.commit(s, w.write, "the delayed write arrives", visit)
}

func (m stateModel) node(w stateWorld, node int8, visit func(string, stateWorld)) {
	newest, older := w.nodes[node][0], w.nodes[node][1]
	s, granted := w, modelLease{w.version, w.state, leasePeriod, past}
	if newest.version == w.version {
		s.nodes[node][0].end = granted.end
		visit("a node renews", s)
	} else {
		// The lease that this overwrites is two versions old, so it delays nothing.
		s.nodes[node] = [2]modelLease{granted, newest}
		visit("a node leases "+w.state.String(), s)
	}

	var holds int64
	if w.write.node == node && w.write.version == older.version {
		holds = 1
	}
	if m.withoutReadWait {
		older.lastRead = past
	}
	if s := w; older.version != 0 && lease.Releasable(holds, base.Timestamp(older.lastRead) < present.Earliest) {
		s.nodes[node][1] = modelLease{}
		visit("a node releases its old lease", s)
	}

	if !lease.Usable(base.Timestamp(newest.end), present) {
		return
	}
	if s := w; newest.state.Reads() {
		s.nodes[node][0].lastRead, s.readUntil = 1, 1
		visit("a node reads through the index", s)
	}
	newest.lastRead = 0
	m.commit(w, modelWrite{modelLease: newest, node: node}, "a node writes under "+newest.state.String(), visit)
	if s := w; w.write.version == 0 && node == 0 {
		s.write = modelWrite{modelLease: newest, node: node}
		visit("a write under "+newest.state.String()+" is delayed", s)
		if newest.version == w.version {
			s.write.end, s.write.ownLease = leasePeriod+1, !m.withoutCommitLease
			visit("a slow commit takes a longer lease", s)
		}
	}
}

// commit tries every new value of the row.
func (m stateModel) commit(w stateWorld, write modelWrite, event string, visit func(string, stateWorld)) {
	if write.end == past && !m.withoutDeadline || write.version < w.fence && !m.withoutFence {
		visit("the shard refuses a write", w)
		return
	}
	w.fence = max(w.fence, write.version-1)
	w.stale = write.node >= 0 && write.version < w.version-1
	for row := range uint8(3) {
		s := w
		s.row = row
		if row == w.row {
			continue
		}
		if write.state.Deletes() {
			s.entries, s.touched = s.entries&^w.row, s.touched|w.row
		}
		if write.state.Inserts() {
			s.entries, s.touched = s.entries|row, s.touched|row
		}
		s.touched &= s.rowAtS
		visit(event, s)
	}
}

var errModel = pgerr.New(pgerr.QueryCanceled, "cancelled")

func (w *stateWorld) job() job {
	j := newJob(createIndex, "")
	j.State, j.Version, j.InFinalState = w.state, uint64(w.version-1), w.inFinalState
	if w.dropping {
		j.Kind = dropIndex
	}
	if w.failed {
		j.Error = errModel
	}
	if w.snapshot {
		j.Snapshot = 1
	}
	return j
}

func (m stateModel) owner(w stateWorld, visit func(string, stateWorld)) {
	j := w.job()
	if s := w; j.rules().cancellable() && j.started() {
		s.failed = true
		visit("the job is cancelled", s)
	}
	if !w.settled {
		own := lease.Record{Version: uint64(w.write.version), End: base.Timestamp(w.write.end)}
		if w.write.ownLease && own.Delays(uint64(w.version), present.Earliest-1) && !m.withoutGrant {
			return
		}
		for _, leases := range w.nodes {
			for _, l := range leases {
				r := lease.Record{Version: uint64(l.version), End: base.Timestamp(l.end)}
				if l.version != 0 && r.Delays(uint64(w.version), present.Earliest-1) && !m.withoutGrant {
					return
				}
			}
		}
		w.settled = true
		visit("the owner sees no old lease", w)
		return
	}
	switch j.next() {
	case stepSnapshot:
		w.fence, w.snapshot, w.rowAtS, w.touched = w.version, true, w.row, 0
		visit("the owner fences and takes the snapshot", w)
	case stepFinish:
		if w.state == catalog.Readable {
			w.dropping, w.inFinalState = true, false
			visit("the build is done, and a drop begins", w)
		} else if !w.collected {
			w.fence, w.entries, w.collected = w.version, 0, true
			visit("the owner fences and removes the keys", w)
		}
	case stepBackfill:
		w.entries, w.rowAtS, w.touched = w.entries|w.rowAtS&^w.touched, 0, 0
		fallthrough
	default:
		advanceState(&j)
		if m.withoutDeleteOnly && j.State == catalog.DeleteOnly {
			advanceState(&j)
		}
		w.version, w.state, w.inFinalState, w.settled = w.version+1, j.State, j.InFinalState, false
		visit("the owner publishes "+j.State.String(), w)
	}
}

func exploreStates(m stateModel) modelcheck.Result {
	return modelcheck.All(m, stateWorld{version: 1, row: 1, readUntil: past})
}

func TestIndexStatesAreSafeInEveryInterleaving(t *testing.T) {
	t.Parallel()
	exploreStates(stateModel{}).ExpectSafe(t, "a node reads through the index", "the shard refuses a write",
		"a slow commit takes a longer lease", "the delayed write arrives", "the job is cancelled", "the build is done, and a drop begins", "the owner fences and removes the keys")
}

func TestIndexStatesNeedEachGuard(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		model  stateModel
		breaks string
	}{
		"grant":        {stateModel{withoutGrant: true}, threeVersions},
		"deadline":     {stateModel{withoutDeadline: true}, threeVersions},
		"fence":        {stateModel{withoutFence: true}, leftovers},
		"delete-only":  {stateModel{withoutDeleteOnly: true}, wrongRead},
		"commit lease": {stateModel{withoutCommitLease: true}, threeVersions},
		"read wait":    {stateModel{withoutReadWait: true}, wrongRead},
	} {
		t.Run(name, func(t *testing.T) { exploreStates(c.model).ExpectBroken(t, c.breaks) })
	}
}

// advanceState moves the index of a build or a drop by the shipped rule, without a catalog.
func advanceState(j *job) {
	if drop, ok := j.rules().(dropJob); ok {
		drop.advanceState()
	} else {
		j.asBuild().advanceState(0)
	}
}
