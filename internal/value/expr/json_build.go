package expr

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/jsontext"
)

// RowToJSON names the function that the binder calls for a whole row, with each column's name and value.
const RowToJSON = "ledgerline.json_row"

var jsonBuildFunctions = slices.Concat(jsonBuilders(datum.JSON), jsonBuilders(datum.JSONB), []builtin{
	{"array_to_json(anyarray) json stable copies=0", writing(writeArgument)},
	{RowToJSON + "(any...) json stable nulls copies=0", writing(objectOfArguments(":", ","))},
	{"jsonb_pretty(jsonb) text copies=0", writing(func(w *jsonWriter, a *Args) { w.pretty(a.At(0).Text(), "\n") })},
})

func jsonBuilders(k datum.Kind) []builtin {
	return forKinds([]builtin{
		{"to_%s(any) %[1]s stable copies=0", writing(writeArgument)},
		{"%s_build_array() %[1]s stable", writing(arrayOfArguments)},
		{"%s_build_array(any...) %[1]s stable nulls copies=0", writing(arrayOfArguments)},
		{"%s_build_object() %[1]s stable", writing(objectOfArguments(" : ", ", "))},
		{"%s_build_object(any...) %[1]s stable nulls copies=0", writing(objectOfArguments(" : ", ", "))},
		{"%s_object(text[], ?text[]) %[1]s copies=0", writing(objectOfArrays)},
		{"%s_strip_nulls(%[1]s) %[1]s copies=0", writing(func(w *jsonWriter, a *Args) { w.withoutNulls(a.At(0).Text()) })},
	}, k)
}

// A jsonWriter builds JSON text in reserved memory. After its first error it writes nothing.
type jsonWriter struct {
	env  *Env
	text []byte
	err  error
}

// writing returns a function whose result is what write writes, normalized if that is to be a jsonb.
func writing(write func(*jsonWriter, *Args)) evalFunc {
	return func(env *Env, a Args) (datum.Datum, error) {
		w := jsonWriter{env: env}
		write(&w, &a)
		if w.err != nil {
			return datum.Null, w.err
		}
		if a.call.Type.Is(datum.JSONB) {
			env.reserve(normalizeCopies * len(w.text))
		}
		return jsonOfType(a.call.Type, w.text)
	}
}

func jsonOfType(t datum.Type, text []byte) (datum.Datum, error) {
	d := datum.TakeBytes(text)
	switch t.Kind {
	case datum.JSONB:
		return datum.NormalizeJSON(d.Text())
	case datum.JSON:
		return d, jsontext.Check(d.Text()) // for its depth
	}
	return d, nil
}

func (w *jsonWriter) fail(code pgerr.Code, format string, args ...any) {
	if w.err == nil {
		w.err = pgerr.New(code, format, args...)
	}
}

// room makes room for so many bytes, and reports whether it could.
func (w *jsonWriter) room(bytes int) bool {
	if w.err == nil {
		w.env.step(nodeWork + bytes)
		w.text, w.err = w.env.grow(w.text, bytes)
	}
	return w.err == nil
}

func (w *jsonWriter) raw(parts ...string) {
	for _, part := range parts {
		if w.room(len(part)) {
			w.text = append(w.text, part...)
		}
	}
}

func (w *jsonWriter) quoted(text string) {
	if w.room(jsontext.QuotedLen(text)) {
		w.text = jsontext.AppendQuoted(w.text, text)
	}
}

// separate writes a separator, unless the next member is the first.
func (w *jsonWriter) separate(separator string) {
	if w.err == nil && !bytes.HasSuffix(w.text, []byte("[")) && !bytes.HasSuffix(w.text, []byte("{")) {
		w.raw(separator)
	}
}

// member writes one that jsontext.Members has given.
func (w *jsonWriter) member(key, value string) {
	w.separate(",")
	if key != "" {
		w.raw(key, ":")
	}
	w.raw(value)
}

// value writes an SQL value as to_json does.
func (w *jsonWriter) value(t datum.Type, d datum.Datum) {
	switch {
	case w.err != nil:
	case d.IsNull():
		w.raw("null")
	case t.Array:
		w.raw("[")
		for element := range d.Elements() {
			w.separate(",")
			w.value(t.Elem(), element)
		}
		w.raw("]")
	case t.Kind == datum.JSON || t.Kind == datum.JSONB:
		w.raw(d.Text())
	default:
		w.scalar(t, d, false)
	}
}

func (w *jsonWriter) key(t datum.Type, d datum.Datum, colon string) {
	switch {
	case d.IsNull():
		w.fail(pgerr.InvalidParameterValue, "the key of a JSON object must not be null")
	case t.Array || t.Kind == datum.JSON || t.Kind == datum.JSONB:
		w.fail(pgerr.InvalidParameterValue, "key value must be scalar, not array, composite, or json")
	default:
		w.scalar(t, d, true)
		w.raw(colon)
	}
}

func (w *jsonWriter) scalar(t datum.Type, d datum.Datum, asString bool) {
	text := d.Text()
	if !t.IsString() {
		bytes := 2 * datum.MaxTextBytes(t, d)
		w.env.reserve(bytes)
		defer w.env.Release(bytes)
		text = string(datum.AppendText(nil, t, d, w.env.Zone))
	}
	switch {
	case t.Kind == datum.Bool:
		text = strconv.FormatBool(d.Bool())
	case t.Kind == datum.Timestamp || t.Kind == datum.TimestampTZ:
		text, asString = isoTimestamp(text), true
	case numberRank[t.Kind] == 0 || strings.ContainsAny(text, "NI"): // JSON has no NaN and no Infinity
		asString = true
	}
	if asString {
		w.quoted(text)
	} else {
		w.raw(text)
	}
}

// isoTimestamp puts a T between the date and the time, and gives the offset its minutes.
func isoTimestamp(text string) string {
	text, isBC := strings.CutSuffix(strings.Replace(text, " ", "T", 1), " BC")
	if sign := text[len(text)-len("+00")]; sign == '+' || sign == '-' {
		text += ":00"
	}
	if isBC {
		text += " BC"
	}
	return text
}

func writeArgument(w *jsonWriter, a *Args) { w.value(a.Type(0), a.At(0)) }

func arrayOfArguments(w *jsonWriter, a *Args) {
	w.raw("[")
	for i := range a.Len() {
		w.separate(", ")
		w.value(a.Type(i), a.At(i))
	}
	w.raw("]")
}

func objectOfArguments(colon, comma string) func(*jsonWriter, *Args) {
	return func(w *jsonWriter, a *Args) {
		if a.Len()%2 != 0 {
			w.fail(pgerr.InvalidParameterValue, "argument list must have even number of elements")
			return
		}
		w.raw("{")
		for i := 0; i < a.Len(); i += 2 {
			w.separate(comma)
			w.key(a.Type(i), a.At(i), colon)
			w.value(a.Type(i+1), a.At(i+1))
		}
		w.raw("}")
	}
}

// objectOfArrays takes an array of keys and one of values, or one array in which they alternate.
func objectOfArrays(w *jsonWriter, a *Args) {
	w.env.reserve((a.At(0).Len() + a.or(1, datum.Null).Len()) * datum.Null.Size())
	texts := slices.AppendSeq(make([]datum.Datum, 0, a.At(0).Len()+a.or(1, datum.Null).Len()), a.At(0).Elements())
	texts = slices.AppendSeq(texts, a.or(1, datum.Null).Elements())
	if len(texts)%2 != 0 || a.Len() == 2 && a.At(0).Len() != a.At(1).Len() {
		w.fail(pgerr.ArraySubscriptError, "there must be as many values as keys")
	}
	w.raw("{")
	for i := range len(texts) / 2 {
		key, value := texts[2*i], texts[2*i+1]
		if a.Len() == 2 {
			key, value = texts[i], texts[len(texts)/2+i]
		}
		if key.IsNull() {
			w.fail(pgerr.NullValueNotAllowed, "null value not allowed for object key")
		}
		w.separate(", ")
		w.key(datum.Text.Type(), key, " : ")
		w.value(datum.Text.Type(), value)
	}
	w.raw("}")
}

// bracketsOf returns the two brackets of an array or an object.
func bracketsOf(value string) (opening, closing string) {
	if jsontext.KindOf(value) == jsontext.Array {
		return "[", "]"
	}
	return "{", "}"
}

func (w *jsonWriter) withoutNulls(value string) {
	if jsontext.KindOf(value).IsScalar() {
		w.raw(strings.Trim(value, jsontext.Space))
		return
	}
	opening, closing := bracketsOf(value)
	w.raw(opening)
	for key, member := range jsontext.Members(value) {
		w.env.step(len(member))
		if key == "" || member != "null" {
			w.member(key, "")
			w.withoutNulls(member)
		}
	}
	w.raw(closing)
}

// pretty is given the line break and the indentation of the value's own level.
func (w *jsonWriter) pretty(value, newLine string) {
	if jsontext.KindOf(value).IsScalar() {
		w.raw(value)
		return
	}
	opening, closing := bracketsOf(value)
	inner := newLine + "    "
	w.raw(opening)
	for key, member := range jsontext.Members(value) {
		w.env.step(len(member))
		w.separate(",")
		w.raw(inner)
		if key != "" {
			w.raw(key, ": ")
		}
		w.pretty(member, inner)
	}
	w.raw(newLine, closing)
}

// jsonMember returns the text that one input adds to a JSON aggregate.
func (a *Aggregate) jsonMember(env *Env, args [2]datum.Datum) (datum.Datum, error) {
	w, last := jsonWriter{env: env}, len(a.Args)-1
	if last > 0 {
		w.key(a.Args[0].Type, args[0], " : ")
	}
	w.value(a.Args[last].Type, args[last])
	return datum.TakeBytes(w.text), w.err
}

func (a *Aggregate) joinJSON(members []input) (datum.Datum, error) {
	opening, separator, closing := "[", ", ", "]"
	if len(a.Args) > 1 {
		opening, closing = "{ ", " }"
	} else if arg := a.Args[0]; arg.Type.Array || arg.Op == Call && arg.Func.Name == RowToJSON {
		separator = ", \n "
	}
	text := []byte(opening)
	for i, member := range members {
		if i > 0 && member.args[0].Text() == "null" {
			text = append(text, ", "...)
		} else if i > 0 {
			text = append(text, separator...)
		}
		text = append(text, member.args[0].Text()...)
		if len(text) > maxValueBytes {
			return datum.Null, errValueTooLong
		}
	}
	return jsonOfType(a.Type, append(text, closing...))
}
