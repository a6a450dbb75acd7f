package table

import (
	"maps"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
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
		if shared == nil || shared.Unlogged || shared.Primary().ID != buffered.Primary.ID {
			continue
		}
		if schema.Truncates(shared.ID) || schema.TableByID(shared.ID) == nil && schema.Discards(shared.ID) {
			edit := schema.EditPrivately(nil)
			edit.Require(shared.ID, catalog.Offline|catalog.Discarded)
			t.ddl.schema, t.ddl.discarded = edit.Schema(), append(t.ddl.discarded, buffered)
		}
	}
}

// lastWrittenUnder returns, by primary index, the definition that each table had at its last write, if the transaction had DDL by then.
func (t *Txn) lastWrittenUnder() map[base.IndexID]*catalog.Table {
	if t.ddl.writes >= t.buffer.Len() {
		return t.ddl.writtenUnder
	}
	tables := map[base.IndexID]*catalog.Table{}
	maps.Copy(tables, t.ddl.writtenUnder)
	var last *writeset.Table
	for position := t.ddl.writes; position < t.buffer.Len(); position++ {
		if written := t.buffer.At(position).Table; written != last {
			last = written
			tables[last.Primary.ID], _ = t.ddl.schema.IndexByID(last.Primary.ID)
		}
	}
	return tables
}

// withInterims gives the changes the definitions that the discarded rows are to be read with.
func (t *Txn) withInterims(changes []catalog.Change) []catalog.Change {
	for i, c := range changes {
		if c.Needs&catalog.Discarded == 0 {
			continue
		}
		shared := t.ddl.schema.Published().TableByID(c.ID)
		if written := t.ddl.writtenUnder[shared.Primary().ID]; written != nil {
			changes[i].Interim = shared.WithColumnsOf(written)
		}
	}
	return changes
}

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
