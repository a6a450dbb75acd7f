package table

import (
	"slices"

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
}

func (t *Txn) noteScan(table *catalog.Table, index *catalog.Index) {
	if t.isolation == txn.Serializable && !slices.ContainsFunc(t.used.scanned, func(s scanned) bool { return s.index.ID == index.ID }) {
		t.used.scanned = append(t.used.scanned, scanned{table, index})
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
		switch {
		case table == nil && (own != nil || c.replacedByItself(s.table.Primary().ID)):
			continue // nobody else can have written to it
		case table == nil:
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a relation that the transaction read was dropped or truncated")
		case c.schema.Offline(table):
			return errOffline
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
