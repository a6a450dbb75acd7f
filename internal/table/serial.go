package table

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
)

// The shards validate a SERIALIZABLE transaction by looking for new entries in
// the spans that it read. That shows a phantom only for as long as every write
// to the table still adds its entry to that index. After that, they derive the
// entries from the rows that have changed since the snapshot.

// A scanned is an index that a SERIALIZABLE transaction has read from, with its
// definition at that time.
type scanned struct {
	table *catalog.Table
	index *catalog.Index
}

func (t *Txn) noteScan(table *catalog.Table, index *catalog.Index) {
	if t.isolation == txn.Serializable && !slices.ContainsFunc(t.scanned, func(s scanned) bool { return s.index.ID == index.ID }) {
		t.scanned = append(t.scanned, scanned{table, index})
	}
}

// coverReads arranges for the validation of reads from indexes that have since been
// dropped. An index counts as dropped unless it is readable in the attempt's schema: in
// any other state, a node that is one version ahead may have stopped adding entries.
func (c *commit) coverReads() error {
	if c.buffer.writes.len == 0 && !c.closes() {
		return nil // a transaction that only reads ran at its snapshot
	}
	var filtered []shard.FilteredRead
	for _, s := range c.scanned {
		table, primary := c.schema.Published().IndexByID(s.table.Primary().ID)
		own, _ := c.schema.IndexByID(s.table.Primary().ID)
		switch {
		case table == nil && (own != nil || c.replacedByItself(s.table.Primary().ID)):
			continue // nobody else can have written to it
		case table == nil:
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a relation that the transaction read was dropped or truncated")
		case c.schema.Offline(table):
			return errOffline
		}
		if index := table.Index(s.index.ID); index != nil && index.State.Reads() {
			continue
		}
		spans := c.kv.SpansRead(s.index.ID)
		if len(spans) == 0 {
			continue
		}
		definition := *s.table
		definition.Indexes = []*catalog.Index{s.table.Primary(), s.index}
		pushdown := wire.Marshal(&scanPushdown{indexRead: &indexRead{definition, spans}})
		filtered = append(filtered, shard.FilteredRead{Index: primary.ID, Pushdown: pushdown})
	}
	c.kv.SetFilteredReads(filtered)
	return nil
}

// An indexRead is a pushdown that turns a row into its entry in a secondary index,
// provided that the entry lies in one of some spans.
type indexRead struct {
	table catalog.Table // with only the primary index, and then that one
	spans []shard.Span
}

func (r *indexRead) Wire(c *wire.Codec) {
	r.table.Wire(c)
	wire.Messages(c, &r.spans)
}

// An indexReadReducer runs an indexRead.
type indexReadReducer struct {
	*reducer
	deriver *codec.Deriver
}

func (r indexReadReducer) Add(row txn.Entry, emit func(txn.Entry)) error {
	r.env.Reset()
	e, ok, err := r.deriver.Derive(&r.env, row.Key, row.Value)
	if ok && slices.ContainsFunc(r.indexRead.spans, func(s shard.Span) bool { return s.Contains(e.Key) }) {
		emit(txn.Entry{Key: e.Key, Value: e.Value})
	}
	return err
}
