package table

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/pushdown"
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
	// shared is the primary index in which others had the table's rows, or 0 if the transaction had made the table.
	shared base.IndexID
}

func (t *Txn) noteScan(schema *catalog.Schema, table *catalog.Table, index *catalog.Index) {
	if t.isolation == txn.Serializable && !slices.ContainsFunc(t.used.scanned, func(s scanned) bool { return s.index.ID == index.ID }) {
		s := scanned{table: table, index: index}
		if shared := schema.Published().TableByID(table.ID); shared != nil {
			s.shared = shared.Primary().ID
		}
		t.used.scanned = append(t.used.scanned, s)
	}
}

// coverReads arranges for the validation of reads from indexes that have since been
// dropped. An index counts as dropped unless it is readable in the attempt's schema: in
// any other state, a node that is one version ahead may have stopped adding entries.
func (c *commit) coverReads() error {
	if c.buffer.Len() == 0 && !c.closes() {
		return nil // a transaction that only reads ran at its snapshot
	}
	var filtered []shardapi.FilteredRead
	for _, s := range c.used.scanned {
		table, primary := c.schema.Published().IndexByID(s.table.Primary().ID)
		own, _ := c.schema.IndexByID(s.table.Primary().ID)
		isOwn := own != nil || c.replacedByItself(s.table.Primary().ID)
		undone := !isOwn && s.shared != s.table.Primary().ID // ROLLBACK TO has taken back the table, or the copy of one
		if undone {
			table, primary = c.schema.Published().IndexByID(s.shared)
		}
		switch {
		case table == nil && (isOwn || s.shared == 0):
			continue // nobody else can have written to it
		case table == nil:
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a relation that the transaction read was dropped or truncated")
		case c.schema.Offline(table):
			return errOffline
		case undone: // the copy's keys say nothing about the original's, so all of that counts as read
			for _, id := range c.db.txns.Layout().Live() {
				c.kv.NoteRead(txn.Key{Shard: id, Index: primary.ID})
			}
			continue
		}
		if index := table.Index(s.index.ID); index != nil && (index.State.Reads() || index.ForTarget) { // the latter is staged, and its table locked
			continue
		}
		spans := c.kv.SpansRead(s.index.ID)
		if len(spans) == 0 {
			continue
		}
		filtered = append(filtered, shardapi.FilteredRead{Index: primary.ID, Pushdown: pushdown.IndexRead(s.table, s.index, spans)})
	}
	c.kv.SetFilteredReads(filtered)
	return nil
}
