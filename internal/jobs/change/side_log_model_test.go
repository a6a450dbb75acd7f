//go:build !race

package change

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/tools/modelcheck"
	"ledgerline/internal/tools/tier"
)

// This model builds a covering index from a backfill and a side log, while one row is written a few
// times. Unlike the other models it keeps every version with its timestamp. A write is derived under
// the current schema version or the one before, takes its timestamp when it prepares, and is stored
// any time later. Garbage collection runs whenever the pin allows. The owner may crash between any two
// events, and a deposed owner's replay or ingest may arrive at any time, even after the job has ended.
// The job's steps and table.Maintain are the shipped ones. The shard is a model.

const (
	maxCommits = 3
	// Commit i has the timestamp 2i, from 2 on. Snapshots and fences lie at the odd ones between.
	timestamps = 2*maxCommits + 2
)

// A coveredRow is an indexed value and a covered one. The zero value is no row, or a tombstone.
type coveredRow struct{ key, covered uint8 }

var coveredRows = []coveredRow{{}, {1, 1}, {1, 2}, {2, 1}}

func (r coveredRow) entry() *codec.Entry {
	if r.key == 0 {
		return nil
	}
	return &codec.Entry{Key: []byte{r.key}, Value: []byte{r.covered}}
}

// versions are those of one key, by timestamp.
type versions [timestamps]struct {
	stored bool
	coveredRow
}

func (v *versions) put(at int8, row coveredRow) {
	v[at].stored, v[at].coveredRow = true, row
}

func (v *versions) at(time int8) coveredRow {
	for ; time > 0 && !v[time].stored; time-- {
	}
	return v[time].coveredRow
}

// collect removes what no read at or above the safe point can see.
func (v *versions) collect(safePoint int8) {
	visible := true
	for t := safePoint; t >= 0; t-- {
		stored := v[t].stored
		if !visible || v[t].key == 0 {
			v[t].stored, v[t].coveredRow = false, coveredRow{}
		}
		visible = visible && !stored
	}
}

// indexVersions has the versions of the row's entry under each of the two indexed values.
type indexVersions [2]versions

func (x *indexVersions) write(state catalog.State, before, after coveredRow, at int8) {
	remove, add := table.Maintain(state, before.entry(), after.entry())
	if remove != nil {
		x[before.key-1].put(at, coveredRow{})
	}
	if add != nil {
		x[after.key-1].put(at, after)
	}
}

func (x *indexVersions) add(other indexVersions) {
	for key := range other {
		for at, v := range other[key] {
			if v.stored {
				x[key].put(int8(at), v.coveredRow)
			}
		}
	}
}

// Each field of a sideLogModel removes one guard.
type sideLogModel struct {
	withoutInserts, withoutWaitAtOpen, withoutWaitAtRead, withoutFence bool
	withoutFinalPass, stampsAtReplay, unpinsAfterBackfill              bool
	acceptsLateReplays, deleteOnlyRemovesAlways                        bool
}

type sideLogWorld struct {
	// etcd
	state, previous    catalog.State // previous is state once the shards are fenced
	snapshot, caughtUp int8

	// The shard.
	now       int8 // the odd timestamp above every prepare
	row       versions
	index     indexVersions
	logged    [timestamps]bool // the commits that the change log lists
	pin       modelPin
	safePoint int8
	prepared  struct {
		at            int8 // 0 for none
		state         catalog.State
		before, after coveredRow
	}

	// The owner's memory, and what it has sent.
	target   int8          // the snapshot that it will record, or the end of its pass
	sent     bool          // it is waiting for inFlight
	inFlight indexVersions // an ingest or a replay
	late     indexVersions // one that a deposed owner began
}

type modelPin uint8

const (
	notPinned modelPin = iota
	sideLogOpen
	pinEnded
)

func (sideLogModel) Broken(w sideLogWorld) string {
	if w.state != catalog.Readable || w.prepared.at != 0 {
		return ""
	}
	var want [2]coveredRow
	if row := w.row.at(w.now); row.key != 0 {
		want[row.key-1] = row
	}
	if want != [2]coveredRow{w.index[0].at(w.now), w.index[1].at(w.now)} {
		return wrongRead
	}
	return ""
}

func (m sideLogModel) Next(w sideLogWorld, visit func(string, sideLogWorld)) {
	m.writer(w, visit)
	m.owner(w, visit)
	if s := w; w.inFlight != (indexVersions{}) {
		s.index.add(w.inFlight)
		s.inFlight = indexVersions{}
		visit("a replay or an ingest arrives", s)
	}
	if s := w; w.late != (indexVersions{}) {
		s.late = indexVersions{}
		if w.pin == sideLogOpen || m.acceptsLateReplays {
			s.index.add(w.late)
			visit("a deposed owner's replay or ingest arrives", s)
		} else {
			visit("a late replay or ingest is ignored", s)
		}
	}
	if s := w; w.prepared.at == 0 {
		switch {
		case w.pin != sideLogOpen:
			s.safePoint = w.now
		case w.snapshot != 0:
			s.safePoint = max(w.safePoint, w.snapshot)
		}
		s.row.collect(s.safePoint)
		s.index[0].collect(s.safePoint)
		s.index[1].collect(s.safePoint)
		clear(s.logged[:s.safePoint+1])
		visit("garbage is collected", s)
	}
	if w.late == (indexVersions{}) {
		w.late = w.inFlight
	}
	w.target, w.sent, w.inFlight = 0, false, indexVersions{}
	visit("the owner crashes", w)
}

func (m sideLogModel) writer(w sideLogWorld, visit func(string, sideLogWorld)) {
	if p := w.prepared; p.at != 0 {
		w.prepared = sideLogWorld{}.prepared
		visit("a write aborts", w)
		w.row.put(p.at, p.after)
		w.index.write(p.state, p.before, p.after, p.at)
		if m.deleteOnlyRemovesAlways && p.state == catalog.DeleteOnly && p.before.key != 0 {
			w.index[p.before.key-1].put(p.at, coveredRow{})
		}
		w.logged[p.at] = w.pin == sideLogOpen && (p.before.key != 0 || !m.withoutInserts)
		visit("a write commits under "+p.state.String(), w)
		return
	}
	for _, state := range []catalog.State{w.state, w.previous} {
		for _, row := range coveredRows {
			if s, before := w, w.row.at(w.now); w.now < 2*maxCommits && before.key+row.key != 0 {
				s.prepared.at, s.prepared.state, s.prepared.before, s.prepared.after = w.now+1, state, before, row
				s.now += 2
				visit("a write prepares under "+state.String(), s)
			}
		}
	}
}

func (m sideLogModel) owner(w sideLogWorld, visit func(string, sideLogWorld)) {
	j := newJob(createIndex, "")
	j.SideLog, j.Version, j.State, j.InFinalState = true, 1, w.state, w.state == catalog.Readable
	j.Snapshot, j.CaughtUp = base.Timestamp(w.snapshot), base.Timestamp(w.caughtUp)
	publish := func(s sideLogWorld) {
		advanceState(&j)
		s.previous, s.state, s.target, s.sent = s.state, j.State, 0, false
		visit("the owner publishes "+j.State.String(), s)
	}
	switch step := j.next(); {
	case w.sent && w.inFlight == indexVersions{}:
		w.caughtUp, w.sent = w.target, false
		if step != stepFinalCatchUp {
			w.target = 0
		}
		if m.unpinsAfterBackfill {
			w.pin = pinEnded
		}
		visit("the owner records how far the index has come", w)
	case w.sent:
	case step == stepSnapshot && w.target == 0:
		m.openSideLog(w, visit)
	case step == stepSnapshot:
		w.snapshot, w.target = w.target, 0
		visit("the owner records the snapshot", w)
	case step == stepBackfill && (w.prepared.at == 0 || m.withoutWaitAtOpen):
		var files indexVersions
		files.write(catalog.WriteOnly, coveredRow{}, w.row.at(w.snapshot), w.snapshot)
		w.inFlight.add(files)
		w.target, w.sent = w.snapshot, true
		visit("the backfill scans", w)
	case step == stepCatchUp:
		publish(w)
		w.target = w.now
		m.readSideLog(w, visit)
	case step == stepFinalCatchUp && w.target == 0:
		if !m.withoutFence {
			w.previous = w.state
		}
		w.target = w.now
		visit("the owner fences the shard", w)
	case step == stepFinalCatchUp && w.caughtUp < w.target && !m.withoutFinalPass:
		m.readSideLog(w, visit)
	case step == stepValidate:
		w.pin = pinEnded
		publish(w)
	case step == stepTransition, step == stepFinalCatchUp:
		publish(w)
	}
}

func (m sideLogModel) openSideLog(w sideLogWorld, visit func(string, sideLogWorld)) {
	w.pin = sideLogOpen
	if w.prepared.at == 0 || m.withoutWaitAtOpen {
		w.target = w.now
	}
	visit("the owner opens the side log", w)
}

// readSideLog derives the writes of the commits in (caughtUp, target].
func (m sideLogModel) readSideLog(w sideLogWorld, visit func(string, sideLogWorld)) {
	if w.prepared.at != 0 && w.prepared.at <= w.target && !m.withoutWaitAtRead {
		return
	}
	for at := w.caughtUp + 1; at <= w.target; at++ {
		stamp := at
		if m.stampsAtReplay {
			stamp = w.now
		}
		if w.logged[at] {
			w.inFlight.write(catalog.WriteOnly, w.row.at(at-1), w.row.at(at), stamp)
		}
	}
	w.sent = true
	visit("a pass reads the side log", w)
}

func exploreSideLog(m sideLogModel) modelcheck.Result {
	w := sideLogWorld{now: 1}
	w.row.put(0, coveredRows[1])
	return modelcheck.All(m, w)
}

func TestCatchUpCompletesTheIndexInEveryInterleaving(t *testing.T) {
	t.Parallel()
	exploreSideLog(sideLogModel{}).ExpectSafe(t, "the owner publishes readable", "a pass reads the side log", "a late replay or ingest is ignored",
		"a write commits under absent", "a write commits under delete-only", "a write commits under readable")
}

func TestCatchUpNeedsEachGuard(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	for name, model := range map[string]sideLogModel{
		"inserts are logged":                       {withoutInserts: true},
		"the snapshot waits for prepares":          {withoutWaitAtOpen: true},
		"a pass waits for prepares":                {withoutWaitAtRead: true},
		"fence":                                    {withoutFence: true},
		"final pass":                               {withoutFinalPass: true},
		"each entry has its commit's timestamp":    {stampsAtReplay: true},
		"the pin lasts until the last pass":        {unpinsAfterBackfill: true},
		"no replay after the pin":                  {acceptsLateReplays: true},
		"delete-only leaves an entry with its key": {deleteOnlyRemovesAlways: true},
	} {
		t.Run(name, func(t *testing.T) { exploreSideLog(model).ExpectBroken(t, wrongRead) })
	}
}
