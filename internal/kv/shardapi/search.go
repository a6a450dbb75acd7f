package shardapi

import (
	"ledgerline/internal/base/postings"
	"ledgerline/internal/base/wire"
)

// A Search narrows a Scan of a table's rows to those that the shard's entries in inverted indexes name.
type Search struct {
	Query    postings.Query
	KeysOnly bool // the rows are not read, and come without values
}

// Wire implements wire.Message.
func (s *Search) Wire(c *wire.Codec) {
	s.Query.Wire(c)
	c.Bool(&s.KeysOnly)
}

// Spans returns the entries that the search may read.
func (s *Search) Spans() (spans []Span) {
	for leaf := range s.Query.Leaves() {
		spans = append(spans, PrefixSpan(leaf.Index, leaf.Token))
	}
	return spans
}
