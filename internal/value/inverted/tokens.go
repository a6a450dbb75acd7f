package inverted

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/jsontext"
	"ledgerline/internal/value/trigram"
	"ledgerline/internal/value/unichar"
)

// A token is the key of a string, so it delimits itself as any field of a key does. That string
// is a byte for the index's column, and then a body, which depends on the class.
const (
	firstColumn = 'a'
	// A body of more than maxBodyBytes is cut there, and followed by a hash of all of it.
	maxBodyBytes = 128

	jsonKeyTag, jsonPathTag = 'k', 'p'
	// pathHashBytes makes a false match rare among billions of values.
	pathHashBytes = 5
)

// Tokens collects the tokens of a row. It keeps its memory from row to row.
type Tokens struct {
	list     [][]byte
	arena    []byte
	body     []byte
	trigrams []trigram.Trigram
	cut      bool // some token may stand for several bodies
}

// Reset forgets the tokens, and lets their memory be used again.
func (t *Tokens) Reset() { t.list, t.arena, t.cut = t.list[:0], t.arena[:0], false }

// Sorted returns each token once, in order.
func (t *Tokens) Sorted() [][]byte {
	slices.SortFunc(t.list, bytes.Compare)
	t.list = slices.CompactFunc(t.list, bytes.Equal)
	return t.list
}

// Memory bounds what Add allocates for a value.
func (c Class) Memory(value datum.Datum) int {
	const tokenBytes = 48 // besides its body
	text, tokens := value.Text(), 1
	switch {
	case c == Elements:
		tokens = value.Len()
	case c == JSONKeys || c == JSONPaths:
		tokens = 2 * (1 + strings.Count(text, ","))
	case c == Lexemes && !value.IsNull():
		tokens = value.TSVector().Len()
	case c == Trigrams && unichar.IsASCII(text):
		return 8*len(text) + tokenBytes*min(len(text), 37*37*37)
	case c == Trigrams:
		return (8 + tokenBytes/2) * len(text)
	}
	return 2*len(text) + tokenBytes*tokens
}

// Add adds the tokens of a value in one of an index's columns.
func (t *Tokens) Add(column int, class Class, value datum.Datum) {
	if value.IsNull() {
		return
	}
	t.begin(column)
	switch class {
	case Whole:
		t.addValue(value)
	case Elements:
		t.addElements(value)
		if value.Len() == 0 {
			t.addEmpty()
		}
	case JSONKeys, JSONPaths:
		t.addJSON(value.Text(), class == JSONKeys)
	case Trigrams:
		t.trigrams = trigram.Distinct(trigram.Append(slices.Grow(t.trigrams[:0], len(value.Text())+1), value.Text()))
		t.addTrigrams(t.trigrams)
	case Lexemes:
		for text := range value.TSVector().Lexemes() {
			t.add(append(t.body[:1], text...))
		}
	}
}

// begin sets the column of the tokens that follow.
func (t *Tokens) begin(column int) { t.body = append(t.body[:0], firstColumn+byte(column)) }

// add takes a body that has been appended to t.body[:1].
func (t *Tokens) add(body []byte) {
	if len(body) > maxBodyBytes {
		body, t.cut = binary.BigEndian.AppendUint64(body[:maxBodyBytes], xxhash.Sum64(body)), true
	}
	start := len(t.arena)
	t.body, t.arena = body, datum.AppendKey(t.arena, datum.TakeBytes(body), datum.Order{})
	t.list = append(t.list, t.arena[start:len(t.arena):len(t.arena)])
}

func (t *Tokens) addValue(value datum.Datum) {
	t.add(datum.AppendKey(t.body[:1], value, datum.Order{}))
}

// addEmpty adds the token of an empty array, which every other array contains.
func (t *Tokens) addEmpty() { t.add(t.body[:1]) }

func (t *Tokens) addElements(array datum.Datum) (hasNull bool) {
	for element := range array.Elements() {
		if element.IsNull() {
			hasNull = true
		} else {
			t.addValue(element)
		}
	}
	return hasNull
}

func (t *Tokens) addTrigrams(list []trigram.Trigram) {
	for _, found := range list {
		t.add(found.Append(t.body[:1]))
	}
}

// addJSONKey takes a string in JSON's quotes.
func (t *Tokens) addJSONKey(quoted string) {
	t.add(append(append(t.body[:1], jsonKeyTag), quoted[1:len(quoted)-1]...))
}

// addJSON adds a token for each scalar and, with topKeys, for each string that ? would find. Arrays are no part of a path.
func (t *Tokens) addJSON(text string, topKeys bool) {
	type container struct {
		path     uint64
		isObject bool
	}
	extend := func(path uint64, token string) uint64 { return bits.RotateLeft64(path, 23) + xxhash.Sum64String(token) }
	open := make([]container, 1, 16) // the first stands for what is around the whole value
	for token, rest := jsontext.Token(text); token != ""; token, rest = jsontext.Token(rest) {
		within := open[len(open)-1]
		if jsontext.Closes(token) {
			open = open[:len(open)-1]
			continue
		}
		if topKeys && len(open) <= 2 && jsontext.KindOf(token) == jsontext.String {
			t.addJSONKey(token)
		}
		path := within.path
		if within.isObject {
			path = extend(path, token)
			token, rest = jsontext.Token(rest)
		}
		kind := jsontext.KindOf(token)
		if !kind.IsScalar() {
			open = append(open, container{path, kind == jsontext.Object})
			continue
		}
		if kind == jsontext.Number {
			token = jsontext.ShortestNumber(token)
		}
		t.add(binary.BigEndian.AppendUint64(append(t.body[:1], jsonPathTag), extend(path, token))[:2+pathHashBytes])
	}
}
