package catalog

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/expr"
)

// The code of each extension is built in, but a database has only the extensions that its record lists. As in
// PostgreSQL, their functions count as being in the namespace public, so no routine there may be the twin of one.
//
// A record from before wire.V7 has no list. Such a database has each extension that has no twin in it, until a
// CREATE or DROP EXTENSION writes the list down. So an upgrade has nothing to change.

// An Extension is one of PostgreSQL's that is built in here.
type Extension struct{ Name, Version string }

// Extensions lists them.
var Extensions = []Extension{{"btree_gin", "1.3"}, {"pg_stat_statements", "1.10"}, {"pg_trgm", "1.6"}, {"pgcrypto", "1.3"}, {"unaccent", "1.1"}, {"uuid-ossp", "1.1"}}

// IsExtension reports whether a name is that of one of the Extensions.
func IsExtension(name string) bool {
	return slices.ContainsFunc(Extensions, func(e Extension) bool { return e.Name == name })
}

// IsOldExtension is IsExtension for those that a node from before wire.V7 has.
func IsOldExtension(name string) bool { return IsExtension(name) && name != "unaccent" }

// An Installation says how a database came to have an extension.
type Installation struct {
	Owner uint32 `json:",omitzero"`
	// Namespace names the one in which PostgreSQL would have put the extension, and with which it is dropped. The empty name stands for public.
	Namespace string `json:",omitzero"`
}

// ListsExtensions reports whether a database has just the extensions that were created in it.
func (s *Schema) ListsExtensions(database *Table) bool {
	return database.Scope.Extensions != nil || s.founded >= wire.V7
}

// SetFoundedBefore7 says that the first schema is published under a cluster version that lists no extensions.
func (e *Edit) SetFoundedBefore7() { e.next.founded, e.head = 0, true }

// HasExtension is for a database that may be nil.
func (s *Schema) HasExtension(database *Table, name string) bool {
	if database == nil {
		return false
	}
	_, isListed := database.Scope.Extensions[name]
	return isListed || !s.ListsExtensions(database) && IsOldExtension(name) && s.Twins(database, name) == nil
}

// ExtensionsOf returns those that a database has, in a map that the caller may change.
func (s *Schema) ExtensionsOf(database *Table) map[string]Installation {
	installed := map[string]Installation{}
	for _, e := range Extensions {
		if s.HasExtension(database, e.Name) {
			installed[e.Name] = Installation{}
		}
	}
	maps.Copy(installed, database.Scope.Extensions)
	return installed
}

// SetExtensions writes down a database's list, which is not nil.
func (e *Edit) SetExtensions(database *Table, installed map[string]Installation) {
	e.Put(database.ChangeScope(func(s *Scope) { s.Extensions = installed }))
}

// extensionFunctions has PostgreSQL's by their extension. Those that we lack count too, or a dump would not load there.
var extensionFunctions = sync.OnceValue(func() map[string][]pgnames.Entry {
	all := map[string][]pgnames.Entry{}
	for _, f := range pgnames.Function.All() {
		if f.Extension != "" {
			all[f.Extension] = append(all[f.Extension], f)
		}
	}
	return all
})

// Twins returns the routines in a database's public that have the name and the parameters of an extension's function.
func (s *Schema) Twins(database *Table, extension string) (twins []*Table) {
	public := s.byName[Name{database.ID, PublicName}]
	for _, f := range extensionFunctions()[extension] {
		for _, t := range s.Overloads(f.Name) {
			if public != nil && t.Namespace == public.Inside() && SameParams(t.Routine.Inputs(), f) {
				twins = append(twins, t)
			}
		}
	}
	return twins
}

// SameParams reports whether some parameters have the types of those of one of PostgreSQL's functions.
func SameParams(params []Param, f pgnames.Entry) bool {
	return slices.EqualFunc(params, f.Words, func(p Param, word string) bool {
		word = strings.TrimSuffix(word, "?")
		return p.Type.Pseudo == word || p.Type.Scalar != nil && p.Type.Scalar.CatalogName() == strings.Replace(word, "...", "[]", 1)
	})
}

// ComputesWith reports whether an index, a check or a default of t has a function, an operator or a class of an extension.
func (t *Table) ComputesWith(extension string) (uses bool) {
	t.visitExprs(func(e **expr.Expr) { uses = uses || (*e).UsesExtension(extension) })
	return uses || t.IndexNeeding(extension) != nil
}

// IndexNeeding returns an index with an operator class of an extension, or nil.
func (t *Table) IndexNeeding(extension string) *Index {
	for _, ix := range t.Indexes {
		if !ix.Hidden && slices.ContainsFunc(ix.Keys, func(k Key) bool { return k.Tokens.Extension() == extension }) {
			return ix
		}
	}
	return nil
}
