package datum

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"

	"ledgerline/internal/value/datum/decimal"
	"ledgerline/internal/value/datum/jsontext"
)

// jsonbVersion is the byte before the text in jsonb's binary format.
const jsonbVersion = 1

// NewJSONB returns a jsonb, given text that is normalized, such as a part of another jsonb.
func NewJSONB(normalized string) Datum { return Datum{form: formJSONB, s: normalized} }

// NormalizeJSON returns a jsonb, given text that is valid JSON.
func NormalizeJSON(text string) (Datum, error) {
	normalized, err := jsontext.Normalize(text, MaxDecodedBytes(len(text)))
	return NewJSONB(asString(normalized)), err
}

func parseJSON(k Kind, text string) (Datum, error) {
	if err := jsontext.Check(text); err != nil {
		return Null, err
	}
	if k == JSON {
		return NewText(strings.Clone(text)), nil
	}
	return NormalizeJSON(text)
}

// The rank of a jsonb is a string of bytes that compares as the value does, and its key is the key of
// that string. Each value in it is a byte for its kind, and then the key of a scalar, or the count of its
// members in four bytes and those members. An object's member is two values.
const (
	rankEmptyArray = 2 // only for the whole value: PostgreSQL sorts that below every scalar
	rankFirstKind  = 3
)

func compareJSONB(a, b string) int {
	if a == b {
		return 0
	}
	return bytes.Compare(jsonbRank(a), jsonbRank(b))
}

func jsonbRank(text string) []byte {
	if text == "[]" {
		return []byte{rankEmptyArray}
	}
	rank := make([]byte, 0, len(text)+8)
	var counts []int // where the count of each open array and object is
	for token, rest := jsontext.Token(text); token != ""; token, rest = jsontext.Token(rest) {
		if jsontext.Closes(token) {
			counts = counts[:len(counts)-1]
			continue
		}
		if len(counts) > 0 {
			count := rank[counts[len(counts)-1]:]
			binary.BigEndian.PutUint32(count, binary.BigEndian.Uint32(count)+1)
		}
		kind := jsontext.KindOf(token)
		rank = append(rank, rankFirstKind+byte(kind))
		switch kind {
		case jsontext.String:
			plain, _ := jsontext.Unquote(token) // normalized text has no bad escape, and no bad number
			rank = appendStringKey(rank, plain)
		case jsontext.Number:
			number, _ := decimal.Parse(token)
			rank = appendNumericKey(rank, number)
		case jsontext.Bool:
			rank = appendIntKey(rank, NewBool(token == "true").n)
		case jsontext.Array, jsontext.Object:
			counts, rank = append(counts, len(rank)), append(rank, 0, 0, 0, 0)
		}
	}
	return rank
}

// jsonb decodes the rest of a key, whose string is a rank.
func (r *keyReader) jsonb() Datum {
	rank := keyReader{rest: asBytes(r.string())}
	text := rank.appendJSON(nil, 0)
	if rank.failed {
		r.fail()
	}
	return NewJSONB(asString(text))
}

func (r *keyReader) appendJSON(dst []byte, depth int) []byte {
	tag := r.byte()
	kind := jsontext.Kind(tag - rankFirstKind)
	switch {
	case tag == rankEmptyArray:
		return append(dst, "[]"...)
	case kind == jsontext.Null:
		return append(dst, "null"...)
	case kind == jsontext.String:
		return jsontext.AppendQuoted(dst, r.value(Text.Type()).s)
	case kind == jsontext.Number:
		return r.numeric(r.byte(), Numeric.Type()).Numeric().Append(dst)
	case kind == jsontext.Bool:
		return strconv.AppendBool(dst, r.int(r.byte()) != 0)
	case kind > jsontext.Object || depth > jsontext.MaxDepth:
		r.fail()
		return dst
	}
	brackets, separators := "[]", [2]string{", ", ", "}
	if kind == jsontext.Object {
		brackets, separators = "{}", [2]string{", ", ": "}
	}
	dst = append(dst, brackets[0])
	count := bigEndian([]byte{r.byte(), r.byte(), r.byte(), r.byte()})
	for i := uint64(0); i < count && !r.failed; i++ {
		if i > 0 {
			dst = append(dst, separators[i%2]...)
		}
		dst = r.appendJSON(dst, depth+1)
	}
	return append(dst, brackets[1])
}
