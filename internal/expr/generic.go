package expr

import (
	"slices"
	"strings"

	"ledgerline/internal/datum"
)

// genericFunctions take values, or arrays, of any type.
var genericFunctions = []builtin{
	{"greatest(anyelement...) anyelement nulls", extreme(1)},
	{"least(anyelement...) anyelement nulls", extreme(-1)},
	{"nullif(anyelement, anyelement) anyelement nulls", func(_ *Env, a Args) (datum.Datum, error) {
		if Equal.apply(a.At(0), a.At(1)).Bool() {
			return datum.Null, nil
		}
		return a.At(0), nil
	}},
	{"num_nulls(any...) int4 nulls", counting(true)},
	{"num_nonnulls(any...) int4 nulls", counting(false)},
	{"pg_typeof(any) text stable nulls", func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewText(a.Type(0).Base().String()), nil
	}},

	{Subscript + "(anyarray, int4) anyelement", func(_ *Env, a Args) (datum.Datum, error) {
		if i := a.At(1).Int(); 1 <= i && i <= int64(a.At(0).Len()) {
			return a.At(0).Elements()[i-1], nil
		}
		return datum.Null, nil
	}},
	{"cardinality(anyarray) int4", func(_ *Env, a Args) (datum.Datum, error) { return datum.NewInt(int64(a.At(0).Len())), nil }},
	{"array_length array_upper(anyarray, int4) int4", bound(func(length int) int { return length })},
	{"array_lower(anyarray, int4) int4", bound(func(int) int { return 1 })},
	{"array_position(anyarray, anyelement) int4 nulls", func(_ *Env, a Args) (datum.Datum, error) {
		if i := slices.IndexFunc(a.At(0).Elements(), func(d datum.Datum) bool { return datum.Compare(d, a.At(1)) == 0 }); i >= 0 {
			return datum.NewInt(int64(i + 1)), nil
		}
		return datum.Null, nil
	}},
	{"|| array_cat(anyarray, anyarray) anyarray nulls", joinArrays},
	{"|| array_append(anyarray, anyelement) anyarray nulls", joinArrays},
	{"|| array_prepend(anyelement, anyarray) anyarray nulls", joinArrays},
	{"@>(anyarray, anyarray) bool", containsAll},
	{"<@(anyarray, anyarray) bool", swapped(containsAll)},
	{"&&(anyarray, anyarray) bool", func(_ *Env, a Args) (datum.Datum, error) {
		return datum.NewBool(countShared(a.At(0), a.At(1)) > 0), nil
	}},
	{"array_to_string(anyarray, text) text stable", func(env *Env, a Args) (datum.Datum, error) {
		j := joiner{separator: a.At(1).Text()}
		for _, element := range a.At(0).Elements() {
			if err := j.add(env, a.Type(0).Elem(), element); err != nil {
				return datum.Null, err
			}
		}
		return datum.NewBytes(j.text), nil
	}},
	{"string_to_array(text, text) text[] nulls", stringToArray},
}

func extreme(direction int) evalFunc {
	return func(_ *Env, a Args) (best datum.Datum, _ error) {
		for i := range a.Len() {
			if d := a.At(i); best.IsNull() || !d.IsNull() && datum.Compare(d, best) == direction {
				best = d
			}
		}
		return best, nil
	}
}

func counting(nulls bool) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		var count int64
		for i := range a.Len() {
			if a.At(i).IsNull() == nulls {
				count++
			}
		}
		return datum.NewInt(count), nil
	}
}

// bound gives NULL for a dimension that the array lacks. An empty one has none.
func bound(of func(length int) int) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		if length := a.At(0).Len(); length > 0 && a.At(1).Int() == 1 {
			return datum.NewInt(int64(of(length))), nil
		}
		return datum.Null, nil
	}
}

// joinArrays treats a NULL array as empty, unless both are.
func joinArrays(_ *Env, a Args) (datum.Datum, error) {
	if a.At(0).Size()+a.At(1).Size() > maxStringBytes {
		return datum.Null, errStringTooLong
	}
	var elements []datum.Datum
	for i := range a.Len() {
		if a.Type(i).Array {
			elements = append(elements, a.At(i).Elements()...)
		} else {
			elements = append(elements, a.At(i))
		}
	}
	if len(elements) == 0 && a.At(0).IsNull() {
		return a.At(1), nil
	}
	return datum.NewArray(elements), nil
}

func containsAll(_ *Env, a Args) (datum.Datum, error) {
	return datum.NewBool(countShared(a.At(0), a.At(1)) == a.At(1).Len()), nil
}

// countShared counts the elements of wanted that equal one of array.
func countShared(array, wanted datum.Datum) (count int) {
	elements := array.Elements()
	slices.SortFunc(elements, datum.Compare)
	for _, d := range wanted.Elements() {
		if _, found := slices.BinarySearchFunc(elements, d, datum.Compare); found && !d.IsNull() {
			count++
		}
	}
	return count
}

// stringToArray splits into characters if the separator is NULL.
func stringToArray(_ *Env, a Args) (datum.Datum, error) {
	s := a.At(0).Text()
	parts := split(s, a.At(1).Text())
	switch {
	case a.At(0).IsNull():
		return datum.Null, nil
	case a.At(1).IsNull() || s == "":
		parts = strings.SplitSeq(s, "")
	}
	var elements []datum.Datum
	for part := range parts {
		if elements = append(elements, datum.NewText(part)); len(elements)*datum.Null.Size() > maxStringBytes {
			return datum.Null, errStringTooLong
		}
	}
	return datum.NewArray(elements), nil
}
