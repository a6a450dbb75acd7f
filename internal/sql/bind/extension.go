package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// Lacks reports whether the names of an extension, which may be "", mean nothing in the statement's database.
// The statistics of statements need no CREATE EXTENSION, and no extension does until the cluster can record one.
func (b *Binder) Lacks(extension string) bool {
	r := &b.Routines
	if extension == "" || extension == "pg_stat_statements" || r.Schema == nil || r.ImpliedExtensions || b.Version != 0 && b.Version < wire.V7 {
		return false
	}
	return !r.Schema.HasExtension(r.Schema.Database(r.Path.Database), extension)
}

// cannotUse is Lacks for a call that no routine can take. A stored text keeps what it has called, whatever the database has.
func (b *Binder) cannotUse(extension string) bool { return !b.Pins.isStored && b.Lacks(extension) }

// yieldsToRoutines reports whether an extension's functions of some name stay out of a call for which there are routines.
// A text from an earlier release can call both, and its casts tell them apart, unless one of its routines IsLoose.
func (b *Binder) yieldsToRoutines(name string) bool {
	isCalledLoosely := func(t *catalog.Table) bool { return slices.Contains(b.Pins.routines, t.ID) && IsLoose(t.Routine) }
	return b.Lacks(expr.ExtensionFunctions[name]) && (!b.Pins.isStored || slices.ContainsFunc(b.Routines.Schema.Overloads(name), isCalledLoosely))
}

// IsLoose reports whether a routine has a polymorphic or variadic parameter, so that no cast can hold a call to it.
func IsLoose(r *catalog.Routine) bool {
	return slices.ContainsFunc(r.Inputs(), func(p catalog.Param) bool { return p.Type.Pseudo != "" || p.Mode == catalog.Variadic })
}

// usable returns the overloads of a built-in function or an operator, without those of extensions that the database lacks.
func (b *Binder) usable(overloads []*expr.Func) []*expr.Func {
	isAbsent := func(f *expr.Func) bool { return b.cannotUse(f.Extension()) }
	if !slices.ContainsFunc(overloads, isAbsent) {
		return overloads
	}
	return slices.DeleteFunc(slices.Clone(overloads), isAbsent)
}

// InExtension adds to the error of a failed lookup that an extension has the name.
func InExtension(undefined *pgerr.Error, extension string) error {
	return undefined.WithHint("It comes with CREATE EXTENSION %s.", expr.QuoteIdentifier(extension))
}

// hidesExtension reports whether a routine wins against an extension's function with the same name and parameters.
// It does unless public comes before its schema in search_path.
func (b *Binder) hidesExtension(t *catalog.Table) bool {
	if expr.ExtensionFunctions[t.Routine.Name] == "" {
		return false
	}
	for namespace := range b.Routines.Schema.Searched(b.Routines.Path, "", "") {
		if namespace == t.Namespace || b.Routines.Schema.ScopeName(namespace) == catalog.PublicName {
			return namespace == t.Namespace || b.Routines.Schema.ScopeName(t.Namespace) == catalog.PublicName
		}
	}
	return true
}

// DependentOn returns an object of a database whose definition needs an extension, or nil. As in PostgreSQL, a body that is a string does not count.
func DependentOn(schema *catalog.Schema, database *catalog.Table, extension string) *catalog.Table {
	for _, t := range schema.Objects() {
		if schema.DatabaseOf(t.Namespace) == database && dependsOn(schema, t, extension) {
			return t
		}
	}
	return nil
}

func dependsOn(schema *catalog.Schema, t *catalog.Table, extension string) bool {
	isItsFunction := func(name string) bool { return expr.ExtensionFunctions[name] == extension }
	if view := t.Query(); view != nil && slices.ContainsFunc(view.Functions, isItsFunction) || t.ComputesWith(extension) {
		return true
	}
	var texts []*catalog.Source
	for _, trigger := range t.Triggers {
		texts = append(texts, trigger.When)
	}
	if r := t.Routine; r != nil {
		for _, p := range r.Params {
			texts = append(texts, p.Default)
		}
		if r.Bound {
			texts = append(texts, &catalog.Source{Text: strings.TrimPrefix(r.Body, "SELECT "), Uses: r.BodyUses})
		}
	}
	return slices.ContainsFunc(texts, func(text *catalog.Source) bool { return text != nil && textUses(schema, text, extension) })
}

// textUses relies on how a text is stored: an extension's functions and operators have the schema public, and Uses lists the routines.
func textUses(schema *catalog.Schema, text *catalog.Source, extension string) (uses bool) {
	if !strings.Contains(text.Text, catalog.PublicName+".") {
		return false
	}
	tree, err := syntax.ParseStored(text.Text)
	if err != nil {
		return false
	}
	syntax.Each(tree, func(operator *pg.A_Expr) {
		uses = uses || extension == "pg_trgm" && RelationName(operator.Name).Schemaname == catalog.PublicName
	})
	syntax.Each(tree, func(call *pg.FuncCall) {
		name := BuiltinName(call.Funcname)
		isCallee := func(t *catalog.Table) bool {
			return slices.Contains(text.Uses, t.ID) && schema.ScopeName(t.Namespace) == catalog.PublicName
		}
		uses = uses || expr.ExtensionFunctions[name] == extension && !slices.ContainsFunc(schema.Overloads(name), isCallee)
	})
	return uses
}

// withoutDictionary drops the first argument of unaccent('unaccent', text). There is no other dictionary, and no type for one.
func withoutDictionary(function string, args []*pg.Node) []*pg.Node {
	if function != "unaccent" || len(args) != 2 {
		return args
	}
	name := args[0]
	if cast := name.GetTypeCast(); cast != nil && BuiltinName(cast.TypeName.Names) == "regdictionary" {
		name = cast.Arg
	}
	if strings.TrimPrefix(name.GetAConst().GetSval().GetSval(), catalog.PublicName+".") == function {
		return args[1:]
	}
	return args
}
