package table

import (
	"fmt"

	"ledgerline/internal/base/postings"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

// The entries of an inverted index live on the shards of their rows. So a search is a scan of the primary
// index in which each shard skips to the rows that its own entries name. Ranges, order, pages, pushdowns,
// locks and the transaction's own rows all work as in any other scan of that index.

// A Search narrows a Scan of a primary index by inverted indexes.
type Search struct {
	Query *postings.Query // has every row that passes the scan's Filter
	Rest  *expr.Expr      // the part of that Filter which a row of the Query may yet fail
}

// narrow makes a path use its scan's Search.
func (s *Statement) narrow(p *path) error {
	for leaf := range p.Search.Query.Leaves() {
		if index := p.table.Index(leaf.Index); index == nil || !s.CanUse(index.Index) {
			return fmt.Errorf("table: index %d cannot be searched at %d", leaf.Index, s.snapshot)
		} else if s.reader == nil {
			s.txn.noteScan(s.schema, p.Table, index.Index)
		}
	}
	scan := *p.Scan
	if p.own == nil { // the transaction's own rows have no entries yet
		scan.Filter = scan.Search.Rest
	}
	if scan.Search.Query.IsEmpty() {
		scan.Ranges = nil
	}
	p.Scan, p.search = &scan, &shardapi.Search{Query: *scan.Search.Query}
	// SERIALIZABLE fetches the rows by their keys. If the shards filtered them, it would have to validate the whole table.
	keys := p.table.Keys
	if covered := !p.whole() && keys.Covers(p.Columns) && keys.Covers(p.Filter.Columns()); covered || s.txn.isolation == txn.Serializable {
		p.index, p.covered, p.search.KeysOnly = keys, covered, true
	}
	return nil
}

// addInverted is addEntries for an inverted index. It writes only the entries that differ.
func (d *derivation) addInverted(index *codec.Index, deriver *codec.Deriver, w *writeset.Write) (err error) {
	var before, after []codec.Entry
	if base := d.loading.indexedBase(&d.buffer, w, index); base != nil {
		if w.Row != nil && deriver.SameInputs(base, w.Row) {
			return nil
		}
		// A row whose entries cannot be derived never had any.
		before, err = deriver.Twin().Entries(d.eval.env, w.Key, base)
		if expr.Interrupted(err) {
			return err
		}
	}
	if w.Row != nil && (index.State.Inserts() || before != nil && !index.Published) {
		if after, err = deriver.Entries(d.eval.env, w.Key, w.Row); err != nil {
			return err
		}
	}
	state := maintainedState(index)
	return codec.Pairs(before, after, func(before, after *codec.Entry) error {
		if remove, add := Maintain(state, before, after); remove != nil {
			key := d.db.txns.KeyAt(remove.Hash, index.ID, d.arena.Copy(remove.Key))
			d.batch.Writes = append(d.batch.Writes, txn.Write{Key: key, Op: txn.Delete})
		} else if add != nil {
			d.addEntry(index, add, false, false)
		}
		return nil
	})
}
