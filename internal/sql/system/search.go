package system

import (
	"strconv"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// searchFunctions read and write the settings on which searches of text depend.
func searchFunctions() []*expr.Func {
	threshold := func(s Session, function string, bits int) datum.Datum {
		value, _ := s.Setting("pg_trgm." + function + "_threshold") // it exists, and has been checked
		number, _ := strconv.ParseFloat(value, bits)
		return datum.NewFloat(number)
	}
	functions := []*expr.Func{
		stableFunction("get_current_ts_config", datum.RegConfig, func(s Session) datum.Datum {
			value, _ := s.Setting("default_text_search_config") // likewise
			return text(strings.TrimPrefix(value, "pg_catalog."))
		}),
		stableFunction("show_limit", datum.Float4, func(s Session) datum.Datum { return threshold(s, "similarity", 32) }),
		volatileFunction("set_limit", datum.Float4, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return args.At(0), sessionOf(env).Set("pg_trgm.similarity_threshold", datum.Format(datum.Float4.Type(), args.At(0)), false)
		}, datum.Float4),
	}
	for _, function := range []string{"similarity", "word_similarity", "strict_word_similarity"} {
		functions = append(functions, stableFunction("ledgerline."+function+"_threshold", datum.Float8, func(s Session) datum.Datum { return threshold(s, function, 64) }))
	}
	return functions
}
