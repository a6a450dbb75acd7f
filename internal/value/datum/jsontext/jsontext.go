// Package jsontext works on JSON in its text form, which is how both json and jsonb are stored.
// A json value is the text that the client gave. A jsonb value is that text after Normalize, which is
// also what PostgreSQL prints. So reading a whole document costs nothing, one set of accessors serves
// both types, and a part of a value is a substring of it.
//
// Except for Check, the functions here expect text that has passed Check.
package jsontext

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum/decimal"
)

// MaxDepth bounds the nesting of a value, and so the stack and the time of any pass over it.
const MaxDepth = 256

// Space is the white space that JSON allows between tokens.
const Space = " \t\r\n"

var (
	errTooDeep  = pgerr.New(pgerr.StatementTooComplex, "a JSON value can be nested at most %d deep", MaxDepth)
	errTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "a JSON value is too large once its numbers are written out")
	errSyntax   = pgerr.New(pgerr.InvalidTextRepresentation, "invalid input syntax for type json")
)

// A Kind is one of JSON's kinds of value. They are in the order in which jsonb sorts them.
type Kind uint8

// The kinds. Index keys hold these numbers.
const (
	Null Kind = iota
	String
	Number
	Bool
	Array
	Object
)

func (k Kind) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[k]
}

// IsScalar reports whether values of the kind have no members.
func (k Kind) IsScalar() bool { return k < Array }

// KindOf returns the kind of a value, or of the value that a token begins.
func KindOf(value string) Kind {
	switch value[0] {
	case ' ', '\t', '\r', '\n':
		return KindOf(strings.TrimLeft(value, Space))
	case 'n':
		return Null
	case '"':
		return String
	case 't', 'f':
		return Bool
	case '[':
		return Array
	case '{':
		return Object
	}
	return Number
}

// ShortestNumber takes the trailing zeros off the fraction of a normalized number, so that equal ones have the same text.
func ShortestNumber(number string) string {
	if !strings.Contains(number, ".") {
		return number
	}
	return strings.TrimSuffix(strings.TrimRight(number, "0"), ".")
}

// Check returns an error unless text is one JSON value of a permitted depth.
func Check(text string) error {
	if _, _, depth := cutValue(text); depth > MaxDepth {
		return errTooDeep
	}
	if !json.Valid(unsafe.Slice(unsafe.StringData(text), len(text))) {
		return errSyntax
	}
	return nil
}

// Token splits off the next bracket, key or scalar, and passes over commas and colons. At the end it returns "".
func Token(text string) (token, rest string) {
	start := 0
	for start < len(text) && isSeparator(text[start]) {
		start++
	}
	if start == len(text) {
		return "", ""
	}
	end := start + 1
	switch text[start] {
	case '[', ']', '{', '}':
	case '"':
		for ; end < len(text) && text[end] != '"'; end++ {
			if text[end] == '\\' {
				end++
			}
		}
		end = min(end+1, len(text))
	default:
		for end < len(text) && !isSeparator(text[end]) && text[end] != ']' && text[end] != '}' {
			end++
		}
	}
	return text[start:end], text[end:]
}

func isSeparator(c byte) bool { return c <= ' ' || c == ',' || c == ':' }

// Closes reports whether a token ends an array or an object.
func Closes(token string) bool { return token == "]" || token == "}" }

// cutValue splits off the next value, and measures its depth. It accepts any text.
func cutValue(text string) (value, rest string, deepest int) {
	token, rest := Token(text)
	start := len(text) - len(rest) - len(token)
	for depth := 0; token != ""; token, rest = Token(rest) {
		if token == "[" || token == "{" {
			depth++
			deepest = max(deepest, depth)
		} else if Closes(token) {
			depth--
		}
		if depth <= 0 {
			break
		}
	}
	return text[start : len(text)-len(rest)], rest, deepest
}

// Members yields the members of an object, with their keys still quoted, or the elements of an
// array, with empty keys. A scalar has none.
func Members(value string) iter.Seq2[string, string] {
	return func(yield func(key, member string) bool) {
		opening, rest := Token(value)
		for opening == "[" || opening == "{" {
			var key, member string
			if opening == "{" {
				key, rest = Token(rest)
			}
			member, rest, _ = cutValue(rest)
			if member == "" || Closes(member) || !yield(key, member) {
				return
			}
		}
	}
}

// Len counts the members of a value.
func Len(value string) (count int) {
	for range Members(value) {
		count++
	}
	return count
}

// Unquote returns the text that a string token stands for. It refuses what SQL's text cannot hold.
func Unquote(token string) (string, error) {
	rest := token[1 : len(token)-1]
	if !strings.Contains(rest, `\`) {
		return rest, nil
	}
	var text strings.Builder
	for text.Grow(len(rest)); ; {
		plain, escape, more := strings.Cut(rest, `\`)
		text.WriteString(plain)
		if !more {
			return text.String(), nil
		}
		r, length, err := unescape(escape)
		if err != nil {
			return "", err
		}
		text.WriteRune(r)
		rest = escape[length:]
	}
}

// The characters that have a short escape, and the letters of those escapes.
const escaped, escapeLetters = "\"\\\b\f\n\r\t", `"\bfnrt`

// unescape reads what follows a backslash.
func unescape(text string) (r rune, length int, err error) {
	if text[0] != 'u' {
		if i := strings.IndexByte(escapeLetters, text[0]); i >= 0 {
			return rune(escaped[i]), 1, nil
		}
		return rune(text[0]), 1, nil
	}
	unit := func(digits string) rune {
		n, _ := strconv.ParseUint(digits[:4], 16, 16)
		return rune(n)
	}
	r = unit(text[1:])
	switch {
	case r == 0:
		return 0, 0, pgerr.New(pgerr.UntranslatableCharacter, "unsupported Unicode escape sequence").WithDetail(`\u0000 cannot be converted to text.`)
	case !utf16.IsSurrogate(r):
		return r, len("uXXXX"), nil
	case strings.HasPrefix(text[5:], `\u`):
		r = utf16.DecodeRune(r, unit(text[7:]))
		if r != utf8.RuneError {
			return r, len(`uXXXX\uXXXX`), nil
		}
	}
	return 0, 0, errSyntax.WithDetail("Unicode surrogates must come in pairs.")
}

// QuotedLen returns the length of what AppendQuoted appends, or a little more.
func QuotedLen(text string) int {
	length := len(text) + len(`""`)
	for i := range len(text) {
		if c := text[i]; c < ' ' {
			length += len("u0000")
		} else if c == '"' || c == '\\' {
			length++
		}
	}
	return length
}

// AppendQuoted appends text as a JSON string, with the escapes that PostgreSQL uses.
func AppendQuoted(dst []byte, text string) []byte {
	dst = append(dst, '"')
	for i := range len(text) {
		c := text[i]
		if c >= ' ' && c != '"' && c != '\\' {
			dst = append(dst, c)
		} else if short := strings.IndexByte(escaped, c); short >= 0 {
			dst = append(dst, '\\', escapeLetters[short])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', '0'+c>>4, "0123456789abcdef"[c&15])
		}
	}
	return append(dst, '"')
}

// Normalize returns a value as jsonb holds it: with fixed spacing and escapes, numbers without
// exponents, and an object's members in order, each key once. The result has at most limit bytes.
func Normalize(text string, limit int) ([]byte, error) {
	n := normalizer{out: make([]byte, 0, len(text)+len(text)/4), limit: limit}
	token, rest := Token(text)
	n.rest = rest
	err := n.value(token, 1)
	return n.out, err
}

type normalizer struct {
	rest    string
	out     []byte
	limit   int
	members []member // of the objects that are open
	scratch []byte
}

// A member is the place in the output of a key and its value.
type member struct {
	key        string
	start, end int32
}

func (n *normalizer) next() (token string) {
	token, n.rest = Token(n.rest)
	return token
}

func (n *normalizer) value(token string, depth int) error {
	switch kind := KindOf(token); {
	case len(n.out) > n.limit:
		return errTooLarge
	case kind == String:
		text, err := Unquote(token)
		n.out = AppendQuoted(n.out, text)
		return err
	case kind == Number && (strings.ContainsAny(token, "eE") || strings.HasPrefix(token, "-0") || len(token) > 1000):
		number, err := decimal.Parse(token)
		n.out = number.Append(n.out)
		return err
	case kind.IsScalar():
		n.out = append(n.out, token...)
		return nil
	case depth > MaxDepth:
		return errTooDeep
	case kind == Array:
		return n.array(depth)
	}
	return n.object(depth)
}

func (n *normalizer) array(depth int) error {
	n.out = append(n.out, '[')
	for token, separator := n.next(), ""; !Closes(token); token, separator = n.next(), ", " {
		n.out = append(n.out, separator...)
		if err := n.value(token, depth+1); err != nil {
			return err
		}
	}
	n.out = append(n.out, ']')
	return nil
}

func (n *normalizer) object(depth int) error {
	n.out = append(n.out, '{')
	first, ordered := len(n.members), true
	for token, separator := n.next(), ""; !Closes(token); token, separator = n.next(), ", " {
		key, err := Unquote(token)
		if err != nil {
			return err
		}
		n.out = append(n.out, separator...)
		start := len(n.out)
		n.out = append(AppendQuoted(n.out, key), ": "...)
		if err := n.value(n.next(), depth+1); err != nil {
			return err
		}
		m := member{key, int32(start), int32(len(n.out))}
		ordered = ordered && (separator == "" || compareMembers(n.members[len(n.members)-1], m) < 0)
		n.members = append(n.members, m)
	}
	if !ordered {
		n.reorder(n.members[first:])
	}
	n.out, n.members = append(n.out, '}'), n.members[:first]
	return nil
}

// compareMembers puts shorter keys first, as PostgreSQL does.
func compareMembers(a, b member) int {
	return cmp.Or(cmp.Compare(len(a.key), len(b.key)), strings.Compare(a.key, b.key))
}

// reorder rewrites the members at the end of the output. Of those with one key, it keeps the last.
func (n *normalizer) reorder(members []member) {
	base := members[0].start
	n.scratch, n.out = append(n.scratch[:0], n.out[base:]...), n.out[:base]
	slices.SortFunc(members, func(a, b member) int { return cmp.Or(compareMembers(a, b), cmp.Compare(b.start, a.start)) })
	separator := ""
	for _, m := range slices.CompactFunc(members, func(a, b member) bool { return a.key == b.key }) {
		n.out, separator = append(append(n.out, separator...), n.scratch[m.start-base:m.end-base]...), ", "
	}
}
