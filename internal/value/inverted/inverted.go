// Package inverted has the operator classes of inverted indexes. A class says which tokens a value
// has (tokens.go), and which of them a value must have to meet a condition (search.go).
//
//	tokens.Add(column, inverted.Elements, array)                   // to write a row
//	query, exact := key.Search(inverted.Contains, wanted, 0)       // to find it
//
// Invariants:
//   - A value's tokens never change, since indexes hold them. NULL has none.
//   - A search finds every value that meets its condition. If it is exact, it finds no other.
package inverted

import (
	"cmp"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// A Class is an operator class. The catalog holds these numbers.
type Class uint8

// The classes.
const (
	None      Class = iota // of a key of an ordered index
	Whole                  // a scalar is its own token, as with btree_gin
	Elements               // of an array
	JSONKeys               // JSONPaths, and what the operator ? finds
	JSONPaths              // a hash of each scalar with the keys that lead to it
	Trigrams               // of a text
	Lexemes                // of a tsvector
)

var names = [...]string{Elements: "array_ops", JSONKeys: "jsonb_ops", JSONPaths: "jsonb_path_ops", Trigrams: "gin_trgm_ops", Lexemes: "tsvector_ops"}

// Name returns PostgreSQL's name for the class of a key of some type.
func (c Class) Name(t datum.Type) string {
	return cmp.Or(names[c], strings.TrimPrefix(t.Kind.String(), "any")+"_ops")
}

// IsDefault reports whether a definition need not name the class.
func (c Class) IsDefault() bool { return c != JSONPaths && c != Trigrams }

// Extension returns the extension that has the class in PostgreSQL, or "".
func (c Class) Extension() string {
	return map[Class]string{Whole: "btree_gin", Trigrams: "pg_trgm"}[c]
}

// Named finds a class for a type. An empty name asks for its default one.
func Named(name string, t datum.Type) (Class, error) {
	for c := Whole; int(c) < len(names); c++ {
		switch {
		case c.accepts(t) && (name == c.Name(t) || name == "" && c.IsDefault()):
			return c, nil
		case name != "" && name == names[c]:
			return None, pgerr.New(pgerr.DatatypeMismatch, `operator class "%s" does not accept data type %s`, name, t.Base())
		}
	}
	return None, Undefined(name, t)
}

// Undefined returns the error for a name, which may be empty, that finds no class for a type.
func Undefined(name string, t datum.Type) *pgerr.Error {
	if name == "" {
		return pgerr.New(pgerr.UndefinedObject, `data type %s has no default operator class for access method "gin"`, t.Base())
	}
	return pgerr.New(pgerr.UndefinedObject, `operator class "%s" does not exist for access method "gin"`, name)
}

// ClassesOf returns the classes that accept a type.
func ClassesOf(t datum.Type) (classes []Class) {
	for c := Whole; int(c) < len(names); c++ {
		if c.accepts(t) {
			classes = append(classes, c)
		}
	}
	return classes
}

func (c Class) accepts(t datum.Type) bool {
	switch c {
	case Elements:
		return t.Array && t.Kind != datum.JSON
	case JSONKeys, JSONPaths:
		return t.Is(datum.JSONB)
	case Lexemes:
		return t.Is(datum.TSVector)
	case Trigrams:
		return t.Is(datum.Text) || t.Is(datum.Varchar)
	}
	return !t.Array && t.Kind != datum.JSON && t.Kind != datum.JSONB && t.Kind != datum.TSVector
}
