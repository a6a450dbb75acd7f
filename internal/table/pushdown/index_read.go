package pushdown

import (
	"slices"

	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
)

// IndexRead returns a pushdown that turns a table's row into its entry in a secondary index,
// provided that the entry lies in one of some spans.
func IndexRead(table *catalog.Table, index *catalog.Index, spans []shardapi.Span) []byte {
	definition := *table
	definition.Indexes = []*catalog.Index{table.Primary(), index}
	return wire.Marshal(&scanPushdown{indexRead: &indexRead{definition, spans}})
}

// An indexRead is what IndexRead encodes.
type indexRead struct {
	table catalog.Table // with only the primary index, and then that one
	spans []shardapi.Span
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

func (r indexReadReducer) Add(row txn.Entry, emit func(txn.Entry)) (err error) {
	defer contain.Catch(&err)
	r.env.Reset()
	entries, err := r.deriver.Entries(&r.env, row.Key, row.Value)
	for _, e := range entries {
		if slices.ContainsFunc(r.indexRead.spans, func(s shardapi.Span) bool { return s.Contains(e.Key) }) {
			emit(txn.Entry{Key: e.Key, Value: e.Value})
		}
	}
	return err
}
