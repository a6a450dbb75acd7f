package table

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
)

// An update can store a default as an insert does, and miss its replacement as well: see missed_default.go. But most
// updates only keep a value that happens to be the default. So the transaction notes which columns it has set to theirs.

// An assignedDefault says that updates have given a column its default, while others had a certain definition of the table.
type assignedDefault struct {
	shared *catalog.Table
	slot   int
	first  int // the position of the first of those writes, or of a later write of its statement
}

// NoteDefault follows an update that has given a column its default.
func (s *Statement) NoteDefault(table *catalog.Table, slot int) {
	t, shared := s.txn, s.schema.Published().TableByID(table.ID)
	if shared == nil || slot >= len(shared.Columns) { // nobody else can change that default
		return
	}
	if !slices.ContainsFunc(t.defaults, func(a assignedDefault) bool { return a.shared == shared && a.slot == slot }) {
		t.defaults = append(t.defaults, assignedDefault{shared, slot, t.buffer.Len() - 1})
	}
}

// forgetDefaults follows a rollback of the writes from a position on.
func (t *Txn) forgetDefaults(from int) {
	t.defaults = slices.DeleteFunc(t.defaults, func(a assignedDefault) bool { return a.first >= from })
}

// checkAssignedDefaults fails if a row may still hold a default that an update has given it, and that another has replaced since.
func (d *derivation) checkAssignedDefaults(buffered *writeset.Table, table *codec.Table) error {
	for _, a := range d.defaults {
		now := d.schema.Published().TableByID(table.ID)
		if a.shared.ID != table.ID || now == nil || a.shared.Revision >= now.Revision || !hasReplacedDefault(now, a.slot, a.shared) {
			continue
		}
		former, row := now.ConvertedUnder(d.eval.env, a.slot, a.shared), make([]datum.Datum, len(table.Columns))
		for w := range d.buffer.Outcome(buffered) {
			if w.Row == nil {
				continue
			}
			if err := table.Decode(w.Row, row); err != nil {
				return err
			}
			if former == nil || former.MayDefaultTo(table.Columns[a.slot].Type, row[a.slot]) {
				return errMissedDefault(table.Table)
			}
		}
	}
	return nil
}
