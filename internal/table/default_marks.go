package table

import (
	"maps"
	"sync"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
)

// defaultMarks stands in for catalog.Column.DefaultAt and LaterDefault during an upgrade, when an old node would drop those.
// They matter only to transactions that were open at the change, and the node of such a one has seen it.
type defaultMarks struct {
	mu     sync.Mutex
	tables map[catalog.TableID][]defaultMark // by slot
}

type defaultMark struct {
	defaultAt uint64
	later     bool
}

// note compares a version with the last that the node has seen.
func (m *defaultMarks) note(before, after *catalog.Schema) {
	if before.Revision() >= wire.V6 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.tables, func(id catalog.TableID, _ []defaultMark) bool { return after.TableByID(id) == nil })
	for _, was := range before.Tables() {
		is := after.TableByID(was.ID)
		if is == nil || !is.IsTable() || is.Revision == was.Revision {
			continue
		}
		marks := make([]defaultMark, len(is.Columns))
		copy(marks, m.tables[is.ID])
		unseen := is.Revision > was.Revision+1 // the node had no lease, and any default may have come and gone
		for slot := range is.Columns {
			replaced := unseen && !is.Columns[slot].Hidden || is.HasNewDefault(slot, was)
			if replaced {
				marks[slot].defaultAt = is.Revision
			}
			if is.Columns[slot].Filled && (replaced || slot < len(was.Columns) && drawsOtherwise(&was.Columns[slot], &is.Columns[slot])) {
				marks[slot].later = true
			}
		}
		if m.tables == nil {
			m.tables = map[catalog.TableID][]defaultMark{}
		}
		m.tables[is.ID] = marks
	}
}

// drawsOtherwise reports what HasNewDefault passes over: that a column may have got another sequence.
func drawsOtherwise(was, is *catalog.Column) bool {
	return was.GivesValue() && was.Type == is.Type && is.Default != nil && (was.Default == nil || was.Default.String() != is.Default.String())
}

func (m *defaultMarks) of(table catalog.TableID) []defaultMark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tables[table]
}

func (m *defaultMarks) defaultAt(table catalog.TableID, slot int) uint64 {
	if marks := m.of(table); slot < len(marks) {
		return marks[slot].defaultAt
	}
	return 0
}

// hasLater reports whether a row with that many columns lacks a volatile default that has since been replaced.
func (m *defaultMarks) hasLater(table catalog.TableID, stored int) bool {
	marks := m.of(table)
	for slot := stored; slot < len(marks); slot++ {
		if marks[slot].later {
			return true
		}
	}
	return false
}
