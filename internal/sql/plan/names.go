package plan

import (
	"cmp"
	"iter"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
)

// Searched yields the namespaces in which to look for a name.
func (o Options) Searched(schema *catalog.Schema, name *pg.RangeVar) iter.Seq[catalog.TableID] {
	return schema.Searched(o.Path, name.Catalogname, name.Schemaname)
}

// Find returns what a name, which may be nil, stands for. If that is nothing, the schema does not have the result.
func (o Options) Find(schema *catalog.Schema, name *pg.RangeVar) catalog.Name {
	return schema.Find(o.Path, name.GetCatalogname(), name.GetSchemaname(), name.GetRelname())
}

// First returns the name that a new object would get, which is in Nowhere if there is no place for it.
func (o Options) First(schema *catalog.Schema, name *pg.RangeVar) catalog.Name {
	written := name.Schemaname
	if name.Relpersistence == "t" {
		written = cmp.Or(written, catalog.TemporaryName)
	}
	for namespace := range schema.Searched(o.Path, name.Catalogname, written) {
		if written != "" || !schema.IsTemporary(namespace) || o.Path.Search.PlaceOfTemporary() == 0 {
			return catalog.Name{Namespace: namespace, Local: name.Relname}
		}
	}
	return catalog.Name{Namespace: catalog.Nowhere, Local: name.Relname}
}

// Same reports whether two sets of options give the same plans under a schema.
func (o Options) Same(other Options, schema *catalog.Schema) bool {
	path := o.Path
	o.Path = other.Path
	return o == other && schema.SamePath(path, other.Path)
}

// Table looks a table up.
func (o Options) Table(schema *catalog.Schema, name *pg.RangeVar) (*catalog.Table, error) {
	found := o.Find(schema, name)
	if t := schema.Table(found); t != nil {
		return t, nil
	}
	if _, index := schema.Index(found); index != nil {
		return nil, bind.At(pgerr.WrongKind("%q is an index", name.Relname), name.Location)
	}
	if schema.Has(found) && schema.Enum(found) == nil {
		return nil, bind.At(pgerr.WrongKind("%q is not a table", name.Relname), name.Location)
	}
	return nil, bind.At(bind.MissingRelation(name.Catalogname, name.Schemaname, name.Relname), name.Location)
}

// Relation implements logical.Catalog. It is the one place where a name in a query becomes a relation.
func (in *Input) Relation(name *pg.RangeVar) (relation logical.Relation, err error) {
	system := bind.SystemName(name.Schemaname, name.Relname)
	relation = logical.Relation{Source: in.System.Views[system], View: in.System.Queries[system]}
	if relation != (logical.Relation{}) {
		relation.System, relation.Schema = true, cmp.Or(name.Schemaname, "pg_catalog")
		return relation, nil
	}
	if t := in.elsewhere(name); t != nil {
		return logical.Relation{Table: t, Schema: name.Schemaname}, nil
	}
	full := in.Find(in.Schema, name)
	relation.Schema = in.Schema.ScopeName(full.Namespace)
	switch t := in.Schema.Object(full); {
	case t != nil && t.IsTable():
	case t != nil && t.View != nil:
		relation.View, err = in.System.StoredView(in.Schema, t, &in.Env.Meter)
		return relation, err
	default:
		if found, ok := in.Schema.Sequence(full); ok {
			return logical.Relation{Source: sequenceSource(found), Schema: relation.Schema}, nil
		}
	}
	relation.Table, err = in.Table(in.Schema, name)
	if err == nil && in.WhatIf != nil {
		relation.Table = in.WhatIf.Tables[relation.Table.ID]
	}
	return relation, err
}

// elsewhere finds a table of another database. A superuser's query in the main one may name it, as those of a backup do.
func (in *Input) elsewhere(name *pg.RangeVar) *catalog.Table {
	if name.Catalogname == "" || name.Catalogname == catalog.MainDatabaseName || !in.Path.InMain() {
		return nil
	}
	return in.Schema.Table(Options{Path: catalog.Path{Database: name.Catalogname}}.Find(in.Schema, name))
}

// Has reports whether a name is that of a system view or a virtual table.
func (s *System) Has(name *pg.RangeVar) bool {
	key := bind.SystemName(name.Schemaname, name.Relname)
	return s.Views[key] != nil || s.Queries[key] != nil
}

// Enums returns the function with which a binder finds a schema's enums.
func (o Options) Enums(schema *catalog.Schema) func(*pg.RangeVar) *datum.EnumType {
	return func(name *pg.RangeVar) *datum.EnumType {
		for namespace := range o.Searched(schema, name) {
			if enum := schema.Enum(catalog.Name{Namespace: namespace, Local: name.Relname}); enum != nil {
				return enum
			}
		}
		return nil
	}
}

// Set implements logical.Catalog.
func (in *Input) Set(name string) *Source { return in.System.Sets[name] }

// Namespace looks one up.
func (o Options) Namespace(schema *catalog.Schema, name string) (*catalog.Table, error) {
	if found := schema.Namespace(o.Path, name); found != nil {
		return found, nil
	}
	return nil, pgnames.Schema.Missing(name, pgerr.New(pgerr.InvalidSchemaName, "schema %q does not exist", name))
}

// FindDatabase looks one up.
func FindDatabase(schema *catalog.Schema, name string) (*catalog.Table, error) {
	if found := schema.Database(name); found != nil {
		return found, nil
	}
	if catalog.IsReservedDatabase(name) {
		return nil, pgerr.Unsupported("this use of PostgreSQL's own database %q", name).
			WithHint("Its name is only reserved. Use the database %q, or one of your own.", catalog.MainDatabaseName)
	}
	return nil, pgerr.New(pgerr.InvalidCatalogName, "database %q does not exist", name)
}

// NamespaceOf implements logical.Catalog.
func (in *Input) NamespaceOf(t *catalog.Table) string { return in.Schema.ScopeName(t.Namespace) }
