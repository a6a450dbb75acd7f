package codec

import (
	"ledgerline/internal/base"
	"ledgerline/internal/value/datum"
)

// A primary key does not identify a row: one row may be deleted, and another
// inserted under its key. The time of its insertion tells the two apart.
//
// An INSERT stores nothing for this, because its version's own timestamp is that
// time. Every UPDATE passes the time on, in an extra column at the end of the row,
// which readers of the table's own columns never reach.
const insertTimeColumn datum.ColumnID = 1 << 20

// InsertTime returns when a row was inserted, given a version of it and that
// version's timestamp.
func InsertTime(row []byte, written base.Timestamp) base.Timestamp {
	value := [1]datum.Datum{datum.NewInt(int64(written))}
	// A malformed row is reported by whoever decodes its columns.
	_ = datum.Layout{{ID: insertTimeColumn}}.Decode(row, value[:])
	return base.Timestamp(value[0].Int())
}

// A Remainder is what an UPDATE passes on from a row's old version, besides the columns that it knows.
type Remainder struct {
	// Columns counts those that the old version has. A node with a later schema version may have
	// written more than the reader knows of, and their values must not be lost.
	Columns  int
	unknown  []byte
	Inserted base.Timestamp // 0 if the commit's timestamp is to serve
}

// RemainderOf returns the remainder of a row's version, for a reader that knows the given number of columns.
func RemainderOf(row []byte, known int, written base.Timestamp) Remainder {
	columns, unknown, rest := datum.SplitRow(row, known)
	value := [1]datum.Datum{datum.NewInt(int64(written))}
	if len(rest) > 0 {
		_, _ = datum.DecodeValues(rest, value[:]) // see InsertTime
	}
	return Remainder{columns, unknown, base.Timestamp(value[0].Int())}
}

// AppendSparing is AppendTo for an UPDATE that has assigned no column after the first n. It leaves out those of the rest that the old
// version lacks, which still have the values that they were added with.
func (r Remainder) AppendSparing(row []byte, known, n int) []byte {
	n = max(n, r.Columns)
	if n < known {
		_, spared, _ := datum.SplitRow(row, n)
		row, known = row[:len(row)-len(spared)], n
	}
	return r.AppendTo(row, known)
}

// AppendTo completes an updated row, which has just been encoded with the known columns.
func (r Remainder) AppendTo(row []byte, known int) []byte {
	row = append(row, r.unknown...)
	if r.Inserted <= 0 {
		return row
	}
	// A column's id is stored as its distance from the one before it.
	layout := datum.Layout{{ID: insertTimeColumn - datum.ColumnID(max(known, r.Columns)-1)}}
	return layout.Append(row, []datum.Datum{datum.NewInt(int64(r.Inserted))})
}
