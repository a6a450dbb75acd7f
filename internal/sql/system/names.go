package system

import (
	"strings"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// label names an object in a view of the whole cluster.
func label(env *expr.Env, name catalog.Name) datum.Datum {
	return text(schemaOf(env).Label(sessionOf(env).Path(), name))
}

// findName resolves the argument of one of the cluster's functions. That is a label, or a name as SQL writes it.
func findName(env *expr.Env, text string) catalog.Name {
	schema, path := schemaOf(env), sessionOf(env).Path()
	name := schema.Find(path, "", "", text)
	if name.Namespace == catalog.Nowhere {
		name = schema.Find(path, "", catalog.PublicName, strings.TrimPrefix(text, "public."))
	}
	parts, err := syntax.SplitName(text)
	if name.Namespace != catalog.Nowhere || err != nil {
		return name
	}
	if len(parts) == 3 && isSuperuser(env) {
		path.Database = parts[0]
	}
	return schema.FindParts(path, parts)
}

func databaseID(env *expr.Env, name string) datum.Datum {
	return orNull(schemaOf(env).Database(name), func(t *catalog.Table) datum.Datum { return integer(t.ID) })
}

// databaseHolding returns the OID of the database that has an object.
func databaseHolding(schema *catalog.Schema, t *catalog.Table) datum.Datum {
	return orNull(schema.DatabaseOf(t.Namespace), func(database *catalog.Table) datum.Datum { return integer(database.ID) })
}
