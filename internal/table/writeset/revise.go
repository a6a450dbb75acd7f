package writeset

import (
	"bytes"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
)

// Buffered writes change in place only when what they were based on has changed: the
// committed row, or the table's definition.

// Rebase has a row's only write replace another committed row. If that has other values than the
// write's base, row is the new row to write.
func (b *Buffer) Rebase(position int, committed txn.Entry, row []byte) error {
	w := b.writes.at(position)
	if !bytes.Equal(committed.Value, w.Base) {
		if err := b.rewrite(position, committed.Value, row); err != nil {
			return err
		}
	}
	w.BaseTime = committed.Time
	return nil
}

// rewrite gives a row's only write another base and another new row.
func (b *Buffer) rewrite(position int, base, row []byte) error {
	w := b.writes.at(position)
	if w.superseded || w.previous != None {
		invariant.Violated("the write at position %d is rewritten, but is not its row's only one", position)
	}
	if err := b.Charge(len(base) + writeCopies*max(len(row)-len(w.Row), 0)); err != nil {
		return err
	}
	b.payload += len(row) - len(w.Row)
	w.Base, w.Row = base, row
	for _, o := range w.Table.overlays {
		o.seen = min(o.seen, position)
	}
	return nil
}

// Fill replaces a write's row by one that has the volatile defaults of newer columns too.
func (b *Buffer) Fill(w *Write, filled []byte) error {
	if err := b.Charge(writeCopies * len(filled)); err != nil {
		return err
	}
	b.setRow(w, filled)
	return nil
}

func (b *Buffer) setRow(w *Write, row []byte) {
	if !w.superseded {
		b.payload += len(row) - len(w.Row)
	}
	w.Row = row
}

// FilledColumns returns among how many columns, from the first, no row lacks a volatile default.
func (t *Table) FilledColumns() int { return t.columns }

// NoteFilled is called once Fill has given every version of the table's rows so many columns.
func (t *Table) NoteFilled(columns int) { t.columns, t.overlays = columns, nil }

// Follow takes a table's rows to the primary index of a rewrite. converted has each of the table's writes
// in the new format, in order. copies has, by key, the timestamps of the committed rows in the new index.
func (b *Buffer) Follow(t *Table, format *codec.Table, converted []Write, copies map[string]base.Timestamp) {
	for i := range b.writes.len {
		if w := b.writes.at(i); w.Table == t {
			b.setRow(w, converted[0].Row)
			w.Base, w.BaseTime, converted = converted[0].Base, converted[0].BaseTime, converted[1:]
		}
	}
	for i := range b.lockedReads {
		if read := &b.lockedReads[i]; read.Table == t {
			read.Time = copies[string(read.Key)]
		}
	}
	t.Table, t.overlays = format, nil
}
