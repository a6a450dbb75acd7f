package table

import (
	"context"
	"iter"

	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A derivation turns a transaction's rows into the writes of one attempt to
// commit, under the schema version of that attempt.
type derivation struct {
	*commit
	batch txn.Batch
	arena arena
}

func (c *commit) derive(ctx context.Context) (txn.Batch, error) {
	d := derivation{commit: c}
	d.batch.Lease = txn.Lease{Version: c.hold.Schema.Version, End: c.hold.End}
	for _, buffered := range c.buffer.tables {
		if err := d.addTable(ctx, buffered); err != nil {
			return txn.Batch{}, err
		}
	}
	return d.batch, d.addChecks()
}

// current returns a table as the attempt's schema has it.
func (d *derivation) current(buffered *bufferedTable) (*codec.Table, error) {
	table := d.hold.Schema.TableByID(buffered.ID)
	switch {
	case table == nil:
		return nil, pgerr.New(pgerr.UndefinedTable, "relation %q was dropped while the transaction was writing to it", buffered.Name)
	case table.Offline:
		return nil, errOffline
	case table.Primary().ID != buffered.Primary.ID:
		return nil, pgerr.New(pgerr.SerializationFailure, "relation %q was truncated while the transaction was writing to it", buffered.Name)
	}
	return d.db.compile(table), nil
}

func (d *derivation) addTable(ctx context.Context, buffered *bufferedTable) error {
	if buffered.latest.rows == 0 {
		return nil
	}
	table, err := d.current(buffered)
	if err != nil {
		return err
	}
	d.batch.Writes = append(make([]txn.Write, 0, len(d.batch.Writes)+buffered.latest.rows*len(table.Indexes)), d.batch.Writes...)
	for w := range d.buffer.outcome(buffered) {
		if err := d.addRow(table, w); err != nil {
			return err
		}
	}
	for _, index := range table.Secondary {
		deriver := index.NewDeriver()
		for w := range d.buffer.outcome(buffered) {
			if err := d.addEntries(ctx, index, deriver, w); err != nil {
				return err
			}
		}
	}
	return nil
}

// addRow adds a row's primary entry. Its expectation is what makes the row's
// other entries safe: they were derived from the base.
func (d *derivation) addRow(table *codec.Table, w *write) error {
	key, err := d.db.locate(table.Primary, w.key)
	out := txn.Write{Key: key, Op: txn.Put, Value: w.row, Expect: w.baseTime}
	if w.row == nil {
		out.Op = txn.Delete
	}
	if w.base == nil {
		out.Expect = txn.Absent
	}
	d.batch.Writes = append(d.batch.Writes, out)
	return err
}

// addEntries adds what a write does to one secondary index.
func (d *derivation) addEntries(ctx context.Context, index *codec.Index, deriver *codec.Deriver, w *write) error {
	var before, after *codec.Entry
	if w.base != nil {
		// A row whose entry cannot be derived never had one.
		if e, ok, _ := deriver.Derive(w.key, w.base); ok {
			e.Key, e.Value = d.arena.copy(e.Key), d.arena.copy(e.Value)
			before = &e
		}
	}
	if w.row != nil && index.State.Inserts() {
		e, ok, err := deriver.Derive(w.key, w.row)
		if ok {
			after = &e
		} else if err != nil {
			if err := d.spoil(ctx, index, err); err != nil {
				return err
			}
		}
	}
	remove, add := maintain(index.State, before, after)
	if remove != nil {
		key := txn.Key{Shard: d.db.txns.ShardOf(remove.Hash), Index: index.ID, Bytes: remove.Key}
		d.batch.Writes = append(d.batch.Writes, txn.Write{Key: key, Op: txn.Delete, Early: !index.Published})
	}
	if add != nil {
		d.addEntry(index, add, before != nil && remove == nil)
	}
	return nil
}

func (d *derivation) addEntry(index *codec.Index, e *codec.Entry, replaces bool) {
	key := txn.Key{Shard: d.db.txns.ShardOf(e.Hash), Index: index.ID, Bytes: d.arena.copy(e.Key)}
	out := txn.Write{Key: key, Op: txn.Put, Value: d.arena.copy(e.Value), UniqueLen: e.UniqueLen, Replaces: replaces, Early: !index.Published}
	if until, ok := d.waivers[waiver{index.ID, key.Shard}]; ok && !index.Published {
		// The shard enforces the lease's end, and so the waiver's.
		out.Waived, d.batch.Lease.End = true, min(d.batch.Lease.End, until)
	}
	d.batch.Writes = append(d.batch.Writes, out)
}

// spoil decides between a write and an index that cannot hold its row. It
// returns nil if the index has given way.
func (c *commit) spoil(ctx context.Context, index *codec.Index, cause error) error {
	if index.Published || c.foreseen { // a row that may never be must not fail a build
		return cause
	}
	if c.spoiled[index.ID] {
		return nil
	}
	published, err := c.db.referee.Spoil(ctx, index.ID, pgerr.From(cause))
	if err != nil {
		return err
	}
	if published {
		return cause
	}
	if c.spoiled == nil {
		c.spoiled = map[store.IndexID]bool{}
	}
	c.spoiled[index.ID] = true
	return nil
}

// addChecks makes the commit depend on the rows that were read under a lock.
// A row that was then written is checked by its write.
func (d *derivation) addChecks() error {
	checked := map[probe]clock.Timestamp{}
	for _, read := range d.buffer.lockedReads {
		if position := d.buffer.last(read.table, read.key); position != none {
			if d.buffer.writes.at(position).baseTime != read.time {
				return errConcurrentUpdate
			}
			continue
		}
		if table, _ := d.hold.Schema.IndexByID(read.table.Primary.ID); table == nil {
			continue // dropped or truncated, which no lock prevents
		}
		name := probe{read.table.Primary.ID, string(read.key)}
		if time, ok := checked[name]; ok {
			if time != read.time {
				return errConcurrentUpdate
			}
			continue
		}
		checked[name] = read.time
		key, err := d.db.locate(read.table.Primary, read.key)
		if err != nil {
			return err
		}
		d.batch.Writes = append(d.batch.Writes, txn.Write{Key: key, Op: txn.Check, Expect: read.time})
	}
	return nil
}

// outcome yields the last write of each of a table's rows, leaving out rows
// that the transaction inserted and deleted again.
func (b *buffer) outcome(table *bufferedTable) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		for i := range b.writes.len {
			w := b.writes.at(i)
			if w.table == table && !w.superseded && (w.row != nil || w.base != nil) && !yield(w) {
				return
			}
		}
	}
}
