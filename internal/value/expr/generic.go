package expr

import (
	"slices"
	"strings"

	"ledgerline/internal/value/datum"
)

// genericFunctions take values, or arrays, of any type.
var genericFunctions = []builtin{
	{"greatest(anyelement...) anyelement nulls copies=0", extreme(1)},
	{"least(anyelement...) anyelement nulls copies=0", extreme(-1)},
	{"nullif(anyelement, anyelement) anyelement nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		if Equal.apply(env, a.At(0), a.At(1)).Bool() {
			return datum.Null, nil
		}
		return a.At(0), nil
	}},
	{"num_nulls(any...) int4 nulls", counting(true)},
	{"num_nonnulls(any...) int4 nulls", counting(false)},
	{"pg_typeof(any) regtype stable nulls copies=0", func(_ *Env, a Args) (datum.Datum, error) {
		t := a.Type(0)
		if !t.IsVector() {
			t = t.Base()
		}
		return datum.NewReg(t.OID(), t.String()), nil
	}},

	{Subscript + "(anyarray, int4) anyelement copies=0", func(_ *Env, a Args) (datum.Datum, error) {
		return elementAt(a.At(0), a.At(1).Int()+1-int64(a.Type(0).FirstIndex())), nil
	}},
	{"cardinality(anyarray) int4", func(_ *Env, a Args) (datum.Datum, error) { return datum.NewInt(int64(a.At(0).Len())), nil }},
	{"array_length(anyarray, int4) int4", bound(func(_, length int) int { return length })},
	{"array_upper(anyarray, int4) int4", bound(func(first, length int) int { return first + length - 1 })},
	{"array_lower(anyarray, int4) int4", bound(func(first, _ int) int { return first })},
	{"array_position(anyarray, anyelement) int4 nulls", arrayPosition},
	{"|| array_cat(anyarray, anyarray) anyarray nulls copies=0", joinArrays},
	{"|| array_append(anyarray, anyelement) anyarray nulls copies=0", joinArrays},
	{"|| array_prepend(anyelement, anyarray) anyarray nulls copies=0", joinArrays},
	{"@>(anyarray, anyarray) bool", containsAll},
	{"<@(anyarray, anyarray) bool", swapped(containsAll)},
	{"&&(anyarray, anyarray) bool", func(env *Env, a Args) (datum.Datum, error) {
		return datum.NewBool(countShared(env, a.At(0), a.At(1)) > 0), nil
	}},
	{"array_to_string(anyarray, text) text stable copies=0", arrayToString},
	{"string_to_array(text, text) text[] nulls copies=0", stringToArray},
}

// elementAt counts from 1, and gives NULL outside the array.
func elementAt(array datum.Datum, position int64) datum.Datum {
	for element := range array.Elements() {
		position--
		if position == 0 {
			return element
		}
	}
	return datum.Null
}

func extreme(direction int) evalFunc {
	return func(env *Env, a Args) (best datum.Datum, _ error) {
		for i := range a.Len() {
			if d := a.At(i); best.IsNull() || !d.IsNull() && env.compare(d, best) == direction {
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
func bound(of func(first, length int) int) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		if length := a.At(0).Len(); length > 0 && a.At(1).Int() == 1 {
			return datum.NewInt(int64(of(a.Type(0).FirstIndex(), length))), nil
		}
		return datum.Null, nil
	}
}

// joinArrays treats a NULL array as empty, unless both are.
func joinArrays(env *Env, a Args) (_ datum.Datum, err error) {
	var array arrayBuilder
	if array.encoded, err = env.grow(nil, a.At(0).Size()+a.At(1).Size()); err != nil {
		return datum.Null, err
	}
	for i := range a.Len() {
		if d := a.At(i); a.Type(i).Array {
			array.encoded, array.count = append(array.encoded, d.Text()...), array.count+d.Len()
		} else if err := array.add(env, d); err != nil {
			return datum.Null, err
		}
	}
	if array.count == 0 && a.At(0).IsNull() {
		return a.At(1), nil
	}
	return array.result(), nil
}

func containsAll(env *Env, a Args) (datum.Datum, error) {
	return datum.NewBool(countShared(env, a.At(0), a.At(1)) == a.At(1).Len()), nil
}

// countShared counts the elements of wanted that equal one of array.
func countShared(env *Env, array, wanted datum.Datum) (count int) {
	const few = 4 // which are found sooner than the array is sorted
	if wanted.Len() <= few {
		for d := range wanted.Elements() {
			for element := range array.Elements() {
				if !d.IsNull() && env.compare(element, d) == 0 {
					count++
					break
				}
			}
		}
		return count
	}
	env.reserve(array.Len() * datum.Null.Size())
	elements := slices.AppendSeq(make([]datum.Datum, 0, array.Len()), array.Elements())
	slices.SortFunc(elements, env.compare)
	for d := range wanted.Elements() {
		if _, found := slices.BinarySearchFunc(elements, d, env.compare); found && !d.IsNull() {
			count++
		}
	}
	return count
}

// stringToArray splits into characters if the separator is NULL. A third argument is the text that stands for NULL.
func stringToArray(env *Env, a Args) (datum.Datum, error) {
	s := a.At(0).Text()
	parts := split(s, a.At(1).Text())
	switch {
	case a.At(0).IsNull():
		return datum.Null, nil
	case a.At(1).IsNull() || s == "":
		parts = strings.SplitSeq(s, "")
	}
	var array arrayBuilder
	for part := range parts {
		element := datum.NewText(part)
		if element == a.or(2, datum.Null) {
			element = datum.Null
		}
		if err := array.add(env, element); err != nil {
			return datum.Null, err
		}
	}
	return array.result(), nil
}
