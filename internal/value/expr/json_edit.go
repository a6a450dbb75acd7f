package expr

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/jsontext"
)

// These functions return a changed jsonb. They may write a key twice, since normalizing keeps the last.
var jsonbEditFunctions = []builtin{
	{"|| jsonb_concat(jsonb, jsonb) jsonb copies=0", writing(concatenateJSON)},
	{"- jsonb_delete(jsonb, text) jsonb copies=0", writing(deleteKeys)},
	{"-(jsonb, text[]) jsonb copies=0", writing(deleteKeys)},
	{"- jsonb_delete(jsonb, int4) jsonb copies=0", writing(func(w *jsonWriter, a *Args) {
		w.err = expectKind(a.At(0).Text(), jsontext.Array, "delete by index from")
		if w.err == nil {
			pathEdit{w: w}.array(a.At(0).Text(), int(a.At(1).Int()), 0)
		}
	})},
	{"#- jsonb_delete_path(jsonb, text[]) jsonb copies=0", writing(func(w *jsonWriter, a *Args) { pathEdit{w: w}.run(a) })},
	{"jsonb_set(jsonb, text[], jsonb, ?bool) jsonb copies=0", writing(func(w *jsonWriter, a *Args) {
		pathEdit{w: w, value: a.At(2).Text(), creates: a.or(3, datum.NewBool(true)).Bool()}.run(a)
	})},
	{"jsonb_insert(jsonb, text[], jsonb, ?bool) jsonb copies=0", writing(func(w *jsonWriter, a *Args) {
		pathEdit{w: w, value: a.At(2).Text(), creates: true, inserts: true, after: a.or(3, datum.Null).Bool()}.run(a)
	})},
}

// concatenateJSON merges two objects. Anything else that is not an array counts as an array of one.
func concatenateJSON(w *jsonWriter, a *Args) {
	sides, kind := []string{a.At(0).Text(), a.At(1).Text()}, jsontext.Array
	opening, closing := "[", "]"
	if jsontext.KindOf(sides[0]) == jsontext.Object && jsontext.KindOf(sides[1]) == jsontext.Object {
		kind, opening, closing = jsontext.Object, "{", "}"
	}
	w.raw(opening)
	for _, side := range sides {
		if jsontext.KindOf(side) == kind {
			side = side[1 : len(side)-1]
		}
		if side != "" {
			w.member("", side)
		}
	}
	w.raw(closing)
}

// deleteKeys removes an object's members by key, or an array's strings.
func deleteKeys(w *jsonWriter, a *Args) {
	value, names := a.At(0).Text(), a.At(1).Elements()
	if !a.Type(1).Array {
		names = slices.Values([]datum.Datum{a.At(1)})
	}
	if jsontext.KindOf(value).IsScalar() {
		w.fail(pgerr.InvalidParameterValue, "cannot delete from scalar")
	}
	isNamed := func(token string) bool {
		if jsontext.KindOf(token) != jsontext.String {
			return false
		}
		text, _ := jsontext.Unquote(token) // a jsonb has no bad escapes
		for name := range names {
			if w.env.compare(name, datum.NewText(text)) == 0 {
				return true
			}
		}
		return false
	}
	opening, closing := bracketsOf(value)
	w.raw(opening)
	for key, member := range jsontext.Members(value) {
		if key != "" && !isNamed(key) || key == "" && !isNamed(member) {
			w.member(key, member)
		}
	}
	w.raw(closing)
}

// A pathEdit copies a value, and changes the member at the end of a path.
type pathEdit struct {
	w     *jsonWriter
	path  []datum.Datum
	value string // that it puts there, or "" to delete the member
	// creates says that a missing last step is added. inserts says that the member
	// of an array stays, before the new value or after it.
	creates, inserts, after bool
}

func (e pathEdit) run(a *Args) {
	if jsontext.KindOf(a.At(0).Text()).IsScalar() {
		e.w.fail(pgerr.InvalidParameterValue, "cannot change a path in a scalar")
	}
	for step := range a.At(1).Elements() {
		e.path = append(e.path, step)
		if len(e.path) > jsontext.MaxDepth+1 { // no value is deep enough for more to matter
			break
		}
	}
	e.copy(a.At(0).Text(), 0)
}

func (e pathEdit) copy(value string, level int) {
	e.w.env.step(len(value))
	switch kind := jsontext.KindOf(value); {
	case level < len(e.path) && e.path[level].IsNull():
		e.w.fail(pgerr.NullValueNotAllowed, "path element at position %d is null", level+1)
	case level == len(e.path) || kind.IsScalar() || level == 0 && !e.creates && len(value) == len("[]"):
		e.w.raw(value)
	case kind == jsontext.Object:
		e.object(value, level)
	default:
		index, ok := pathIndex(e.path[level].Text())
		if !ok {
			e.w.fail(pgerr.InvalidTextRepresentation, `path element at position %d is not an integer: "%s"`, level+1, e.path[level].Text())
		}
		e.array(value, index, level)
	}
}

func (e pathEdit) isLast(level int) bool { return level >= len(e.path)-1 }

func (e pathEdit) object(object string, level int) {
	w, name, found := e.w, e.path[level].Text(), false
	w.raw("{")
	for key, member := range jsontext.Members(object) {
		if text, _ := jsontext.Unquote(key); text != name {
			w.member(key, member)
			continue
		}
		found = true
		if e.inserts && e.isLast(level) {
			w.fail(pgerr.InvalidParameterValue, "cannot replace existing key")
		}
		e.change(key, member, level)
	}
	if !found && e.creates && e.isLast(level) {
		w.separate(",")
		w.quoted(name)
		w.raw(":", e.value)
	}
	w.raw("}")
}

func (e pathEdit) array(array string, index, level int) {
	w, length, adds := e.w, jsontext.Len(array), e.creates && e.isLast(level)
	if index < 0 {
		index += length
	}
	w.raw("[")
	if adds && index < 0 {
		w.member("", e.value)
	}
	position := 0
	for _, member := range jsontext.Members(array) {
		if position == index {
			e.change("", member, level)
		} else {
			w.member("", member)
		}
		position++
	}
	if adds && index >= length {
		w.member("", e.value)
	}
	w.raw("]")
}

// change writes what becomes of the member that a step of the path has found.
func (e pathEdit) change(key, member string, level int) {
	switch {
	case !e.isLast(level):
		e.w.member(key, "")
		e.copy(member, level+1)
	case e.inserts && e.after:
		e.w.member("", member)
		e.w.member("", e.value)
	case e.inserts:
		e.w.member("", e.value)
		e.w.member("", member)
	case e.value != "":
		e.w.member(key, e.value)
	}
}
