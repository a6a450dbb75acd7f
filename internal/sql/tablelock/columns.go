package tablelock

import "slices"

// Columns narrows a lock to some of a table's columns. A write has the columns that it assigns, and a block those that
// it drops or renames. Two narrowed locks conflict only if they share a column. The zero value is the whole table.
//
// It has a bit for each slot, and is a string so that locks can be compared.
type Columns string

// ColumnsOf returns the set of some slots. Even without a slot, as for a DELETE, that is not the whole table.
func ColumnsOf(slots []int) Columns {
	if len(slots) == 0 {
		return "\x00"
	}
	bits := make([]byte, slices.Max(slots)/8+1)
	for _, slot := range slots {
		bits[slot/8] |= 1 << (slot % 8)
	}
	return Columns(bits)
}

func (c Columns) meets(other Columns) bool {
	for i := range min(len(c), len(other)) {
		if c[i]&other[i] != 0 {
			return true
		}
	}
	return c == "" || other == ""
}

func (c Columns) covers(other Columns) bool {
	if c == "" || other == "" || len(c) < len(other) {
		return c == ""
	}
	for i := range len(other) {
		if other[i]&^c[i] != 0 {
			return false
		}
	}
	return true
}
