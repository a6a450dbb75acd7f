package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Name is unique in the catalog. It prints as its local part, as in PostgreSQL's messages.
type Name struct {
	Namespace TableID
	Local     string
}

func (n Name) String() string { return n.Local }

// Compare orders names.
func (n Name) Compare(other Name) int {
	return cmp.Or(cmp.Compare(n.Namespace, other.Namespace), cmp.Compare(n.Local, other.Local))
}

// MarshalText gives a name in Public the form that earlier releases have stored.
func (n Name) MarshalText() ([]byte, error) { return []byte(n.key()), nil }

// keyPrefix begins the key of any other name. No identifier has a zero byte.
const keyPrefix = "\x00in "

func (n Name) key() string {
	if n.Namespace == Public {
		return n.Local
	}
	return fmt.Sprintf("%s%d %s", keyPrefix, n.Namespace, n.Local)
}

// UnmarshalText is the inverse of MarshalText.
func (n *Name) UnmarshalText(text []byte) error {
	rest, found := strings.CutPrefix(string(text), keyPrefix)
	if !found {
		*n = InPublic(rest)
		return nil
	}
	digits, local, _ := strings.Cut(rest, " ")
	id, err := strconv.ParseUint(digits, 10, 32)
	*n = Name{TableID(id), local}
	return err
}

// InPublic returns a name in Public.
func InPublic(local string) Name { return Name{Public, local} }

// FullName returns the name of t.
func (t *Table) FullName() Name { return t.Sibling(t.Name) }

// Sibling returns a name in the namespace of t, such as that of one of its indexes.
func (t *Table) Sibling(local string) Name { return Name{t.Namespace, local} }

// NextValue returns the call with which a default draws from a sequence. It has the id of the namespace, so
// it means the same under any search path, in a job too, and after the namespace is renamed.
func NextValue(sequence Name) *expr.Expr {
	if sequence.Namespace == Public {
		return expr.NextValue(expr.QuoteIdentifier(sequence.Local))
	}
	return expr.NextValue(fmt.Sprintf("%d.%s", sequence.Namespace, expr.QuoteIdentifier(sequence.Local)))
}

// StoredName reads the argument of a NextValue.
func StoredName(text string) Name {
	digits, local, _ := strings.Cut(text, ".")
	if id, err := strconv.ParseUint(digits, 10, 32); err == nil {
		return Name{TableID(id), expr.UnquoteIdentifier(local)}
	}
	return InPublic(expr.UnquoteIdentifier(text))
}

// DrawsFrom recognizes a NextValue.
func DrawsFrom(e *expr.Expr) (sequence Name, ok bool) {
	text, ok := e.Sequence()
	if !ok {
		return Name{}, false
	}
	return StoredName(text), true
}

// WithNames returns an expression for printing, in which each sequence, routine and enum is spelled as a function says.
func (s *Schema) WithNames(e *expr.Expr, spell func(Name) string) *expr.Expr {
	return e.Rewrite(func(part *expr.Expr) *expr.Expr {
		if sequence, ok := DrawsFrom(part); ok {
			return expr.NextValue(spell(sequence))
		}
		if id, _ := part.Routine(); id != 0 && s.tables[TableID(id)] != nil {
			t := s.tables[TableID(id)]
			return part.AsCallOf(Respell(spell(t.FullName()), t, t.Routine.Name), func(arg *expr.Expr) *expr.Expr { return s.WithNames(arg, spell) })
		}
		return nil
	}).MapTypes(func(t datum.Type) datum.Type {
		if t.Enum != nil && s.enums[t.Enum.ID] != nil {
			t.Enum = &datum.EnumType{ID: t.Enum.ID, Name: spell(s.tables[TableID(t.Enum.ID)].FullName()), Values: t.Enum.Values}
		}
		return t
	})
}

// ScopeName returns the name of a namespace or a database.
func (s *Schema) ScopeName(id TableID) string {
	if scope := s.Scope(id); scope != nil {
		return scope.Name
	}
	return "???"
}

// Qualified returns a name as SQL writes it, with its namespace.
func (s *Schema) Qualified(name Name) string {
	return expr.QuoteIdentifier(s.ScopeName(name.Namespace)) + "." + expr.QuoteIdentifier(name.Local)
}

// Spelled is Qualified, without a namespace that is called public.
func (s *Schema) Spelled(name Name) string {
	return strings.TrimPrefix(s.Qualified(name), PublicName+".")
}

// A Path is all that a session's names depend on. The zero value searches public in the main database.
type Path struct {
	Database string
	Search   SearchList
	User     string
	// Temporary names the namespace of the session's temporary tables, once it has made one. No other Path leads there.
	Temporary string
	// Unseen has the Mark of each routine that no call means. A restore keeps newer overloads from older calls with it.
	Unseen string
}

// DatabaseName returns that of the session's database.
func (p Path) DatabaseName() string { return cmp.Or(p.Database, MainDatabaseName) }

// InMain reports whether that is the main one.
func (p Path) InMain() bool { return p.DatabaseName() == MainDatabaseName }

// A SearchList has the items of search_path, each followed by a zero byte. The empty one stands for the default.
type SearchList string

const defaultSearch SearchList = "$user\x00public\x00"

// TemporaryName stands for a session's own namespace.
const TemporaryName = "pg_temp"

// PlaceOfTemporary is 0 if the list begins with TemporaryName, and negative if it lacks that.
func (l SearchList) PlaceOfTemporary() int {
	return strings.Index("\x00"+string(l), "\x00"+TemporaryName+"\x00")
}

// NewSearchList returns the list of some items.
func NewSearchList(items []string) SearchList {
	return SearchList(strings.Join(items, "\x00") + "\x00")
}

// HomeOf returns the default Path of a session that can see an object.
func (s *Schema) HomeOf(t *Table) Path {
	p := Path{Database: cmp.Or(s.DatabaseOf(t.Namespace), &Table{Name: "???"}).Name}
	if s.IsTemporary(t.Namespace) {
		p.Temporary = s.ScopeName(t.Namespace)
	}
	return p
}

// Namespace returns the one of that name in a path's database, or nil.
func (s *Schema) Namespace(p Path, name string) *Table {
	database := s.Database(p.Database)
	if database == nil {
		return nil
	}
	if name == TemporaryName {
		name = p.Temporary
	}
	if t := s.byName[Name{database.ID, name}]; t != nil && (t.Scope.Node == 0 || name == p.Temporary) {
		return t
	}
	return nil
}

// Listed yields the namespaces of search_path that exist, and that the user may use.
func (s *Schema) Listed(p Path) iter.Seq[*Table] {
	return func(yield func(*Table) bool) {
		for name := range strings.SplitSeq(string(cmp.Or(p.Search, defaultSearch)), "\x00") {
			if name == "$user" {
				name = p.User
			}
			namespace, role := s.Namespace(p, name), s.roles[p.User]
			if namespace != nil && (role == nil || s.Privileges(role, namespace.ID)&Usage != 0) && !yield(namespace) {
				return
			}
		}
	}
}

// Searched yields the namespaces in which to look for a name. Its database and its namespace are "" unless they are written.
func (s *Schema) Searched(p Path, database, namespace string) iter.Seq[TableID] {
	return func(yield func(TableID) bool) {
		if database != "" && database != p.DatabaseName() {
			return
		}
		if namespace != "" {
			if written := s.Namespace(p, namespace); written != nil {
				yield(written.Inside())
			}
			return
		}
		if p.Temporary != "" && p.Search.PlaceOfTemporary() < 0 {
			if own := s.Namespace(p, p.Temporary); own != nil && !yield(own.ID) {
				return
			}
		}
		for listed := range s.Listed(p) {
			if !yield(listed.Inside()) {
				return
			}
		}
	}
}

// Find returns the first name in use that some parts may stand for. If there is none, it returns one in Nowhere.
func (s *Schema) Find(p Path, database, namespace, local string) Name {
	for id := range s.Searched(p, database, namespace) {
		name := Name{id, local}
		if s.Has(name) {
			return name
		}
		if _, derived := s.Sequence(name); derived {
			return name
		}
	}
	return Name{Nowhere, local}
}

// FindParts is Find for the parts of a dotted name.
func (s *Schema) FindParts(p Path, parts []string) Name {
	last := len(parts) + 1
	parts = append([]string{"", ""}, parts...)
	return s.Find(p, strings.TrimLeft(strings.Join(parts[:last-1], "."), "."), parts[last-1], parts[last])
}

// SamePath reports whether every name means the same under two paths. Sessions of different users can then share a plan.
func (s *Schema) SamePath(a, b Path) bool {
	if a == b {
		return true
	}
	var first, second [8]*Table
	return a.Database == b.Database && a.Temporary == b.Temporary && slices.Equal(slices.AppendSeq(first[:0], s.Listed(a)), slices.AppendSeq(second[:0], s.Listed(b)))
}

// SpelledIn returns a name as a session must write it.
func (s *Schema) SpelledIn(p Path, name Name) string {
	if s.Find(p, "", "", name.Local) == name {
		return expr.QuoteIdentifier(name.Local)
	}
	return s.Qualified(name)
}

// Entering returns what must go before a statement about a database, in a session that has a path.
func (p Path) Entering(database string) string {
	if database == p.DatabaseName() {
		return ""
	}
	return "SET LOCAL ledgerline.database = " + expr.QuoteIdentifier(database) + "; "
}

// Label returns a name for the views that show the whole cluster. It says the database unless that is the path's,
// and the namespace unless that is public.
func (s *Schema) Label(p Path, name Name) string {
	switch database := s.DatabaseOf(name.Namespace); {
	case database == nil || name.Local == "":
	case database.Name != p.DatabaseName():
		return expr.QuoteIdentifier(database.Name) + "." + s.Qualified(name)
	case s.ScopeName(name.Namespace) != PublicName:
		return s.Qualified(name)
	}
	return name.Local
}

// Holder returns the record that has a name, as its own or as that of an index or a sequence, or nil.
func (s *Schema) Holder(name Name) *Table {
	sequence, _ := s.Sequence(name)
	return cmp.Or(s.byName[name], sequence.Record)
}

// Namesakes returns the tables of a path's database that have some local name.
func (s *Schema) Namesakes(p Path, local string) []*Table {
	return s.records(func(t *Table) bool {
		return t.Name == local && t.IsTable() && s.DatabaseOf(t.Namespace) == s.Database(p.Database)
	})
}
