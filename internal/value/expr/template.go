package expr

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

var templateFunctions = []builtin{
	{"to_date(text, text) date stable copies=2 v7", func(env *Env, a Args) (datum.Datum, error) {
		date, _, _, err := datetime.ReadByTemplate(a.At(0).Text(), a.At(1).Text(), func() { env.step(patternWork) })
		return result(date, err)
	}},
	{"to_timestamp(text, text) timestamptz stable copies=2 v7", toTimestamp},
	{"to_char(int4, text) text stable copies=4 v7", numberToChar},
	{"to_char(int8, text) text stable copies=4 v7", numberToChar},
	{"to_char(numeric, text) text stable copies=4 v7", numberToChar},
	{"to_char(float4, text) text stable copies=4 v7", numberToChar},
	{"to_char(float8, text) text stable copies=4 v7", numberToChar},
}

// patternWork is about what it takes to look a pattern up.
const patternWork = 200

func toTimestamp(env *Env, a Args) (datum.Datum, error) {
	date, timeOfDay, offset, err := datetime.ReadByTemplate(a.At(0).Text(), a.At(1).Text(), func() { env.step(patternWork) })
	if err != nil {
		return datum.Null, err
	}
	local, err := datetime.Join(date, timeOfDay)
	switch {
	case err != nil:
		return datum.Null, err
	case offset != nil:
		return result(datetime.Check(local - *offset))
	}
	return result(datetime.FromLocal(local, cmp.Or(env.Zone, time.UTC)))
}

const templateLiteral = `((?:[^A-Za-z0-9.,"\\]|"[^"\\]*")*)`

// numberTemplate matches the templates that are supported: digits with separators and a fraction, between two literals.
var numberTemplate = regexp.MustCompile(`^(FM|fm)?` + templateLiteral + `(FM|fm)?([90]+(?:[,Gg][90]+)*)(?:[.Dd]([90]+))?` + templateLiteral + `$`)

const maxTemplateBytes = 1000

func numberToChar(_ *Env, a Args) (datum.Datum, error) {
	var parts []string
	if template := a.At(1).Text(); len(template) <= maxTemplateBytes {
		parts = numberTemplate.FindStringSubmatch(template)
	}
	if parts == nil {
		return datum.Null, pgerr.Unsupported("this template for a number in to_char").WithHint("Use FM, 9, 0, commas, a point, and text before and after them.")
	}
	text, err := withDecimals(a.At(0), a.Type(0).Kind, len(parts[5]))
	if err != nil {
		return datum.Null, err
	}
	unquoted := func(literal string) string { return strings.ReplaceAll(literal, `"`, "") }
	return result(unquoted(parts[2])+layOutNumber(text, parts[4], parts[5], parts[1]+parts[3] == "")+unquoted(parts[6]), nil)
}

// withDecimals prints a number with so many of them.
func withDecimals(value datum.Datum, kind datum.Kind, count int) (string, error) {
	if digits, isFloat := map[datum.Kind]int{datum.Float4: 6, datum.Float8: 15}[kind]; isFloat {
		f := value.Float()
		if math.IsNaN(f) || math.IsInf(f, 0) || count > 0 && len(strconv.FormatFloat(math.Abs(f), 'f', 0, 64))+count > digits {
			return "", pgerr.Unsupported("to_char of a float that is not finite, or to more digits than it has").WithHint("Cast it to numeric.")
		}
		return strconv.FormatFloat(f, 'f', count, 64), nil
	}
	var number decimal.Decimal
	if kind == datum.Numeric {
		number = value.Numeric()
	} else {
		number = decimal.FromInt(value.Int())
	}
	if !number.Finite() {
		return "", pgerr.Unsupported("to_char of NaN or infinity")
	}
	rounded, err := number.Round(count, decimal.HalfAwayFromZero)
	return rounded.String(), err
}

var withoutSeparators = strings.NewReplacer(",", "", "G", "", "g", "")

// layOutNumber puts a number's digits in the places of a template, and its sign before the first that it shows.
func layOutNumber(number, wholePlaces, decimalPlaces string, padded bool) string {
	number, negative := strings.CutPrefix(number, "-")
	whole, decimals, _ := strings.Cut(number, ".")
	places := withoutSeparators.Replace(wholePlaces)
	if len(whole) > len(places) {
		whole, decimals = strings.Repeat("#", len(places)), strings.Repeat("#", len(decimals))
	}
	if !padded {
		decimals = decimals[:max(len(strings.TrimRight(decimals, "0")), len(strings.TrimRight(decimalPlaces, "9")))]
	}
	if whole == "0" && decimals != "" {
		whole = ""
	}
	whole = strings.Repeat("0", max(len(strings.TrimLeft(places, "9"))-len(whole), 0)) + whole
	var shown []byte // from the right
	width := len(wholePlaces)
	for ; whole != ""; width-- {
		if place := wholePlaces[width-1]; place == '0' || place == '9' {
			shown, whole = append(shown, whole[len(whole)-1]), whole[:len(whole)-1]
		} else {
			shown = append(shown, ',')
		}
	}
	slices.Reverse(shown)
	sign := ""
	switch {
	case negative:
		sign = "-"
	case padded:
		sign = " "
	}
	if padded {
		sign = strings.Repeat(" ", width) + sign
	}
	if decimalPlaces != "" {
		decimals = "." + decimals
	}
	return sign + string(shown) + decimals
}
