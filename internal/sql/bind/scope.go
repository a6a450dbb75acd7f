package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Scope holds the relations of one query whose columns an expression may name.
type Scope []Relation

// A Relation is a table, or anything else with columns, under its alias.
type Relation struct {
	Name    string // empty for a join without an alias
	Schema  string // that may qualify the name; empty for an alias
	Columns []Column
	// Of is the table or the view whose type a whole row has, or 0.
	Of catalog.TableID
	// Row, if it is set, has the columns of a whole row instead. That of a table or a view takes no notice of an alias.
	Row []Column
	// RowID is the hidden key of a table that has no other. Only an outer join makes it NULL.
	RowID *expr.Expr
	// Joined says that the relation is part of a join, which is in the scope too and
	// offers the columns itself. Only a qualified name finds them here.
	Joined bool
	// Nullable says that an outer join may extend the relation with NULLs.
	Nullable bool
	// Scalar says that it is a function with one column, for which the relation's name also stands, unless it has Of.
	Scalar bool
	// Forbidden, if it is set, says why the relation may not be referred to from here.
	Forbidden error
}

// A Column says where a name's value will be.
type Column struct {
	Name    string
	Type    datum.Type
	NotNull bool // unless its relation is Nullable
	// Collation is read only in the definition of a table or an index, and in a field of a record. A query has it in ColumnInfo.
	Collation string
	// Slot is the column's ID in a query. In the definition of a table or an index it is
	// the column's position in the row.
	Slot int
	// Merged, if it is set, is the value instead. A column in USING has one, and so has a stored regclass.
	Merged *expr.Expr
	// System says that a star leaves the column out, as it does tableoid.
	System bool
	// Origin is set only in a field of a table's row.
	Origin expr.Origin
}

// Expr returns the column's value.
func (c Column) Expr() *expr.Expr {
	if c.Merged != nil {
		return c.Merged
	}
	return expr.NewColumn(c.Slot, c.Type)
}

// A Level is one query among those that are nested in a statement.
type Level struct {
	Outer  *Level
	Scope  Scope  // the relations of Outer that this query may refer to
	Clause Clause // of Outer, in which this query stands

	Aggregates []Aggregate // the distinct calls that this query computes
}

// An Aggregate is a call, with the ID of the column that has its result.
type Aggregate struct {
	expr.Aggregate
	ID int
}

// ColumnInfo describes a column of a statement: of a table that it reads, or one that it computes.
type ColumnInfo struct {
	Relation, Name string
	Type           datum.Type
	Collation      string   // empty for the default one
	Level          *Level   // the query that has it
	Fields         []Column // if it holds records

	InInnerWholeRow bool // a subquery reads it as a part of a whole row
}

// NewColumn returns the ID of a new column of the current query.
func (b *Binder) NewColumn(relation, name string, t datum.Type) int {
	b.Columns = append(b.Columns, ColumnInfo{Relation: relation, Name: name, Type: t, Level: b.Level})
	return len(b.Columns) - 1
}

// scopes yields the scope of the clause, and then that of each query around it.
func (s clauseBinder) scopes(yield func(Scope) bool) {
	more := yield(s.scope)
	for level := s.Level; more && level != nil; level = level.Outer {
		more = yield(level.Scope)
	}
}

// qualified returns the relation that a qualified reference looks in.
func (s clauseBinder) qualified(ref *pg.ColumnRef) (Scope, error) {
	names := syntax.Names(ref.Fields[:len(ref.Fields)-1])
	switch {
	case len(names) > 3:
		return nil, pgerr.New(pgerr.SyntaxError, "improper qualified name (too many dotted names): %s", strings.Join(names, "."))
	case len(names) == 3 && names[0] != s.Database:
		return nil, pgerr.New(pgerr.FeatureNotSupported, "cross-database references are not implemented: %s", strings.Join(names, "."))
	}
	name, complaint := names[len(names)-1], "missing"
	for scope := range s.scopes {
		i := scope.Find(name)
		if i < 0 {
			continue
		}
		namesake := scope[i+1:].Find(name) >= 0 // from another schema
		if namesake && len(names) > 1 {
			i = max(i, slices.IndexFunc(scope, func(r Relation) bool { return r.Name == name && r.Schema == names[len(names)-2] }))
		}
		switch {
		case namesake && len(names) == 1:
			return nil, pgerr.New(pgerr.AmbiguousAlias, `table reference "%s" is ambiguous`, name)
		case len(names) > 1 && names[len(names)-2] != scope[i].Schema:
			complaint = "invalid reference to" // unless an outer query has it
		default:
			return scope[i : i+1], scope[i].Forbidden
		}
	}
	return nil, pgerr.New(pgerr.UndefinedTable, `%s FROM-clause entry for table "%s"`, complaint, name)
}

// Find returns the position of the relation with a name, or -1.
func (s Scope) Find(name string) int {
	return slices.IndexFunc(s, func(r Relation) bool { return r.Name == name })
}

func isStar(ref *pg.ColumnRef) bool {
	return ref != nil && ref.Fields[len(ref.Fields)-1].GetAStar() != nil
}

var errWholeRow = pgerr.Unsupported("a whole row as a value")

func (s clauseBinder) column(ref *pg.ColumnRef) (*expr.Expr, error) {
	name := ref.Fields[len(ref.Fields)-1].GetString_().GetSval()
	if len(ref.Fields) > 1 {
		relation, err := s.qualified(ref)
		if err != nil {
			return nil, err
		}
		if isStar(ref) {
			return nil, errWholeRow
		}
		if found, err := relation.lookUp(name, true, s.Meter); found != nil || err != nil {
			return found, err
		}
		undefined := pgerr.New(pgerr.UndefinedColumn, "column %s.%s does not exist", relation[0].Name, name)
		return nil, s.MissingColumn(name, s.orRowFunction(name, undefined))
	}
	namesRelation := isStar(ref)
	for scope := range s.scopes {
		if found, err := scope.lookUp(name, false, s.Meter); found != nil || err != nil {
			return found, err
		}
		namesRelation = namesRelation || scope.Find(name) >= 0
	}
	for scope := range s.scopes {
		if i := scope.Find(name); i >= 0 && scope[i].Scalar && (scope[i].Of == 0 || s.mayBeOld()) {
			return scope[i].Columns[0].Expr(), scope[i].Forbidden
		}
	}
	if namesRelation {
		return nil, errWholeRow
	}
	return nil, s.MissingColumn(name, pgerr.New(pgerr.UndefinedColumn, `column "%s" does not exist`, name))
}

// lookUp returns the column with a name, or nil.
func (s Scope) lookUp(name string, qualified bool, meter *expr.Meter) (found *expr.Expr, err error) {
	searched := 0
	for _, relation := range s {
		if relation.Joined && !qualified {
			continue
		}
		searched += len(relation.Columns)
		for _, c := range relation.Columns {
			switch {
			case c.Name != name:
			case found != nil:
				return nil, pgerr.New(pgerr.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
			case relation.Forbidden != nil:
				return nil, relation.Forbidden
			default:
				found = c.Expr()
			}
		}
	}
	return found, meter.Step(searched)
}

// HasColumn reports whether an unqualified name is that of a column in s.
func (s Scope) HasColumn(name string) bool {
	found, err := s.lookUp(name, false, nil)
	return found != nil || err != nil
}
