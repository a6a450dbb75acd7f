package table

import (
	"testing"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/txn"
)

// findNothing begins a SERIALIZABLE transaction that looks for c = 7 through a
// table's second index, and finds no row.
func (f *fixture) findNothing(name string) *Txn {
	t := f.Begin(txn.Serializable, false)
	f.t.Cleanup(t.Rollback)
	table := f.table(name)
	scan := &Scan{Table: table, Index: table.Indexes[1], Ranges: []Range{{Equal: []datum.Datum{datum.NewInt(7)}}}}
	if rows := must(f.drain(must(must(t.Statement(f.ctx)).Scan(scan)), nil)); len(rows) > 0 {
		f.t.Fatalf("found %v", rows)
	}
	return t
}

// Writes stop adding entries to an index that is being dropped, so its spans no
// longer show a phantom.
func TestSerializableSeesAPhantomAfterItsIndexIsDropped(t *testing.T) {
	t.Parallel()
	f := start(t)
	for _, last := range []catalog.State{catalog.WriteOnly, catalog.DeleteOnly, catalog.Absent} {
		read, written := f.createTable(&catalog.Index{Keys: keysOn(c)}), f.createTable()
		early, late := f.findNothing(read), f.findNothing(read)
		for index, state := f.table(read).Indexes[1].ID, catalog.Readable; state != last; {
			state = state.Down()
			f.publish(func(e *catalog.Edit) { e.SetIndex(index, func(x *catalog.Index) { x.State = state }) })
		}
		check(f.insert(early, written, newRow(1, 1, 0, "")))
		must(early.Commit(f.ctx)) // the drop alone aborts nothing

		check(f.load(read, newRow(1, 1, 7, "")))
		check(f.insert(late, written, newRow(2, 2, 0, "")))
		_, err := late.Commit(f.ctx)
		f.wantCode(pgerr.SerializationFailure, err)
	}
}

// TRUNCATE gives a table new indexes, which earlier reads say nothing about.
func TestSerializableSeesAPhantomAfterItsTableIsTruncated(t *testing.T) {
	t.Parallel()
	f := start(t)
	read, written := f.createTable(&catalog.Index{Keys: keysOn(c)}), f.createTable()
	reader, id := f.findNothing(read), f.table(read).ID
	f.publish(func(e *catalog.Edit) { e.TakeOffline(id) })
	f.publish(func(e *catalog.Edit) { e.Truncate(id, false, 0) })
	check(f.load(read, newRow(1, 1, 7, "")))
	check(f.insert(reader, written, newRow(1, 1, 0, "")))
	_, err := reader.Commit(f.ctx)
	f.wantCode(pgerr.SerializationFailure, err)
}
