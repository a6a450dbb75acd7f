package table

import (
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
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

// dropSecondIndex takes a table's second index down through every state.
func (f *fixture) dropSecondIndex(name string) {
	for index, state := f.table(name).Indexes[1].ID, catalog.Readable; state != catalog.Absent; {
		state = state.Down()
		f.publish(func(e *catalog.Edit) { e.SetIndex(index, func(x *catalog.Index) { x.State = state }) })
	}
}

// A dropped index must not make a conflict of writes that it would have let pass,
// however many of them are in flight at the commit.
func TestSerializableIgnoresUnrelatedWritesAfterItsIndexIsDropped(t *testing.T) {
	t.Parallel()
	f := start(t)
	read, written := f.createTable(&catalog.Index{Keys: keysOn(c)}), f.createTable()
	var readers []*Txn
	for range 10 {
		readers = append(readers, f.findNothing(read))
	}
	f.dropSecondIndex(read)
	check(f.load(read, newRow(0, 0, 6, "")))
	var writers sync.WaitGroup
	var stop atomic.Bool
	defer writers.Wait()
	defer stop.Store(true)
	for w := range int64(8) {
		writers.Go(func() {
			for i := int64(1); !stop.Load(); i++ {
				check(f.load(read, newRow(i, w, 6, ""), newRow(-i, w, 8, "")))
			}
		})
	}
	for i, reader := range readers {
		check(f.insert(reader, written, newRow(int64(i), 1, 0, "")))
		if _, err := reader.Commit(f.ctx); err != nil {
			t.Fatal(err)
		}
	}
}

// TRUNCATE gives a table new indexes, which earlier reads say nothing about.
func TestSerializableSeesAPhantomAfterItsTableIsTruncated(t *testing.T) {
	t.Parallel()
	f := start(t)
	read, written := f.createTable(&catalog.Index{Keys: keysOn(c)}), f.createTable()
	reader, id := f.findNothing(read), f.table(read).ID
	f.publish(func(e *catalog.Edit) { e.Truncate(id, false, 0) })
	check(f.load(read, newRow(1, 1, 7, "")))
	check(f.insert(reader, written, newRow(1, 1, 0, "")))
	_, err := reader.Commit(f.ctx)
	f.wantCode(pgerr.SerializationFailure, err)
}
