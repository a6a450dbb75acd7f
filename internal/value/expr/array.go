package expr

import (
	"fmt"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

var arrayFunctions = []builtin{
	{Slice + "(anyarray, int4, int4) anyarray copies=0", func(env *Env, a Args) (datum.Datum, error) {
		shift := int64(1 - a.Type(0).FirstIndex())
		return sliceArray(env, a.At(0), a.At(1).Int()+shift, a.At(2).Int()+shift)
	}},
	{"trim_array(anyarray, int4) anyarray copies=0", func(env *Env, a Args) (datum.Datum, error) {
		length, count := int64(a.At(0).Len()), a.At(1).Int()
		if count < 0 || count > length {
			return datum.Null, pgerr.New(pgerr.ArraySubscriptError, "number of elements to trim must be between 0 and %d", length)
		}
		return sliceArray(env, a.At(0), 1, length-count)
	}},
	{"array_remove(anyarray, anyelement) anyarray nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		return mapArray(env, a.At(0), func(_ int64, element datum.Datum) (datum.Datum, bool) {
			return element, env.compare(element, a.At(1)) != 0
		})
	}},
	{"array_replace(anyarray, anyelement, anyelement) anyarray nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		return mapArray(env, a.At(0), func(_ int64, element datum.Datum) (datum.Datum, bool) {
			if env.compare(element, a.At(1)) == 0 {
				return a.At(2), true
			}
			return element, true
		})
	}},
	{"array_positions(anyarray, anyelement) int4[] nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		return mapArray(env, a.At(0), func(position int64, element datum.Datum) (datum.Datum, bool) {
			return datum.NewInt(position), env.compare(element, a.At(1)) == 0
		})
	}},
	{"array_position(anyarray, anyelement, int4) int4 nulls", arrayPosition},
	{"array_ndims(anyarray) int4", unlessEmpty(func(int) datum.Datum { return datum.NewInt(1) })},
	{"array_dims(anyarray) text copies=0", unlessEmpty(func(length int) datum.Datum { return datum.NewText(fmt.Sprintf("[1:%d]", length)) })},
	{"array_fill(anyelement, int4[]) anyarray nulls copies=0", arrayFill},
	{"array_to_string(anyarray, text, text) text stable nulls copies=0", arrayToString},
	{"string_to_array(text, text, text) text[] nulls copies=0", stringToArray},
}

// enumFunctions take their type from an argument, whose value may be NULL.
var enumFunctions = []builtin{
	{"enum_first(anyenum) anyelement stable nulls copies=0", enumEnd(0)},
	{"enum_last(anyenum) anyelement stable nulls copies=0", enumEnd(1)},
	{"enum_range(anyenum) anyarray stable nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		return enumRange(env, a.Type(0), datum.Null, datum.Null)
	}},
	{"enum_range(anyenum, anyenum) anyarray stable nulls copies=0", func(env *Env, a Args) (datum.Datum, error) {
		return enumRange(env, a.Type(0), a.At(0), a.At(1))
	}},
}

// mapArray builds an array from the elements that f keeps. It gives NULL for NULL.
func mapArray(env *Env, array datum.Datum, f func(position int64, element datum.Datum) (_ datum.Datum, keep bool)) (datum.Datum, error) {
	if array.IsNull() {
		return datum.Null, nil
	}
	var mapped arrayBuilder
	var position int64
	for element := range array.Elements() {
		position++
		if element, keep := f(position, element); keep {
			if err := mapped.add(env, element); err != nil {
				return datum.Null, err
			}
		}
	}
	return mapped.result(), nil
}

// MapElements returns the array of an expression's values. That reads each element as its first column.
func MapElements(env *Env, array datum.Datum, each *Expr) (datum.Datum, error) {
	var mapped arrayBuilder
	for element := range array.Elements() {
		mark := env.held
		value, err := each.Eval(env, []datum.Datum{element})
		temporary := env.held - mark
		if err == nil {
			err = mapped.add(env, value)
		}
		if err != nil {
			return datum.Null, err
		}
		env.Release(temporary)
	}
	return mapped.result(), nil
}

func sliceArray(env *Env, array datum.Datum, first, last int64) (datum.Datum, error) {
	return mapArray(env, array, func(position int64, element datum.Datum) (datum.Datum, bool) {
		return element, first <= position && position <= last
	})
}

// unlessEmpty gives NULL for an empty array, which has no dimensions.
func unlessEmpty(describe func(length int) datum.Datum) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		if a.At(0).Len() == 0 {
			return datum.Null, nil
		}
		return describe(a.At(0).Len()), nil
	}
}

func arrayPosition(env *Env, a Args) (datum.Datum, error) {
	position, first := int64(a.Type(0).FirstIndex()), a.or(2, datum.NewInt(0))
	if first.IsNull() && !a.At(0).IsNull() {
		return datum.Null, pgerr.New(pgerr.NullValueNotAllowed, "initial position must not be null")
	}
	for element := range a.At(0).Elements() {
		if position >= first.Int() && env.compare(element, a.At(1)) == 0 {
			return datum.NewInt(position), nil
		}
		position++
	}
	return datum.Null, nil
}

func arrayFill(env *Env, a Args) (datum.Datum, error) {
	count := elementAt(a.At(1), 1)
	switch {
	case a.At(1).Len() > 1 || a.Type(0).Array:
		return datum.Null, datum.ErrManyDimensions
	case a.At(1).IsNull() || a.At(1).Len() == 1 && count.IsNull():
		return datum.Null, pgerr.New(pgerr.NullValueNotAllowed, "dimension values cannot be null")
	case count.Int() < 0:
		return datum.Null, errValueTooLong
	}
	var array arrayBuilder
	for range count.Int() {
		if err := array.add(env, a.At(0)); err != nil {
			return datum.Null, err
		}
	}
	return array.result(), nil
}

// arrayToString leaves out NULLs, unless a third argument gives their text.
func arrayToString(env *Env, a Args) (datum.Datum, error) {
	if a.At(0).IsNull() || a.At(1).IsNull() {
		return datum.Null, nil
	}
	j := joiner{separator: a.At(1).Text()}
	for element := range a.At(0).Elements() {
		t := a.Type(0).Elem()
		if element.IsNull() {
			t, element = datum.Text.Type(), a.or(2, datum.Null)
		}
		if err := j.add(env, t, element); err != nil {
			return datum.Null, err
		}
	}
	return j.result(), nil
}

func enumEnd(end int) evalFunc {
	return func(_ *Env, a Args) (datum.Datum, error) {
		values := a.Type(0).Enum.Values
		if len(values) == 0 {
			return datum.Null, pgerr.New(pgerr.NotInPrerequisiteState, "enum %s contains no values", a.Type(0))
		}
		return datum.TakeBytes(values[end*(len(values)-1)].Stored), nil
	}
}

// enumRange takes NULL for no bound.
func enumRange(env *Env, t datum.Type, first, last datum.Datum) (datum.Datum, error) {
	var array arrayBuilder
	for _, value := range t.Enum.Values {
		if d := datum.TakeBytes(value.Stored); (first.IsNull() || env.compare(first, d) <= 0) && env.compare(d, last) <= 0 {
			if err := array.add(env, d); err != nil {
				return datum.Null, err
			}
		}
	}
	return array.result(), nil
}
