package system

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/expr"
)

// listsExtensions reports whether the definitions say which extensions there are. Otherwise they are as an earlier
// release has listed them, so that its chain of increments goes on, and a restore infers the same extensions.
func listsExtensions(schema *catalog.Schema) bool {
	return slices.ContainsFunc(schema.Members(catalog.Cluster), schema.ListsExtensions)
}

// addExtensions also drops those that the main database lacks, since the one that is restored into may have them.
func (d *definitions) addExtensions() {
	for _, e := range catalog.Extensions {
		name := catalog.Name{Namespace: catalog.Cluster, Local: e.Name}
		if d.schema.HasExtension(d.database, e.Name) {
			d.add("extension", name, "CREATE EXTENSION IF NOT EXISTS %s", expr.QuoteIdentifier(e.Name))
		} else if d.database.ID == catalog.MainDatabase {
			d.add("extension", name, "DROP EXTENSION IF EXISTS %s", expr.QuoteIdentifier(e.Name))
		}
	}
	// A definition from an earlier release can need an extension that a twin keeps out of the database.
	d.impliesExtensions = slices.ContainsFunc(catalog.Extensions, func(e catalog.Extension) bool {
		return !d.schema.HasExtension(d.database, e.Name) && bind.DependentOn(d.schema, d.database, e.Name) != nil
	})
}
