package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has the errors of failed lookups. Package pgnames says which of those are missing features.

// unresolved returns the error for a call of a built-in function or an operator that fits no overload, or several.
func (b *Binder) unresolved(name string, args []datum.Type, ambiguous bool) error {
	kind, spelled := pgnames.Function, make([]string, len(args))
	bare, inPublic := strings.CutPrefix(name, catalog.PublicName+".") // which has the extensions' names, and no others
	if expr.IsOperator(bare) {
		kind = pgnames.Operator
	}
	for i, t := range args {
		spelled[i] = t.CatalogName()
	}
	fitting := slices.DeleteFunc(slices.Clone(kind.Named(bare)), func(e pgnames.Entry) bool {
		return inPublic && e.Extension == "" || !e.Accepts(spelled)
	})
	if i := slices.IndexFunc(fitting, func(e pgnames.Entry) bool { return !b.Lacks(e.Extension) }); i < 0 && len(fitting) > 0 && !ambiguous {
		return InExtension(undefinedCall(name, args, false), fitting[0].Extension)
	}
	// A type's name also serves as a function that casts to the type.
	isCast := len(args) == 1 && pgnames.Type.Has(name) && (args[0].Is(datum.Unknown) || args[0].IsString())
	isExact := func(e pgnames.Entry) bool { return slices.Equal(e.Words, spelled) }
	if !ambiguous && (len(fitting) > 0 || isCast) || slices.ContainsFunc(fitting, isExact) {
		return pgerr.Unsupported("the %s %s", kind, signature(name, args))
	}
	return undefinedCall(name, args, ambiguous)
}

// undefinedCall returns PostgreSQL's error for a call that fits no overload, or several.
func undefinedCall(name string, args []datum.Type, ambiguous bool) *pgerr.Error {
	code, problem := pgerr.UndefinedFunction, "does not exist"
	if ambiguous {
		code, problem = pgerr.AmbiguousFunction, "is not unique"
	}
	err := pgerr.New(code, "function %s %s", signature(name, args), problem)
	if len(args) > 0 && expr.IsOperator(name) {
		err = pgerr.New(code, "operator %s: %s", problem, signature(name, args))
	}
	return err.WithHint("You might need to add explicit type casts.")
}

// signature prints a call with types in place of its arguments.
func signature(name string, args []datum.Type) string {
	names := make([]string, len(args))
	for i, t := range args {
		names[i] = t.Base().String()
	}
	if len(args) > 0 && expr.IsOperator(name) {
		return strings.Join(slices.Insert(names, len(names)-1, name), " ")
	}
	return name + "(" + strings.Join(names, ", ") + ")"
}

// namesUsersArray reports whether n is PostgreSQL's name for the array of an enum or a row type, such as _orders.
func (b *Binder) namesUsersArray(n *pg.TypeName) bool {
	name := RelationName(n.Names)
	element, isArray := strings.CutPrefix(name.Relname, "_")
	if !isArray || b.Routines.Object == nil {
		return false
	}
	name.Relname = element
	t := b.Routines.Object(name)
	return t != nil && len(t.Columns) > 0 || b.Enums != nil && b.Enums(name) != nil
}

func missingCast(from, to datum.Type) error {
	if pgnames.HasCast(from.CatalogName(), to.CatalogName()) && expr.CoercionOf(from, to) > expr.Explicit {
		return pgerr.Unsupported("a cast from %s to %s", from.Base(), to.Base())
	}
	return pgerr.New(pgerr.CannotCoerce, "cannot cast type %s to %s", from.Base(), to.Base())
}

// MissingRelation returns the error for the name of no relation. Its last part is the relation's own.
func MissingRelation(parts ...string) *pgerr.Error {
	parts = append([]string{""}, parts...)
	undefined := pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", strings.TrimLeft(strings.Join(parts, "."), "."))
	return pgnames.Relation.Missing(SystemName(parts[len(parts)-2], parts[len(parts)-1]), undefined)
}

// A SystemRelation is one of PostgreSQL's that a statement reads, with the columns that it has here.
type SystemRelation struct {
	Name    string // see SystemName
	Columns []string
}

// MissingColumn returns the error for the name of no column. That is undefined, unless PostgreSQL could have
// found the name. A star can pass a system relation's column on to any query of the statement.
func (b *Binder) MissingColumn(name string, undefined *pgerr.Error) *pgerr.Error {
	for _, r := range b.SystemRelations {
		if pgnames.Relation.Lists(r.Name, name) && !slices.Contains(r.Columns, name) {
			return pgerr.Unsupported("the column %s of %s", name, r.Name)
		}
	}
	return pgnames.SystemColumn.Missing(name, undefined)
}

// orRowFunction is given the error for row.name, where the row has no such column. PostgreSQL would call name(row), if it can.
// The code stays, since a variable of a routine may yet have the name.
func (b *Binder) orRowFunction(name string, undefined *pgerr.Error) *pgerr.Error {
	takesRow := func(t *catalog.Table) bool {
		inputs := t.Routine.Inputs()
		return len(inputs) > 0 && inputs[0].Type.Scalar == nil
	}
	if b.Routines.Find != nil && slices.ContainsFunc(b.Routines.Find(&pg.RangeVar{Relname: name}), takesRow) ||
		slices.ContainsFunc(pgnames.Function.Named(name), func(e pgnames.Entry) bool { return e.Accepts([]string{catalog.RecordType}) }) {
		return undefined.WithHint("To call a function with a row, write %s(row).", name).AsOurLimit()
	}
	return undefined
}

// missingField is MissingColumn for a record, which another statement may have filled. A record does not know
// where its row has come from, so it counts as a system relation's if that has several of its fields, and most.
func missingField(fields []Column, name string, undefined error) error {
	for _, r := range pgnames.Relation.All() {
		shared := slices.DeleteFunc(slices.Clone(fields), func(field Column) bool { return !slices.Contains(r.Words, field.Name) })
		if len(shared) > max(len(fields)/2, 2) && slices.Contains(r.Words, name) {
			return pgerr.Unsupported("the column %s of %s", name, r.Name)
		}
	}
	return undefined
}
