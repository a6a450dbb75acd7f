package catalog

import (
	"ledgerline/internal/value/inverted"
)

// Inverted reports whether the index has an entry for each token of each of a row's keys. Such an index
// is always Local: a row's many entries then commit on one shard, and a common token is spread over all.
func (ix *Index) Inverted() bool { return len(ix.Keys) > 0 && ix.Keys[0].Tokens != inverted.None }

// Method returns the index's access method, in PostgreSQL's terms.
func (ix *Index) Method() string {
	if ix.Inverted() {
		return "gin"
	}
	return "btree"
}
