package expr

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/decimal"
	"ledgerline/internal/value/datum/jsontext"
)

// This file has the functions that read JSON. They work on its text, and "" stands for a value that is absent.

// normalizeCopies is what normalizing allocates, as a multiple of the text.
const normalizeCopies = 8

var jsonFunctions = slices.Concat(jsonAccessors(datum.JSON), jsonAccessors(datum.JSONB), []builtin{
	{"@> jsonb_contains(jsonb, jsonb) bool", jsonbContains},
	{"<@ jsonb_contained(jsonb, jsonb) bool", swapped(jsonbContains)},
	{"? jsonb_exists(jsonb, text) bool", metered2(hasKey)},
	{"?| jsonb_exists_any(jsonb, text[]) bool", hasKeys(true)},
	{"?& jsonb_exists_all(jsonb, text[]) bool", hasKeys(false)},
})

func jsonAccessors(k datum.Kind) []builtin {
	return forKinds([]builtin{
		{"->(%s, text) %[1]s copies=1", accessor(fieldOf, partOf)},
		{"->>(%s, text) text copies=1", accessor(fieldOf, textOf)},
		{"->(%s, int4) %[1]s copies=0", accessor(elementOf, partOf)},
		{"->>(%s, int4) text copies=1", accessor(elementOf, textOf)},
		{"#>(%s, text[]) %[1]s copies=1", accessor(followPath, partOf)},
		{"#>>(%s, text[]) text copies=1", accessor(followPath, textOf)},
		{"%s_extract_path(%[1]s, text...) %[1]s copies=1", accessor(followPath, partOf)},
		{"%s_extract_path_text(%[1]s, text...) text copies=1", accessor(followPath, textOf)},
		{"%s_typeof(%[1]s) text copies=0", total1(func(value string) string { return jsontext.KindOf(value).String() })},
		{"%s_array_length(%[1]s) int4", partial1(func(value string) (int64, error) {
			return int64(jsontext.Len(value)), expectKind(value, jsontext.Array, "get array length of")
		})},
	}, k)
}

func expectKind(value string, kind jsontext.Kind, action string) error {
	if found := jsontext.KindOf(value); found != kind {
		return pgerr.New(pgerr.InvalidParameterValue, "cannot %s a JSON %s", action, found)
	}
	return nil
}

// A presenter turns a part of a value of the given type into a result.
type presenter = func(whole datum.Type, part string) (datum.Datum, error)

func accessor(find func(*Env, *Args) (string, error), present presenter) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		part, err := find(env, &a)
		if part == "" || err != nil {
			return datum.Null, err
		}
		return present(a.Type(0), part)
	}
}

func partOf(whole datum.Type, part string) (datum.Datum, error) {
	if whole.Is(datum.JSONB) {
		return datum.NewJSONB(part), nil
	}
	return datum.NewText(part), nil
}

// textOf takes the quotes off a string, and makes JSON's null SQL's.
func textOf(_ datum.Type, part string) (datum.Datum, error) {
	switch jsontext.KindOf(part) {
	case jsontext.Null:
		return datum.Null, nil
	case jsontext.String:
		return result(jsontext.Unquote(part))
	}
	return datum.NewText(part), nil
}

func fieldOf(env *Env, a *Args) (string, error) { return field(env, a.At(0).Text(), a.At(1).Text()) }

// field returns an object's member. A json may have a key twice, and then the last counts.
func field(env *Env, object, name string) (found string, err error) {
	if jsontext.KindOf(object) != jsontext.Object {
		return "", nil
	}
	for quoted, member := range jsontext.Members(object) {
		env.step(nodeWork + len(quoted) + len(member))
		key, err := jsontext.Unquote(quoted)
		if err != nil {
			return "", err
		}
		if key == name {
			found = member
		}
	}
	return found, nil
}

// elementOf follows PostgreSQL in taking a jsonb scalar for an array of one.
func elementOf(env *Env, a *Args) (string, error) {
	value, index := a.At(0).Text(), int(a.At(1).Int())
	if a.Type(0).Is(datum.JSONB) && jsontext.KindOf(value).IsScalar() && (index == 0 || index == -1) {
		return value, nil
	}
	return element(env, value, index), nil
}

// element counts from 0, or back from the end if index is negative.
func element(env *Env, array string, index int) string {
	if jsontext.KindOf(array) != jsontext.Array {
		return ""
	}
	env.step(2 * len(array))
	if index < 0 {
		index += jsontext.Len(array)
	}
	for _, member := range jsontext.Members(array) {
		if index == 0 {
			return member
		}
		index--
	}
	return ""
}

// followPath takes the path from an array, or from the remaining arguments.
func followPath(env *Env, a *Args) (string, error) {
	steps := a.At(1).Elements()
	if !a.Type(1).Array {
		steps = func(yield func(datum.Datum) bool) {
			for i := 1; i < a.Len() && yield(a.At(i)); {
				i++
			}
		}
	}
	var path []string
	for step := range steps {
		if step.IsNull() || len(path) > jsontext.MaxDepth {
			return "", nil
		}
		path = append(path, step.Text())
	}
	return descend(env, strings.Trim(a.At(0).Text(), jsontext.Space), path)
}

// descend returns the value at a path. Of the members of a json that have one key, the last counts that
// has the rest of the path.
func descend(env *Env, value string, path []string) (found string, err error) {
	if len(path) == 0 || value == "" {
		return value, nil
	}
	if index, ok := pathIndex(path[0]); ok && jsontext.KindOf(value) == jsontext.Array {
		return descend(env, element(env, value, index), path[1:])
	}
	if jsontext.KindOf(value) != jsontext.Object {
		return "", nil
	}
	for quoted, member := range jsontext.Members(value) {
		env.step(nodeWork + len(quoted) + len(member))
		key, err := jsontext.Unquote(quoted)
		if err != nil {
			return "", err
		}
		if key == path[0] {
			if member, err = descend(env, member, path[1:]); err != nil {
				return "", err
			}
			found = cmp.Or(member, found)
		}
	}
	return found, nil
}

func pathIndex(step string) (index int, ok bool) {
	n, err := strconv.ParseInt(strings.TrimLeft(step, jsontext.Space), 10, 32)
	return int(n), err == nil
}

// hasKey looks among an object's keys, an array's strings, or at a string itself.
func hasKey(env *Env, value, name string) (bool, error) {
	isName := func(token string) bool {
		if jsontext.KindOf(token) != jsontext.String {
			return false
		}
		text, _ := jsontext.Unquote(token) // a jsonb has no bad escapes
		return text == name
	}
	env.step(len(value))
	for key, member := range jsontext.Members(value) {
		if key != "" && isName(key) || key == "" && isName(member) {
			return true, nil
		}
	}
	return isName(value), nil
}

// hasKeys asks for any of the keys, or else for all of them.
func hasKeys(anyOne bool) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		for name := range a.At(1).Elements() {
			if name.IsNull() {
				continue
			}
			if found, _ := hasKey(env, a.At(0).Text(), name.Text()); found == anyOne {
				return datum.NewBool(anyOne), nil
			}
		}
		return datum.NewBool(!anyOne), nil
	}
}

func jsonbContains(env *Env, a Args) (datum.Datum, error) {
	outer, inner := a.At(0).Text(), a.At(1).Text()
	if jsontext.KindOf(outer) == jsontext.Array && jsontext.KindOf(inner).IsScalar() {
		return datum.NewBool(anyMemberContains(env, outer, "", inner)), nil
	}
	return datum.NewBool(containsJSON(env, outer, inner)), nil
}

func containsJSON(env *Env, outer, inner string) bool {
	switch kind := jsontext.KindOf(inner); {
	case kind != jsontext.KindOf(outer):
		return false
	case kind == jsontext.Number:
		return jsontext.ShortestNumber(outer) == jsontext.ShortestNumber(inner)
	case kind.IsScalar():
		return outer == inner
	}
	for key, member := range jsontext.Members(inner) {
		env.step(nodeWork + len(member))
		if !anyMemberContains(env, outer, key, member) {
			return false
		}
	}
	return true
}

func anyMemberContains(env *Env, outer, wantedKey, inner string) bool {
	for key, member := range jsontext.Members(outer) {
		env.step(nodeWork + len(key) + len(member))
		if key == wantedKey && containsJSON(env, member, inner) {
			return true
		}
	}
	return false
}

// fromJSONB casts to json, to boolean or to a number.
func fromJSONB(value string, to datum.Type) (datum.Datum, error) {
	switch kind := jsontext.KindOf(value); {
	case to.Is(datum.JSON):
		return datum.NewText(value), nil
	case to.Is(datum.Bool) && kind == jsontext.Bool:
		return datum.NewBool(value == "true"), nil
	case to.Is(datum.Bool) || kind != jsontext.Number:
		return datum.Null, pgerr.New(pgerr.InvalidParameterValue, "cannot cast jsonb %s to type %s", kind, to)
	}
	number, err := decimal.Parse(value)
	if err != nil {
		return datum.Null, err
	}
	return convert(datum.NewNumeric(number), datum.Numeric.Type(), to, nil)
}
