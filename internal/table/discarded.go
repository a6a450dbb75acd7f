package table

import (
	"slices"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// A commit stores what its transaction has written to a table before it truncated or dropped that, since a consumer
// of the change feed may outlive the table. No statement may read those rows, so they get no index entries.

// MarkDiscardedRows comes before the commit of DDL. It chooses those tables, and has the catalog's history tell of them.
func (t *Txn) MarkDiscardedRows() {
	if !t.db.reached(wire.V6) {
		return
	}
	for _, buffered := range t.buffer.Tables() {
		if !t.replacedByItself(buffered.Primary.ID) || buffered.Rows() == 0 {
			continue
		}
		schema := t.ddl.schema
		shared := schema.Published().TableByID(buffered.ID)
		if shared == nil || shared.Unlogged || shared.Primary().ID != buffered.Primary.ID || !slices.EqualFunc(shared.Columns, buffered.Columns, holdsTheSame) {
			continue
		}
		if schema.Truncates(shared.ID) || schema.TableByID(shared.ID) == nil && schema.Discards(shared.ID) {
			edit := schema.EditPrivately(nil)
			edit.Require(shared.ID, catalog.Offline|catalog.Discarded)
			t.ddl.schema, t.ddl.discarded = edit.Schema(), append(t.ddl.discarded, buffered)
		}
	}
}

func holdsTheSame(a, b catalog.Column) bool { return a.Dropped == b.Dropped && a.Type.Same(b.Type) }

// addDiscardedRows comes before addReplacedChecks, since each row takes the place of its check.
func (d *derivation) addDiscardedRows() error {
	if d.ddl == nil {
		return nil
	}
	start := len(d.batch.Writes)
	for _, buffered := range d.ddl.discarded {
		for w := range d.buffer.Outcome(buffered) {
			row, err := d.rowWrite(buffered.Table, w)
			if err != nil {
				return err
			}
			*d.addOnce(row) = row
		}
	}
	d.unreadable += txn.Charge(d.batch.Writes[start:])
	return nil
}
