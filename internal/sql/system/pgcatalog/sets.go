package pgcatalog

import (
	"maps"
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// sets returns the functions that return rows.
func (c *Catalog) sets() []*plan.Source {
	set := func(name, argument, result string, rows func(*expr.Env, row) []row) *plan.Source {
		source := &plan.Source{Name: name, Rows: func(env *expr.Env, args row) ([]row, error) {
			// An element of an array gives at most a row for each letter of a privilege.
			for _, arg := range args {
				if arg.Len() > 0 && strings.HasSuffix(argument, "[]") {
					if err := env.Reserve(arg.Len() * len(letters) * 5 * datum.Null.Size()); err != nil {
						return nil, err
					}
				}
			}
			return rows(env, args), nil
		}}
		source.Columns, _ = declaredColumns(result)
		if argument != "" {
			source.Args = []datum.Type{declaredType(argument)}
		}
		return source
	}
	none := func(*expr.Env, row) []row { return nil }
	return []*plan.Source{
		c.publicationTables(),
		set("aclexplode", "text[]", "grantor oid, grantee oid, privilege_type text, is_grantable bool",
			func(env *expr.Env, args row) []row { return c.snapshot(env).explodeACL(args[0]) }),
		set("pg_options_to_table", "text[]", "option_name text, option_value text", options),
		set("pg_get_keywords", "", "word text, catcode char, barelabel bool?, catdesc text", func(*expr.Env, row) []row { return keywords() }),
		set("pg_partition_ancestors", "regclass", "relid regclass", none),
		set("pg_partition_tree", "regclass", "relid regclass, parentrelid regclass, isleaf bool, level int4", none),
	}
}

func options(_ *expr.Env, args row) (rows []row) {
	for option := range args[0].Elements() {
		name, value, given := strings.Cut(option.Text(), "=")
		rows = append(rows, row{valueOf(name), choose(given, valueOf(value), datum.Null)})
	}
	return rows
}

// keywords asks the parser's scanner about the name of each of its tokens. Whether a keyword may be a bare label it does not say.
var keywords = sync.OnceValue(func() (rows []row) {
	kinds := map[pg.KeywordKind][2]string{
		pg.KeywordKind_UNRESERVED_KEYWORD:     {"U", "unreserved"},
		pg.KeywordKind_COL_NAME_KEYWORD:       {"C", "unreserved (cannot be function or type name)"},
		pg.KeywordKind_TYPE_FUNC_NAME_KEYWORD: {"T", "reserved (can be function or type name)"},
		pg.KeywordKind_RESERVED_KEYWORD:       {"R", "reserved"},
	}
	for _, token := range slices.Sorted(maps.Keys(pg.Token_value)) {
		word := strings.ToLower(strings.TrimSuffix(token, "_P"))
		if scanned, err := pg.Scan(word); err == nil && len(scanned.Tokens) == 1 {
			if kind, ok := kinds[scanned.Tokens[0].KeywordKind]; ok {
				rows = append(rows, row{valueOf(word), valueOf(kind[0]), datum.Null, valueOf(kind[1])})
			}
		}
	}
	return rows
})
