package expr

import (
	"strings"

	"ledgerline/internal/value/datum"
)

// CollateC names the function behind a pattern, or an array of them, that is matched under COLLATE "C".
const CollateC = "COLLATE"

// asciiDirector begins a pattern in which only ASCII's characters have a case or belong to a class.
// In PostgreSQL no valid pattern begins so.
const asciiDirector = "***C"

func underC(pattern string) string {
	return asciiDirector + strings.TrimPrefix(pattern, asciiDirector)
}

var collationFunctions = []builtin{
	{CollateC + "(text) text copies=5 v6", total1(underC)},
	{CollateC + "(text[]) text[] copies=5 v6", func(env *Env, a Args) (datum.Datum, error) {
		var patterns arrayBuilder
		for pattern := range a.At(0).Elements() {
			if !pattern.IsNull() {
				pattern = datum.NewText(underC(pattern.Text()))
			}
			if err := patterns.add(env, pattern); err != nil {
				return datum.Null, err
			}
		}
		return patterns.result(), nil
	}},
}
