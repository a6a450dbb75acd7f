package expr

import (
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/jsontext"
)

// SetFunctions returns the overloads of a built-in function that returns rows, all of which it computes at
// once. Result is the type of its last column, and Eval returns an array of the rows' values, one row after another.
func SetFunctions(name string) []*Func { return setFunctions.byName[name] }

var setFunctions = index(slices.Concat(jsonSets(datum.JSON), jsonSets(datum.JSONB), []builtin{
	{"regexp_matches(text, text, ?text) text[] copies=0 regexp", regexpMatches},
	{"regexp_split_to_table(text, text, ?text) text copies=0 regexp", regexpSplit},
	{"string_to_table(text, text, ?text) text nulls copies=0", stringToArray},
}))

func jsonSets(k datum.Kind) []builtin {
	return forKinds([]builtin{
		{"%s_array_elements(%[1]s) %[1]s copies=0", listMembers(jsontext.Array, partOf)},
		{"%s_array_elements_text(%[1]s) text copies=1", listMembers(jsontext.Array, textOf)},
		{"%s_each(%[1]s) %[1]s copies=1", listMembers(jsontext.Object, partOf)},
		{"%s_each_text(%[1]s) text copies=1", listMembers(jsontext.Object, textOf)},
		{"%s_object_keys(%[1]s) text copies=1", listMembers(jsontext.Object, nil)},
	}, k)
}

// listMembers lists each member's key, if it has one, and its value, unless present is nil.
func listMembers(kind jsontext.Kind, present presenter) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		var values arrayBuilder
		err := expectKind(a.At(0).Text(), kind, "call "+a.call.Func.Name+" on")
		add := func(present presenter, part string) {
			if present != nil && part != "" && err == nil {
				var value datum.Datum
				if value, err = present(a.Type(0), part); err == nil {
					err = values.add(env, value)
				}
			}
		}
		for key, member := range jsontext.Members(a.At(0).Text()) {
			add(textOf, key)
			add(present, member)
		}
		return values.result(), err
	}
}

// RecordsOfJSON is json_to_record or, if many, json_to_recordset. It returns an array as SetFunctions do.
func RecordsOfJSON(env *Env, document string, many bool, names []string, types []datum.Type) (_ datum.Datum, err error) {
	defer catch(&err)
	var values arrayBuilder
	objects := func(yield func(string, string) bool) { yield("", document) }
	if many {
		if err := expectKind(document, jsontext.Array, "make records of"); err != nil {
			return datum.Null, err
		}
		objects = jsontext.Members(document)
	}
	for _, object := range objects {
		err = expectKind(object, jsontext.Object, "make a record of")
		for i := 0; i < len(names) && err == nil; i++ {
			var part string
			if part, err = field(env, object, names[i]); err == nil {
				err = values.addPart(env, part, types[i])
			}
		}
		if err != nil {
			break
		}
	}
	return values.result(), err
}

// addPart adds a part of a JSON value, as a value of the given type.
func (b *arrayBuilder) addPart(env *Env, part string, t datum.Type) (err error) {
	mark, value := env.held, datum.Null
	switch {
	case part == "" || jsontext.KindOf(part) == jsontext.Null:
	case t.Array && jsontext.KindOf(part) == jsontext.Array:
		var elements arrayBuilder
		isFirst := true
		for _, member := range jsontext.Members(part) {
			if isFirst && jsontext.KindOf(member) == jsontext.Array { // by which PostgreSQL counts the dimensions
				return datum.ErrManyDimensions
			}
			isFirst = false
			if err := elements.addPart(env, member, t.Elem()); err != nil {
				return err
			}
		}
		value = elements.result()
	default:
		env.reserve(len(part))
		value = datum.NewText(part)
		if !t.Is(datum.JSON) && !t.Is(datum.JSONB) {
			value, err = textOf(t, part)
		} else if t.Is(datum.JSON) && jsontext.KindOf(part) == jsontext.String { // PostgreSQL reads it, and quotes it again
			value, err = textOf(t, part)
			value = datum.TakeBytes(jsontext.AppendQuoted(nil, value.Text()))
		}
		if err == nil {
			value, err = new(Expr).cast(env, value, datum.Text.Type(), t)
		}
	}
	if err != nil {
		return err
	}
	defer env.Release(env.held - mark)
	return b.add(env, value)
}
