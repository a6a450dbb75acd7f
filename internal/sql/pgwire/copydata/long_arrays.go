package copydata

import (
	"iter"
	"slices"
	"strings"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// The text of an array can be thousands of times as long as the array. So that any stored row can be backed up and
// restored, the text format prints and reads a long one a few elements at a time.

// These are variables for the tests.
var (
	longRowBytes = 1 << 20 // of text, from which a row's arrays are taken in pieces
	pieceBytes   = 64 << 10
)

// isBraced reports whether a type's text is a list in braces, unlike that of int2vector.
func isBraced(t datum.Type) bool { return t.Array && t.FirstIndex() == 1 }

// IsLong reports whether a row is better printed by Pieces than by Row.
func (e *Encoder) IsLong(row []datum.Datum) bool {
	if e.options.Format != plan.CopyText {
		return false
	}
	size := 0
	for i := range row {
		if t := &e.options.Columns[i].Type; t.Array && isBraced(*t) {
			size += datum.MaxTextBytes(*t, row[i])
		}
	}
	return size > longRowBytes
}

// Pieces yields what Row returns in the text format. Each piece is valid until the next.
func (e *Encoder) Pieces(row []datum.Datum) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		e.reset()
		for i, value := range row {
			e.appendDelimiter(i)
			if !isBraced(e.options.Columns[i].Type) || value.Len() == 0 {
				e.appendColumn(i, value)
			} else if !e.yieldArray(i, value, yield) {
				return
			}
		}
		yield(append(e.out, '\n'))
	}
}

func (e *Encoder) yieldArray(column int, array datum.Datum, yield func([]byte) bool) bool {
	var some []datum.Datum
	elem, size, left, opening := e.options.Columns[column].Type.Elem(), 0, array.Len(), byte('{')
	for element := range array.Elements() {
		some, size, left = append(some, element), size+datum.MaxTextBytes(elem, element)+len("NULL,"), left-1
		if size < pieceBytes && left > 0 {
			continue
		}
		text := e.print(column, datum.NewArray(some))
		text[0] = opening
		if left > 0 {
			text = text[:len(text)-len("}")]
		}
		e.appendEscaped(text)
		if !yield(e.out) {
			return false
		}
		e.out, some, size, opening = e.out[:0], some[:0], 0, ','
	}
	return true
}

// A folding takes the leading elements of a row's arrays out of lineReader.raw while the row arrives,
// and keeps their values. What it leaves is a row with shorter arrays, which is read like any other.
// It stops at anything that is wrong, so that the error comes from there too.
type folding struct {
	arrays  map[int]foldedArray // by column
	bytes   int                 // of those
	stopped bool

	at, column      int // how far raw has been scanned
	start           int // of the column's field in raw
	quoted, escaped bool
	commaAt, comma  int // the field's last comma between elements: where its spelling begins, and ends; or 0
}

type foldedArray struct {
	encoded []byte
	count   int
}

// fold is called whenever raw has grown.
func (r *lineReader) fold() {
	f, o := &r.folding, r.options
	if f.at == 0 && (len(r.raw) < longRowBytes || o.Format != plan.CopyText || o.Encoding != nil || strings.HasPrefix(o.Null, "{")) {
		return
	}
	const longestEscape = len(`\123`)
	for !f.stopped && f.at+longestEscape < len(r.raw) {
		b, from := r.raw[f.at], f.at
		f.at++
		switch {
		case b == o.Delimiter:
			r.foldElements()
			f.column, f.start, f.quoted, f.escaped = f.column+1, f.at, false, false
			continue
		case b == '\r', b == '\n', b == '\\' && r.raw[f.at] == '.':
			f.stopped = true
		case b == '\\':
			var length int
			b, length = unescape(r.raw[f.at:])
			f.at += length
		}
		switch {
		case f.escaped, b == '\\':
			f.escaped = !f.escaped
		case b == '"':
			f.quoted = !f.quoted
		case b == ',' && !f.quoted && beginsElement(r.raw[f.at]):
			f.commaAt, f.comma = from, f.at
		}
	}
	r.foldElements()
}

// beginsElement reports whether what follows a comma surely reads the same after an opening brace.
func beginsElement(b byte) bool { return b > ' ' && b != '{' && b != '}' && b != '\\' }

// foldElements takes out those of the current field that come before its last comma.
func (r *lineReader) foldElements() {
	f, end := &r.folding, r.folding.comma
	f.comma = 0
	if end == 0 || f.stopped || f.column >= len(r.options.Columns) || !isBraced(r.options.Columns[f.column].Type) || r.raw[f.start] != '{' {
		return
	}
	text := make([]byte, 0, f.commaAt-f.start+1)
	for i := f.start; i < f.commaAt; i++ {
		b, length := r.raw[i], 0
		if b == '\\' {
			b, length = unescape(r.raw[i+1:])
		}
		text, i = append(text, b), i+length
	}
	some, err := r.parse(r.options.Columns[f.column].Type, string(append(text, '}')))
	f.stopped = err != nil || some.Len() == 0
	if f.stopped {
		return
	}
	if f.arrays == nil {
		f.arrays = map[int]foldedArray{}
	}
	f.arrays[f.column], f.bytes = f.arrays[f.column].with(some), f.bytes+len(some.Text())
	r.raw, f.at = slices.Delete(r.raw, f.start+1, end), f.at-(end-f.start-1)
	f.stopped = f.bytes > maxFoldedBytes
}

// maxFoldedBytes is more than a stored row has.
const maxFoldedBytes = 12 << 20

func (a foldedArray) with(more datum.Datum) foldedArray {
	return foldedArray{append(a.encoded, more.Text()...), a.count + more.Len()}
}

// complete puts the elements that have been taken out of a column back in front of the rest.
func (f *folding) complete(column int, rest datum.Datum) datum.Datum {
	if f.bytes == 0 || f.arrays[column].count == 0 {
		return rest
	}
	whole := f.arrays[column].with(rest)
	return datum.TakeArray(whole.encoded, whole.count)
}
