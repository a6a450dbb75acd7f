// Package pgnames knows the names that PostgreSQL 15 has, whether or not Ledgerline has them too.
//
// Every failed lookup asks it. A name that PostgreSQL has is a missing feature (0A000), which WHEN OTHERS
// does not catch. Any other name is the user's mistake, and gets the error that PostgreSQL gives:
//
//	return pgnames.Setting.Missing(name, pgerr.New(pgerr.UndefinedObject, ...))
//
// The program in ./generate writes names.txt. Each line has a kind, a name, an extension or "-", and the entry's Words.
package pgnames

import (
	_ "embed"
	"maps"
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/base/pgerr"
)

// A Kind is a kind of object.
type Kind string

// The comments say what an Entry's Words are.
const (
	Function      Kind = "function" // the parameters' types, with "..." after a variadic one, and "?" if there is a default
	Operator      Kind = "operator" // the operands' types
	Type          Kind = "type"
	Cast          Kind = "cast"     // named for its source: the target, and pg_cast's castcontext and castmethod
	Relation      Kind = "relation" // the columns
	SystemColumn  Kind = "system-column"
	OperatorClass Kind = "operator-class" // the access method
	SearchConfig  Kind = "text-search-configuration"
	Schema        Kind = "schema"
	Role          Kind = "role"
	Setting       Kind = "setting" // in lower case
	Unit          Kind = "unit"    // of extract and date_trunc
)

// An Entry is one object. Its name has no schema, unless that is information_schema.
type Entry struct {
	Name      string
	Extension string // empty if every database has the object
	Words     []string
}

//go:embed names.txt
var lines string

// tables builds each table when it is first needed, so that a process whose lookups all succeed pays nothing.
var tables = func() map[Kind]func() map[string][]Entry {
	all := map[Kind]func() map[string][]Entry{}
	for _, k := range []Kind{Function, Operator, Type, Cast, Relation, SystemColumn, OperatorClass, SearchConfig, Schema, Role, Setting, Unit} {
		all[k] = sync.OnceValue(k.read)
	}
	return all
}()

func (k Kind) read() map[string][]Entry {
	byName := map[string][]Entry{}
	for line := range strings.Lines(lines) {
		if kind, rest, _ := strings.Cut(line, " "); Kind(kind) == k {
			fields := strings.Fields(rest)
			byName[fields[0]] = append(byName[fields[0]], Entry{fields[0], strings.TrimPrefix(fields[1], "-"), fields[2:]})
		}
	}
	return byName
}

// Named returns the entries that have a name.
func (k Kind) Named(name string) []Entry { return tables[k]()[name] }

// Has reports whether PostgreSQL has a name.
func (k Kind) Has(name string) bool { return k.Named(name) != nil }

// Lists reports whether an entry of some name has a word, as a relation has a column.
func (k Kind) Lists(name, word string) bool {
	return slices.ContainsFunc(k.Named(name), func(e Entry) bool { return slices.Contains(e.Words, word) })
}

// All returns every entry, in the order of their names.
func (k Kind) All() (all []Entry) {
	for _, name := range slices.Sorted(maps.Keys(tables[k]())) {
		all = append(all, k.Named(name)...)
	}
	return all
}

// Missing returns the error for a name that Ledgerline has not found. That is undefined, unless PostgreSQL has the name.
func (k Kind) Missing(name string, undefined *pgerr.Error) *pgerr.Error {
	if k.Has(name) {
		return pgerr.Unsupported("the %s %s", strings.ReplaceAll(string(k), "-", " "), name)
	}
	return undefined
}
