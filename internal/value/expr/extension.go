package expr

import (
	"slices"

	"ledgerline/internal/value/datum"
)

// ExtensionFunctions has the extension's name for each built-in function that PostgreSQL has only in an extension, and so in the schema public.
var ExtensionFunctions = func() map[string]string {
	all := map[string]string{"set_limit": "pg_trgm", "show_limit": "pg_trgm", "pg_stat_statements_reset": "pg_stat_statements"} // these need a session
	for extension, table := range map[string][]builtin{"pgcrypto": cryptoFunctions, "uuid-ossp": uuidFunctions, "pg_trgm": trigramFunctions, "unaccent": unaccentFunctions} {
		for name := range index(table).byName {
			if !IsOperator(name) {
				all[name] = extension
			}
		}
	}
	return all
}()

// Extension returns the one that PostgreSQL needs for a function or an operator, if any.
func (f *Func) Extension() string {
	if slices.Contains([]string{"<->", "<<->", "<->>", "<<<->", "<->>>"}, f.Name) && f.Result.Is(datum.Float4) { // tsquery has a <-> too
		return "pg_trgm"
	}
	return ExtensionFunctions[f.Name]
}

// UsesExtension reports whether e, which may be nil, has a function or an operator of an extension.
func (e *Expr) UsesExtension(extension string) bool {
	return e.Contains(func(part *Expr) bool { return part.Op == Call && part.Func.Extension() == extension })
}
