package copydata

import (
	"bufio"
	"bytes"
	"io"
	"time"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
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

	raw    []byte // the current row as it was sent, which may be several lines
	values []byte // its fields, unescaped, one after another
	fields []field
}

type field struct {
	start, end int // in values
	null       bool
	quoted     bool
}

// Next implements sql.CopyReader.
func (r *lineReader) Next(row []datum.Datum) error {
	defer func() {
		if r.release() {
			r.raw, r.values = nil, nil
		}
	}()
	if r.line == 0 && (r.options.Header || r.options.MatchHeader) {
		if err := r.readFields(); err != nil {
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
		if datum.IsRelative(column.Type, text) {
			text = datetime.Resolve(text, r.now, r.zone)
		}
		var err error
		if row[i], err = datum.ParseText(column.Type, text, r.zone); err != nil {
			return r.locate(err, ", column "+column.Name+excerpt(text))
		}
		decoded += len(row[i].Text())
		if decoded > datum.MaxDecodedBytes(len(values)) {
			return r.locateInRow(datum.ErrDecodedTooLarge)
		}
	}
	return nil
}

func (r *lineReader) locateInRow(err error) error {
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
		if got, want := string(r.values[f.start:f.end]), r.options.Columns[i].Name; got != want {
			return malformed("column name mismatch in header line field %d: got %q, expected %q", i+1, got, want)
		}
	}
	return nil
}

// readFields reads the next row into values and fields.
func (r *lineReader) readFields() error {
	r.raw, r.values, r.fields = r.raw[:0], r.values[:0], r.fields[:0]
	more, err := r.readLine()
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
	if err != nil {
		return r.locateInRow(err)
	}
	return nil
}

// atEndMarker reports whether the line ends the data. In CSV the marker is a value unless a line end follows it.
func (r *lineReader) atEndMarker() bool {
	return string(trimLineEnd(r.raw)) == endMarker && (r.options.Format != plan.CopyCSV || len(r.raw) > len(endMarker))
}

// readLine appends a line to raw, with its line end if it has one, and
// reports whether there was a line.
func (r *lineReader) readLine() (bool, error) {
	before := len(r.raw)
	for {
		fragment, err := r.source.ReadSlice('\n')
		if err := r.admit(len(r.raw) + len(fragment)); err != nil {
			r.line++
			return true, err
		}
		r.raw = append(r.raw, fragment...)
		if err == io.EOF && len(r.raw) == before {
			return false, nil
		}
		switch err {
		case bufio.ErrBufferFull:
			continue
		case io.EOF:
			err = nil
		}
		r.line++
		return true, err
	}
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
