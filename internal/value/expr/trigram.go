package expr

import (
	"regexp/syntax"
	"slices"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/trigram"
)

// trigramFunctions are those of pg_trgm. The binder turns its operators that have a threshold into comparisons.
var trigramFunctions = slices.Concat(wordSimilarity("word_similarity", "<<->", "<->>", false), wordSimilarity("strict_word_similarity", "<<<->", "<->>>", true), []builtin{
	{"similarity(text, text) float4 copies=32 v6", similarity},
	{"<-> similarity_dist(text, text) float4 copies=32 v6", distance(similarity)},
	{"show_trgm(text) text[] copies=32 v6", func(env *Env, a Args) (datum.Datum, error) {
		var texts arrayBuilder
		env.step(trigramWork * len(a.At(0).Text()))
		for _, t := range trigram.Distinct(trigram.Append(nil, a.At(0).Text())) {
			if err := texts.add(env, datum.TakeBytes(t.Append(nil))); err != nil {
				return datum.Null, err
			}
		}
		return texts.result(), nil
	}},
})

// trigramWork is what it costs to find and sort the trigrams of a text, for each byte.
const trigramWork = 32

var similarity = metered2(func(env *Env, a, b string) (float64, error) {
	env.step(trigramWork * (len(a) + len(b)))
	return float64(trigram.Similarity(a, b)), nil
})

func wordSimilarity(name, distanceSymbol, commutator string, wholeWords bool) []builtin {
	const types = "(text, text) float4 copies=96 v6"
	eval := metered2(func(env *Env, word, text string) (float64, error) {
		env.step(3 * trigramWork * (len(word) + len(text)))
		return float64(trigram.WordSimilarity(word, text, wholeWords, env.step)), nil
	})
	return []builtin{{name + types, eval}, {distanceSymbol + types, distance(eval)}, {commutator + types, swapped(distance(eval))}}
}

func distance(similarity evalFunc) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		d, err := similarity(env, a)
		return datum.NewFloat(float64(float32(1 - d.Float()))), err
	}
}

// RegexpTree returns a pattern in Go's terms, with its letters in the case in which they were written. It returns nil if that is invalid.
func RegexpTree(pattern string) *syntax.Regexp {
	source, _, err := parseRegexp(new(Env), pattern, "")
	if err != nil {
		return nil
	}
	_, modes := parseTerms(source)
	tree, _ := syntax.Parse(inGoSyntax(strings.TrimPrefix(source, modes)), syntax.Perl) // nil if it fails
	return tree
}
