package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
)

// checkNotBuiltByPosition comes before a table gains or loses a column. A stored text such as ROW(...)::t would then fail,
// or give its values to other columns than it was written for.
func (c *Context) checkNotBuiltByPosition(table *catalog.Table) error {
	name := syntax.Names(c.qualified(table, table.Name))
	builds := func(cast *pg.TypeCast) bool {
		isSpelledOut := cast.Arg.GetRowExpr() != nil || cast.Arg.GetAConst().GetSval() != nil
		return isSpelledOut && slices.Equal(syntax.Names(cast.TypeName.Names), name)
	}
	for _, t := range c.objects() {
		if !slices.Contains(t.RoutineUses(), table.ID) {
			continue
		}
		sources, err := sourcesOf(t)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(sources, func(source *pg.Node) bool { return syntax.Contains(source, builds) }) {
			return pgerr.Unsupported("adding or dropping a column of %q, whose rows the definition of %s spells out,", table.Name, t.Label()).
				WithHint("Drop the trigger or the function, and create it again afterwards.")
		}
	}
	return nil
}
