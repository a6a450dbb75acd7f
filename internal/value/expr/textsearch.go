package expr

import (
	"iter"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/jsontext"
	"ledgerline/internal/value/datum/lexeme"
	"ledgerline/internal/value/textsearch"
)

// textSearchFunctions all take their configuration. The binder supplies the session's to a call that names none.
var textSearchFunctions = []builtin{
	{"to_tsvector(regconfig, text) tsvector copies=4 v6", toTSVector},
	{"to_tsvector(regconfig, json) tsvector copies=4 v6", toTSVector},
	{"to_tsvector(regconfig, jsonb) tsvector copies=4 v6", toTSVector},
	{"to_tsquery(regconfig, text) tsquery copies=64 v6", toTSQuery(textsearch.Analyzer.Query)},
	{"plainto_tsquery(regconfig, text) tsquery copies=64 v6", toTSQuery(textsearch.Analyzer.PlainQuery)},
	{"phraseto_tsquery(regconfig, text) tsquery copies=64 v6", toTSQuery(textsearch.Analyzer.PhraseQuery)},
	{"websearch_to_tsquery(regconfig, text) tsquery copies=64 v6", toTSQuery(textsearch.Analyzer.WebQuery)},
	{"ts_headline(regconfig, text, tsquery, ?text) text copies=32 v7", func(env *Env, a Args) (datum.Datum, error) {
		return result(analyzer(env, a.At(0)).Headline(a.At(1).Text(), a.At(2).TSQuery(), a.or(3, datum.NewText("")).Text()))
	}},

	{"@@(tsvector, tsquery) bool v6", matchesQuery},
	{"@@(tsquery, tsvector) bool v6", swapped(matchesQuery)},
	{"ts_rank ts_rank_cd(tsvector, tsquery, ?int4) float4 approximate copies=32 v6", rankMatch},
	{"ts_rank ts_rank_cd(float4[], tsvector, tsquery, ?int4) float4 approximate copies=32 v6", rankMatch},

	{"|| tsvector_concat(tsvector, tsvector) tsvector copies=32 v6", func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewTSVector(a.At(0).TSVector().Concat(a.At(1).TSVector()))
	}},
	{"length(tsvector) int4 v6", total1(func(v string) int64 { return int64(lexeme.Vector(v).Len()) })},
	{"strip(tsvector) tsvector copies=32 v6", total1(func(v string) string { return string(lexeme.Vector(v).Strip()) })},
	{"setweight(tsvector, char, ?text[]) tsvector copies=32 v6", setWeight},
	{"ts_delete(tsvector, text) tsvector copies=32 v6", deleteLexemes},
	{"ts_delete(tsvector, text[]) tsvector copies=32 v6", deleteLexemes},
	{"tsvector_to_array(tsvector) text[] copies=0 v6", vectorToArray},
	{"array_to_tsvector(text[]) tsvector copies=32 v6", arrayToVector},

	{"&& tsquery_and(tsquery, tsquery) tsquery copies=32 v6", joinQueries(lexeme.And)},
	{"|| tsquery_or(tsquery, tsquery) tsquery copies=32 v6", joinQueries(lexeme.Or)},
	{"<->(tsquery, tsquery) tsquery copies=32 v6", joinQueries(lexeme.Phrase)},
	{"tsquery_phrase(tsquery, tsquery, ?int4) tsquery copies=32 v6", joinQueries(lexeme.Phrase)},
	{"!! tsquery_not(tsquery) tsquery copies=32 v6", func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewTSQuery((&lexeme.Query{Op: lexeme.Not, Right: a.At(0).TSQuery()}).Prune(), nil)
	}},
	{"numnode(tsquery) int4 copies=32 v6", func(_ *Env, a Args) (datum.Datum, error) { return result(int64(a.At(0).TSQuery().Len()), nil) }},
}

func analyzer(env *Env, config datum.Datum) textsearch.Analyzer {
	return textsearch.Analyzer{English: config.Text() == "english", Step: env.step, Reserve: env.reserve}
}

// toTSVector takes a text, or the strings of a JSON value that are not keys.
func toTSVector(env *Env, a Args) (_ datum.Datum, err error) {
	text := a.At(1).Text()
	var parts iter.Seq[string] = func(yield func(string) bool) { yield(text) }
	if !a.Type(1).IsString() {
		var values []string
		for token, rest := jsontext.Token(text); token != ""; token, rest = jsontext.Token(rest) {
			if token[0] == '"' && !strings.HasPrefix(strings.TrimLeft(rest, jsontext.Space), ":") {
				if token, err = jsontext.Unquote(token); err != nil {
					return datum.Null, err
				}
				values = append(values, token)
			}
		}
		parts = slices.Values(values)
	}
	return datum.NewTSVector(analyzer(env, a.At(0)).Vector(parts))
}

func toTSQuery(parse func(textsearch.Analyzer, string) (*lexeme.Query, error)) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		return datum.NewTSQuery(parse(analyzer(env, a.At(0)), a.At(1).Text()))
	}
}

func joinQueries(op lexeme.Op) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		distance := a.or(2, datum.NewInt(1)).Int()
		if distance < 0 || distance > lexeme.MaxDistance {
			return datum.Null, lexeme.ErrDistance
		}
		return datum.NewTSQuery(lexeme.Join(op, a.At(0).TSQuery(), a.At(1).TSQuery(), int(distance)), nil)
	}
}

func matchesQuery(env *Env, a Args) (datum.Datum, error) {
	env.reserve(32 * len(a.At(1).Text()))
	return result(lexeme.Document{Vector: a.At(0).TSVector(), Step: env.step}.Matches(a.At(1).TSQuery()), nil)
}

func rankMatch(env *Env, a Args) (_ datum.Datum, err error) {
	weights, first := lexeme.DefaultWeights(), 0
	if a.Type(0).Array {
		first, err = 1, readWeights(&weights, a.At(0))
		if err != nil {
			return datum.Null, err
		}
	}
	d, q, normalization := lexeme.Document{Vector: a.At(first).TSVector(), Step: env.step}, a.At(first+1).TSQuery(), int(a.or(first+2, datum.Null).Int())
	if a.call.Func.Name == "ts_rank" {
		return result(float64(d.Rank(q, weights, normalization)), nil)
	}
	rank, err := d.RankCovers(q, weights, normalization)
	return result(float64(rank), err)
}

// readWeights keeps the default for a negative one.
func readWeights(weights *lexeme.Weights, array datum.Datum) error {
	if array.Len() < len(weights) {
		return pgerr.New(pgerr.ArraySubscriptError, "array of weight is too short")
	}
	for i := range weights {
		switch weight := elementAt(array, int64(i+1)); {
		case weight.IsNull():
			return pgerr.New(pgerr.NullValueNotAllowed, "array of weight must not contain nulls")
		case weight.Float() > 1:
			return pgerr.New(pgerr.InvalidParameterValue, "weight out of range")
		case weight.Float() >= 0:
			weights[i] = float32(weight.Float())
		}
	}
	return nil
}

// isAmong returns a test for the texts of an array.
func isAmong(array datum.Datum) func(string) bool {
	set := map[string]bool{}
	for element := range array.Elements() {
		set[element.Text()] = true
	}
	return func(text string) bool { return set[text] }
}

func setWeight(_ *Env, a Args) (datum.Datum, error) {
	weight, ok := lexeme.WeightNamed((a.At(1).Text() + " ")[0])
	if !ok {
		return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "unrecognized weight: %q", a.At(1).Text())
	}
	chosen := func(string) bool { return true }
	if a.Len() > 2 {
		chosen = isAmong(a.At(2))
	}
	return datum.NewTSVector(a.At(0).TSVector().WithWeight(weight, chosen), nil)
}

func deleteLexemes(_ *Env, a Args) (datum.Datum, error) {
	unwanted := a.At(1)
	if !a.Type(1).Array {
		unwanted = datum.NewArray([]datum.Datum{unwanted})
	}
	return datum.NewTSVector(a.At(0).TSVector().Delete(isAmong(unwanted)), nil)
}

func vectorToArray(env *Env, a Args) (datum.Datum, error) {
	var texts arrayBuilder
	for text := range a.At(0).TSVector().Lexemes() {
		if err := texts.add(env, datum.NewText(text)); err != nil {
			return datum.Null, err
		}
	}
	return texts.result(), nil
}

func arrayToVector(_ *Env, a Args) (datum.Datum, error) {
	var words []lexeme.Word
	for element := range a.At(0).Elements() {
		if element.IsNull() {
			return datum.Null, pgerr.New(pgerr.NullValueNotAllowed, "lexeme array may not contain nulls")
		} else if element.Text() == "" {
			return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "lexeme array may not contain empty strings")
		}
		words = append(words, lexeme.Word{Text: element.Text()})
	}
	return datum.NewTSVector(lexeme.NewVector(words, 0))
}
