package catalog

import (
	"slices"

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

// An Extension is one of PostgreSQL's that is built in here.
type Extension struct{ Name, Version string }

// Extensions lists them.
var Extensions = []Extension{{"btree_gin", "1.3"}, {"pg_stat_statements", "1.10"}, {"pg_trgm", "1.6"}, {"pgcrypto", "1.3"}, {"uuid-ossp", "1.1"}}

// IsExtension reports whether a name is that of one of the Extensions.
func IsExtension(name string) bool {
	return slices.ContainsFunc(Extensions, func(e Extension) bool { return e.Name == name })
}

// IndexNeeding returns an index with an operator class of one of the Extensions, or nil.
func (s *Schema) IndexNeeding(extension string) *Index {
	for _, t := range s.Tables() {
		for _, ix := range t.Indexes {
			if !ix.Hidden && slices.ContainsFunc(ix.Keys, func(k Key) bool { return k.Tokens.Extension() == extension }) {
				return ix
			}
		}
	}
	return nil
}
