package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
)

// Database is the name of the one database.
const Database = bind.Database

// Public reports whether a name refers to the schema that holds the tables.
func (o Options) Public(name *pg.RangeVar) bool {
	return (name.Schemaname == "public" || name.Schemaname == "" && !o.NoPublic) &&
		(name.Catalogname == "" || name.Catalogname == Database)
}

// Table looks a table up.
func (o Options) Table(schema *catalog.Schema, name *pg.RangeVar) (*catalog.Table, error) {
	if o.Public(name) {
		if t := schema.Table(name.Relname); t != nil {
			return t, nil
		}
		if _, index := schema.Index(name.Relname); index != nil {
			return nil, bind.At(pgerr.New(pgerr.WrongObjectType, "%q is an index", name.Relname), name.Location)
		}
		if schema.Has(name.Relname) && schema.Enum(name.Relname) == nil {
			return nil, bind.At(pgerr.New(pgerr.WrongObjectType, "%q is not a table", name.Relname), name.Location)
		}
	}
	full := strings.TrimLeft(name.Catalogname+"."+name.Schemaname+"."+name.Relname, ".")
	return nil, bind.At(pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", full), name.Location)
}

// Relation implements logical.Catalog. It is the one place where a name in a query becomes a relation.
func (in *Input) Relation(name *pg.RangeVar) (relation logical.Relation, err error) {
	system := bind.SystemName(name.Schemaname, name.Relname)
	relation = logical.Relation{Source: in.System.Views[system], View: in.System.Queries[system]}
	if relation != (logical.Relation{}) {
		relation.System = true
		return relation, nil
	}
	switch t := in.Schema.Object(name.Relname); {
	case !in.Public(name), t != nil && t.IsTable():
	case t != nil && t.View != nil:
		relation.View, err = logical.StoredView(in.Schema, t, &in.Env.Meter)
		return relation, err
	default:
		if found, ok := in.Schema.Sequence(name.Relname); ok {
			return logical.Relation{Source: sequenceSource(found)}, nil
		}
	}
	relation.Table, err = in.Table(in.Schema, name)
	return relation, err
}

// Has reports whether a name is that of a system view or a virtual table.
func (s *System) Has(name *pg.RangeVar) bool {
	key := bind.SystemName(name.Schemaname, name.Relname)
	return s.Views[key] != nil || s.Queries[key] != nil
}

// Enums returns the function with which a binder finds a schema's enums.
func (o Options) Enums(schema *catalog.Schema) func(*pg.RangeVar) *datum.EnumType {
	return func(name *pg.RangeVar) *datum.EnumType {
		if !o.Public(name) {
			return nil
		}
		return schema.Enum(name.Relname)
	}
}

// Set implements logical.Catalog.
func (in *Input) Set(name string) *Source { return in.System.Sets[name] }
