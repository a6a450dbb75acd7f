package writeset

import "slices"

// This file has what a transcript (package transcript) needs to know of the order of writes.

// Writes returns how many writes the table has, with those that are superseded.
func (t *Table) Writes() int { return t.latest.rows + t.latest.repeats }

// Before returns the version of a row that a write has replaced, or nil.
func (b *Buffer) Before(w *Write) []byte {
	if w.previous == None {
		return w.Base
	}
	return b.writes.at(int(w.previous)).Row
}

// NoteStatement comes before a write by a statement that began when the buffer had so many writes. That statement
// takes in those that it has run meanwhile through routines, and the ones that have been rolled back are forgotten.
func (t *Table) NoteStatement(start int) {
	for n := len(t.statements); n > 0 && int(t.statements[n-1]) >= start; n-- {
		t.statements = t.statements[:n-1]
	}
	if start > t.checked[0].Writes { // the first statement needs no entry, which spares most transactions the list
		t.statements = append(t.statements, int32(start))
	}
}

// StatementAt returns where the statement began that made one of the table's writes, or 0 for the first to write it.
func (t *Table) StatementAt(position int) int {
	i, found := slices.BinarySearch(t.statements, int32(position))
	switch {
	case found:
		return position
	case i == 0:
		return 0
	}
	return int(t.statements[i-1])
}
