package expr

import (
	_ "embed"
	"strings"
	"sync"
)

// unaccentRules has a line for each character that has a replacement: the character, a tab, and the replacement.
// Indexes hold the results, so it must not change.
//
//go:embed unaccent.rules
var unaccentRules string

var unaccenter = sync.OnceValue(func() *strings.Replacer {
	var pairs []string
	for line := range strings.Lines(unaccentRules) {
		if from, to, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t"); from[0] != '#' {
			pairs = append(pairs, from, to)
		}
	}
	return strings.NewReplacer(pairs...)
})

// PostgreSQL's is only stable, since its rules are a file. Its users wrap it in a function that claims to be immutable, and
// an index can have such a function only if the claim is true.
var unaccentFunctions = []builtin{{"unaccent(text) text copies=8 v7", total1(func(text string) string { return unaccenter().Replace(text) })}}
