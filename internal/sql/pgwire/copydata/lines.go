package copydata

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"time"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// endMarker, alone on a line, ends the data.
const endMarker = `\.`

// maxFields is above any table's columns. It bounds the memory that a line of
// nothing but delimiters takes.
const maxFields = 1 << 16

// A lineReader reads the text format or CSV. They differ only in how a row
// is split into fields.
type lineReader struct {
	input
	zone *time.Location
	now  time.Time

	lineEnd byte // the last of the first row, as in PostgreSQL; 0 until that is known

	raw    []byte // the current row as it was sent, which may be several lines
	values []byte // its fields, unescaped, one after another
	fields []field

	folding folding
}

type field struct {
	start, end int // in values
	null       bool
	quoted     bool
}

// Next implements sql.CopyReader.
func (r *lineReader) Next(row []datum.Datum) error {
	defer func() {
		r.folding = folding{}
		if r.release() {
			r.raw, r.values = nil, nil
		}
	}()
	if r.line == 0 && (r.options.Header || r.options.MatchHeader) {
		if err := r.readFields(); err == io.EOF && r.options.MatchHeader {
			return malformed("the header line is missing")
		} else if err != nil {
			return err
		}
		if err := r.matchHeader(); err != nil {
			return r.locateInRow(err)
		}
	}
	if err := r.readFields(); err != nil {
		return err
	}
	columns := r.options.Columns
	switch {
	case len(r.fields) < len(columns):
		return r.locateInRow(malformed("missing data for column %q", columns[len(r.fields)].Name))
	case len(r.fields) > len(columns) && len(trimLineEnd(r.raw)) > 0:
		return r.locateInRow(malformed("extra data after last expected column"))
	}
	values, decoded := string(r.values), 0
	for i, column := range columns {
		f := r.fields[i]
		text := values[f.start:f.end]
		if f.null && !r.options.ForceNotNull[i] || f.quoted && r.options.ForceNull[i] && text == r.options.Null {
			row[i] = datum.Null
			continue
		}
		var err error
		if row[i], err = r.parse(column.Type, text); err != nil {
			return r.locate(err, ", column "+column.Name+excerpt(text))
		}
		decoded += len(row[i].Text())
		if decoded > datum.MaxDecodedBytes(len(values)) {
			return r.locateInRow(datum.ErrDecodedTooLarge)
		}
		row[i] = r.folding.complete(i, row[i])
	}
	return nil
}

func (r *lineReader) parse(t datum.Type, text string) (datum.Datum, error) {
	return datum.ParseTextAt(t, text, r.zone, r.now)
}

// locateInRow blames the encoding if that is wrong too, as it is the likelier cause.
func (r *lineReader) locateInRow(err error) error {
	if _, invalid := datum.ParseText(datum.Text.Type(), string(r.raw), nil); pgerr.Is(invalid, pgerr.CharacterNotInRepertoire) {
		return r.locate(invalid, "")
	}
	return r.locate(err, excerpt(string(trimLineEnd(r.raw))))
}

func (r *lineReader) matchHeader() error {
	if !r.options.MatchHeader {
		return nil
	}
	if len(r.fields) != len(r.options.Columns) {
		return malformed("wrong number of fields in header line: got %d, expected %d", len(r.fields), len(r.options.Columns))
	}
	for i, f := range r.fields {
		if f.null {
			return malformed("column name mismatch in header line field %d: got null value (%q), expected %q", i+1, r.options.Null, r.options.Columns[i].Name)
		}
		if got, want := string(r.values[f.start:f.end]), r.options.Columns[i].Name; got != want {
			return malformed("column name mismatch in header line field %d: got %q, expected %q", i+1, got, want)
		}
	}
	return nil
}

// readFields reads the next row into values and fields.
func (r *lineReader) readFields() error {
	r.raw, r.values, r.fields = r.raw[:0], r.values[:0], r.fields[:0]
	r.folding = folding{stopped: r.line == 0 && (r.options.Header || r.options.MatchHeader)}
	more, err := r.readLine()
	r.folding.stopped = true // raw must stay in place while it is split
	if err == nil && r.atEndMarker() {
		more = false
		_, err = io.Copy(io.Discard, r.source)
	}
	switch {
	case err != nil:
		return r.locate(err, "")
	case !more:
		return io.EOF
	case r.options.Format == plan.CopyCSV:
		err = r.splitCSV()
	default:
		err = r.splitText()
	}
	if r.options.Encoding != nil && bytes.ContainsRune(r.raw, utf8.RuneError) { // which none of them has
		err = pgerr.New(pgerr.UntranslatableCharacter, "a byte is no character in the encoding %q", r.options.Encoding.Name)
	}
	if err != nil {
		return r.locateInRow(err)
	}
	r.lineEnd = cmp.Or(r.lineEnd, r.raw[len(r.raw)-1])
	return nil
}

// atEndMarker reports whether the line ends the data. In CSV the marker is a value unless a line end follows it.
func (r *lineReader) atEndMarker() bool {
	return string(trimLineEnd(r.raw)) == endMarker && (r.options.Format != plan.CopyCSV || len(r.raw) > len(endMarker))
}

// readLine appends a line to raw, with its line end if it has one, and
// reports whether there was a line.
func (r *lineReader) readLine() (bool, error) {
	for isEmpty := true; ; {
		fragment, err := r.readFragment()
		if err := r.admit(r.folding.bytes + len(r.raw) + len(fragment)); err != nil {
			r.line++
			return true, err
		}
		r.raw = append(r.raw, fragment...)
		isEmpty = isEmpty && len(fragment) == 0
		if isEmpty && err == io.EOF {
			return false, nil
		}
		switch err {
		case bufio.ErrBufferFull:
			r.fold()
			continue
		case io.EOF:
			err = nil
		}
		r.line++
		return true, err
	}
}

// readFragment is bufio.Reader.ReadSlice up to a line end. Until it is known which kind the data has, any will do.
func (r *lineReader) readFragment() ([]byte, error) {
	if r.lineEnd != 0 {
		return r.source.ReadSlice(r.lineEnd)
	}
	next, err := r.source.Peek(1)
	if string(next) == "\r" {
		next, err = r.source.Peek(2)
		if string(next) != "\r\n" {
			next = next[:1]
		}
	} else if err == nil && next[0] != '\n' {
		next, _ = r.source.Peek(r.source.Buffered())
		if end := bytes.IndexAny(next, "\r\n"); end >= 0 {
			next = next[:end]
		}
		err = bufio.ErrBufferFull
	}
	_, _ = r.source.Discard(len(next)) // they are in its buffer
	return next, err
}

// endField makes a field of what has been added to values since the last one.
func (r *lineReader) endField(raw []byte, quoted bool) error {
	if len(r.fields) > maxFields {
		return malformed("extra data after last expected column")
	}
	f := field{end: len(r.values), null: !quoted && string(raw) == r.options.Null, quoted: quoted}
	if len(r.fields) > 0 {
		f.start = r.fields[len(r.fields)-1].end
	}
	r.fields = append(r.fields, f)
	return nil
}

// atLineEnd reports whether nothing but a line end is left of raw from i on.
func (r *lineReader) atLineEnd(i int) bool {
	return len(r.raw)-i <= len("\r\n") && len(trimLineEnd(r.raw[i:])) == 0
}

func trimLineEnd(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
}
