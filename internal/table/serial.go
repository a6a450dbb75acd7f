package table

import (
	"slices"

	"ledgerline/internal/catalog"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/txn"
)

// The shards validate a SERIALIZABLE transaction by looking for new entries in
// the spans that it read. That shows a phantom only for as long as every write
// to the table still adds its entry to that index.

// A scanned is an index that a SERIALIZABLE transaction has read from.
type scanned struct{ index, primary store.IndexID }

func (t *Txn) noteScan(table *catalog.Table, index *catalog.Index) {
	if s := (scanned{index.ID, table.Primary().ID}); t.isolation == txn.Serializable && !slices.Contains(t.scanned, s) {
		t.scanned = append(t.scanned, s)
	}
}

// coverReads makes up for the indexes that have gone since they were read. Only
// one that is readable in the attempt's schema will do: with any other, a node
// that is one version ahead may have stopped adding entries.
func (c *commit) coverReads() error {
	for _, s := range c.scanned {
		table, _ := c.hold.Schema.IndexByID(s.primary)
		switch {
		case table == nil:
			return pgerr.New(pgerr.SerializationFailure, "could not serialize access: a relation that the transaction read was dropped or truncated")
		case table.Offline:
			return errOffline
		}
		if index := table.Index(s.index); index == nil || !index.State.Reads() {
			c.kv.DependOn(s.primary)
		}
	}
	return nil
}
