package writeset

import (
	"slices"

	"ledgerline/internal/table/codec"
)

// A Check says that a table's buffered rows met a definition's constraints when the transaction had made
// so many writes. Later writes were checked by their statements.
type Check struct {
	Writes  int
	Table   *codec.Table
	Version uint64 // of the schema, or 0 if the rows were written under that definition
}

// LastCheck returns the last Check that covers no more than so many writes, or else the first.
func (t *Table) LastCheck(writes int) Check { return t.checked[t.checksUpTo(writes)-1] }

// NoteCheck adds a Check.
func (t *Table) NoteCheck(c Check) { t.checked = slices.Insert(t.checked, t.checksUpTo(c.Writes), c) }

// NoteFirstCheck corrects the definition that the table's first rows have met, if those were written from a position on.
func (t *Table) NoteFirstCheck(from int, table *codec.Table) {
	if first := &t.checked[0]; first.Writes >= from {
		first.Table = table
	}
}

func (t *Table) checksUpTo(writes int) int {
	n := len(t.checked)
	for n > 1 && t.checked[n-1].Writes > writes {
		n--
	}
	return n
}
