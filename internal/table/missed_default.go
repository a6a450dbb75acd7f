package table

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func errMissedDefault(table *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a default of relation %q has changed since the transaction inserted into it", table.Name).
		WithHint("The transaction might succeed if retried.")
}

// checkNewDefaults fails if an inserted row has NULL in a column that has got a default since. Whoever has
// set that may go on to backfill the NULLs, and rely on it for all later commits.
func (d *derivation) checkNewDefaults(buffered *writeset.Table, table *codec.Table) error {
	first := slices.IndexFunc(d.used.meanings.list, func(m catalog.Meaning) bool { return m.Relation.ID == table.ID })
	if first < 0 || d.used.meanings.list[first].Relation.Revision == table.Revision || d.schema.Drafts(table.ID) {
		return nil
	}
	was := d.used.meanings.list[first].Relation.Columns
	var gained []int
	for slot := range table.Columns {
		c := &table.Columns[slot]
		addedBare := !c.Filled && (c.Missing == nil || c.Missing.Value.IsNull())
		if hasDefault(c) && (slot < len(was) && !hasDefault(&was[slot]) || slot >= len(was) && addedBare) {
			gained = append(gained, slot)
		}
	}
	if len(gained) == 0 {
		return nil
	}
	row := make([]datum.Datum, len(table.Columns))
	for w := range d.buffer.Outcome(buffered) {
		if w.Row == nil || w.Base != nil {
			continue
		}
		if err := table.Decode(w.Row, row); err != nil {
			return err
		}
		if slices.ContainsFunc(gained, func(slot int) bool { return row[slot].IsNull() }) {
			return errMissedDefault(table.Table)
		}
	}
	return nil
}

func hasDefault(c *catalog.Column) bool {
	return !c.Hidden && (c.Sequence != nil || c.Default != nil && (c.Default.Op != expr.Const || !c.Default.Value.IsNull()))
}
