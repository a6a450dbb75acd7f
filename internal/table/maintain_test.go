package table

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
)

// A history is a small world in which every interleaving can be tried: two
// rows, a partial covering index, and a backfill that reads the table at one
// moment and stores its entries at a later one, beneath what was written since.
type history struct {
	rows  [2]modelRow
	index map[string]modelVersion // the newest version of each entry
	now   int

	snapshot     [2]modelRow
	snapshotTime int
}

type modelRow struct{ key, covered byte } // key 0: no row; 'x': outside the index

type modelVersion struct {
	value string
	live  bool
	time  int
}

var modelRows = []modelRow{{}, {'a', 1}, {'a', 2}, {'b', 1}, {'x', 1}}

func (r modelRow) entry(id int) *codec.Entry {
	if r.key == 0 || r.key == 'x' {
		return nil
	}
	return &codec.Entry{Key: []byte{r.key, byte('0' + id)}, Value: []byte{r.covered}}
}

func (h history) write(state catalog.State, id int, row modelRow) history {
	h.index = maps.Clone(h.index)
	remove, add := Maintain(state, h.rows[id].entry(id), row.entry(id))
	if remove != nil {
		h.index[string(remove.Key)] = modelVersion{time: h.now}
	}
	if add != nil {
		h.index[string(add.Key)] = modelVersion{string(add.Value), true, h.now}
	}
	h.rows[id] = row
	return h
}

func (h history) takeSnapshot() history {
	h.snapshot, h.snapshotTime, h.now = h.rows, h.now+1, h.now+2
	return h
}

func (h history) ingest() history {
	h.index = maps.Clone(h.index)
	for id, row := range h.snapshot {
		if e := row.entry(id); e != nil && h.index[string(e.Key)].time < h.snapshotTime {
			h.index[string(e.Key)] = modelVersion{string(e.Value), true, h.snapshotTime}
		}
	}
	return h
}

func (h history) indexEqualsTable() bool {
	want, got := map[string]string{}, map[string]string{}
	for id, row := range h.rows {
		if e := row.entry(id); e != nil {
			want[string(e.Key)] = string(e.Value)
		}
	}
	for key, version := range h.index {
		if version.live {
			got[key] = version.value
		}
	}
	return maps.Equal(want, got)
}

// A phase is a stretch of time in which writers are in any of some states.
type phase struct {
	first  func(history) history
	states []catalog.State
}

// explore tries every sequence of writes, of any length, in each phase. It
// returns the histories that can be reached in the last.
func explore(phases []phase) []history {
	reached := []history{{index: map[string]modelVersion{}}}
	for _, p := range phases {
		seen, queue := map[string]bool{}, slices.Clone(reached)
		for i := 0; p.first != nil && i < len(queue); i++ {
			queue[i] = p.first(queue[i])
		}
		for reached = nil; len(queue) > 0; queue = queue[1:] {
			h := queue[0]
			if name := fmt.Sprint(h); !seen[name] {
				seen[name], reached = true, append(reached, h)
				queue = append(queue, h.successors(p.states)...)
			}
		}
	}
	return reached
}

// successors leaves the second row to two versions, to keep the search small.
// Rows never share an entry, so it is there only to show that they do not.
func (h history) successors(states []catalog.State) (next []history) {
	for _, state := range states {
		for id, versions := range [][]modelRow{modelRows, modelRows[:2]} {
			for _, row := range versions {
				next = append(next, h.write(state, id, row))
			}
		}
	}
	return next
}

func TestEveryHistoryLeavesTheIndexEqualToTheTable(t *testing.T) {
	const absent, deleteOnly, writeOnly = catalog.Absent, catalog.DeleteOnly, catalog.WriteOnly
	in := func(states ...catalog.State) phase { return phase{states: states} }
	snapshot := func(states ...catalog.State) phase { return phase{history.takeSnapshot, states} }
	// Readers exist from here until the first step of a drop has reached everyone.
	finish := phase{history.ingest, []catalog.State{writeOnly, catalog.Backfilled, catalog.Readable}}

	for _, c := range []struct {
		name   string
		phases []phase
		sound  bool
	}{
		{"every state", []phase{in(absent, deleteOnly), in(deleteOnly, writeOnly), snapshot(writeOnly), finish}, true},
		{"a second snapshot", []phase{in(absent, deleteOnly), in(deleteOnly, writeOnly), snapshot(writeOnly), {history.ingest, []catalog.State{writeOnly}}, snapshot(writeOnly), finish}, true},
		{"without delete-only", []phase{in(absent, writeOnly), snapshot(writeOnly), finish}, false},
		{"with three versions in use", []phase{in(absent, deleteOnly, writeOnly), snapshot(writeOnly), finish}, false},
		{"with an early backfill", []phase{in(absent, deleteOnly), snapshot(deleteOnly, writeOnly), finish}, false},
		{"with a drop that skips write-only", []phase{in(absent), snapshot(writeOnly), finish, in(catalog.Readable, deleteOnly)}, false},
	} {
		reached := explore(c.phases)
		i := slices.IndexFunc(reached, func(h history) bool { return !h.indexEqualsTable() })
		if c.sound && i >= 0 {
			t.Errorf("%s: the index is wrong in %+v", c.name, reached[i])
		} else if !c.sound && i < 0 {
			t.Errorf("%s: no counter-example among %d states", c.name, len(reached))
		}
		t.Logf("%s: %d final states", c.name, len(reached))
	}
}
