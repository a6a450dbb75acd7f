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

// lastWrittenUnder returns, by primary index, the definition that each table had at its last write, with the columns that only earlier writes had.
func (t *Txn) lastWrittenUnder(ddl *privateDDL) map[base.IndexID]*catalog.Table {
	if ddl.writes >= t.buffer.Len() {
		return ddl.writtenUnder
	}
	tables, seen := map[base.IndexID]*catalog.Table{}, map[*writeset.Table]bool{}
	maps.Copy(tables, ddl.writtenUnder)
	for position := ddl.writes; position < t.buffer.Len(); position++ {
		if written := t.buffer.At(position).Table; !seen[written] {
			seen[written] = true
			id := written.Primary.ID
			if current, _ := ddl.schema.IndexByID(id); current != nil {
				tables[id] = current.AfterWritesUnder(tables[id])
			}
		}
	}
	return tables
}

// withInterims gives the changes the definitions that the feed is to read the transaction's rows with, if it would otherwise miss a column.
func (t *Txn) withInterims(changes []catalog.Change) []catalog.Change {
	if !t.db.reached(wire.V6) {
		return changes
	}
	published, writtenUnder := t.ddl.schema.Published(), t.lastWrittenUnder(t.ddl)
	for i, c := range changes {
		shared := published.TableByID(c.ID)
		if shared == nil || !shared.IsTable() {
			continue
		}
		switch written := writtenUnder[shared.Primary().ID]; {
		case written == nil:
		case c.Needs&catalog.Discarded != 0:
			changes[i].Interim = shared.WithColumnsOf(written)
		case published.CanPrecede(c.New) && t.HasWritten(c.ID):
			changes[i].Interim = c.New.BeforeDrops(shared, written)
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
