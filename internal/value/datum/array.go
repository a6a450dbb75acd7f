package datum

import (
	"bytes"
	"encoding/binary"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
)

// ErrManyDimensions refuses an array of arrays.
var ErrManyDimensions = pgerr.Unsupported("an array of more than one dimension")

// An arrayReader gathers the elements of an array that a client has sent.
type arrayReader struct {
	encoded      []byte
	count, limit int
}

// MaxDecodedBytes bounds the values that may be made from an input of some
// length. A few bytes can stand for a great many, as in 1e100000 or char(1000000).
func MaxDecodedBytes(inputBytes int) int {
	const largestRow = 8 << 20
	return largestRow + 5*inputBytes
}

// ErrDecodedTooLarge refuses input that passes MaxDecodedBytes.
var ErrDecodedTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "input is too large once it is decoded")

func (r *arrayReader) add(element Datum) error {
	r.encoded, r.count = appendValue(r.encoded, 0, &element), r.count+1
	if len(r.encoded) > r.limit {
		return ErrDecodedTooLarge
	}
	return nil
}

func parseArray(elem Type, text string, zone *time.Location, now time.Time) (Datum, error) {
	malformed := func() (Datum, error) {
		return Null, pgerr.New(pgerr.InvalidTextRepresentation, `malformed array literal: "%s"`, text)
	}
	rest, opened := strings.CutPrefix(strings.Trim(text, spaces), "{")
	if !opened && strings.HasPrefix(rest, "[") && strings.Contains(rest, "]={") {
		return Null, pgerr.Unsupported("an array literal with bounds")
	} else if !opened {
		return malformed()
	}
	rest = strings.TrimLeft(rest, spaces)
	if rest == "}" {
		return NewArray(nil), nil
	}
	if strings.HasPrefix(rest, "{") {
		if !closesAtEnd(rest) {
			return malformed()
		}
		return Null, ErrManyDimensions
	}
	elements := arrayReader{limit: MaxDecodedBytes(len(text))}
	for more := true; more; rest, more = strings.CutPrefix(rest, ",") {
		var word string
		var literal bool
		word, literal, rest = cutElement(strings.TrimLeft(rest, spaces))
		element, err := Null, error(nil)
		switch {
		case rest == "" || word == "" && !literal:
			return malformed()
		case literal || !strings.EqualFold(word, "NULL"):
			if element, err = ParseTextAt(elem, word, zone, now); err != nil {
				return Null, err
			}
		}
		if err := elements.add(element); err != nil {
			return Null, err
		}
	}
	if rest != "}" {
		return malformed()
	}
	return TakeArray(elements.encoded, elements.count), nil
}

// closesAtEnd reports whether the brace that has come before some text is closed by its last byte.
func closesAtEnd(text string) bool {
	depth, quoted := 1, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == '{' && !quoted:
			depth++
		case c == '}' && !quoted:
			depth--
			if depth == 0 {
				return i == len(text)-1
			}
		}
	}
	return false
}

// cutElement splits off an array's next element and undoes its quoting. An
// element that had any is literal: it is never the word NULL.
func cutElement(text string) (element string, literal bool, rest string) {
	rest, quoted := strings.CutPrefix(text, `"`)
	var word []byte
	escapedUpTo := 0
	for ; rest != ""; rest = rest[1:] {
		switch c := rest[0]; {
		case c == '\\' && len(rest) > 1:
			rest = rest[1:]
			escapedUpTo = len(word) + 1
		case quoted && c == '"':
			return string(word), true, strings.TrimLeft(rest[1:], spaces)
		case !quoted && strings.IndexByte(`,{}"`, c) >= 0:
			return string(word[:max(escapedUpTo, len(bytes.TrimRight(word, spaces)))]), escapedUpTo > 0, rest
		}
		word = append(word, rest[0])
	}
	return "", false, ""
}

var elementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func appendArray(dst []byte, elem Type, array Datum, zone *time.Location) []byte {
	dst = append(dst, '{')
	for i := range array.n {
		element := array.takeElement()
		if i > 0 {
			dst = append(dst, ',')
		}
		if element.IsNull() {
			dst = append(dst, "NULL"...)
			continue
		}
		start := len(dst)
		dst = AppendText(dst, elem, element, zone)
		if word := dst[start:]; len(word) == 0 || bytes.EqualFold(word, []byte("NULL")) || bytes.ContainsAny(word, `,{}"\`+spaces) {
			dst = append(dst[:start], `"`+elementEscaper.Replace(string(word))+`"`...)
		}
	}
	return append(dst, '}')
}

// The binary format is a sequence of 32-bit words: the number of dimensions,
// whether there are NULLs, and the elements' type; each dimension's length and
// first index; then each element, after its size, which is -1 for NULL.

func parseBinaryArray(elem Type, data []byte) (Datum, error) {
	short := false
	word := func() int {
		short = short || len(data) < 4
		if short {
			return 0
		}
		n := signed(data[:4])
		data = data[4:]
		return int(n)
	}
	dimensions, _, oid := word(), word(), word()
	count, firstIndex := 0, 1
	if dimensions > 0 {
		count, firstIndex = word(), word()
	}
	switch {
	case short || dimensions < 0 || count < 0 || count > len(data)/4:
		return Null, binaryError(elem.ArrayOf())
	case dimensions > 1:
		return Null, ErrManyDimensions
	case firstIndex != 1 && count > 0:
		return Null, pgerr.Unsupported("an array whose first index is not 1")
	case uint32(oid) != elem.OID():
		return Null, pgerr.New(pgerr.DatatypeMismatch, "binary data has array element type %d instead of expected %d (%s)", oid, elem.OID(), elem)
	}
	elements := arrayReader{limit: MaxDecodedBytes(len(data))}
	for range count {
		size := word()
		short = short || size < -1 || size > len(data)
		element, err := Null, error(nil)
		if !short && size >= 0 {
			element, err = ParseBinary(elem, data[:size])
			data = data[size:]
		}
		if err == nil {
			err = elements.add(element)
		}
		if err != nil {
			return Null, err
		}
	}
	if short || len(data) > 0 {
		return Null, binaryError(elem.ArrayOf())
	}
	return TakeArray(elements.encoded, elements.count), nil
}

func appendBinaryArray(dst []byte, t Type, array Datum) []byte {
	elem, hasNull := t.Elem(), false
	for rest := array; rest.n > 0 && !hasNull; {
		hasNull = rest.takeElement().IsNull()
	}
	header := []int64{1, NewBool(hasNull).n, int64(elem.OID()), array.n, int64(t.FirstIndex())}
	if array.n == 0 {
		header = []int64{0, 0, int64(elem.OID())}
	}
	for _, word := range header {
		dst = appendSigned(dst, word, 4)
	}
	for array.n > 0 {
		element := array.takeElement()
		dst = appendSigned(dst, -1, 4)
		if !element.IsNull() {
			start := len(dst)
			dst = AppendBinary(dst, elem, element)
			binary.BigEndian.PutUint32(dst[start-4:], uint32(len(dst)-start))
		}
	}
	return dst
}
