package copydata

import (
	"time"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// An Encoder turns rows into one of the formats. What its methods return is
// valid until the next call.
type Encoder struct {
	options *plan.Copy
	zone    *time.Location
	begun   bool // the binary format's header has been written
	out     []byte
	value   []byte
}

// NewEncoder returns an encoder that writes times in zone.
func NewEncoder(options *plan.Copy, zone *time.Location) *Encoder {
	return &Encoder{options: options, zone: zone}
}

// Header returns the line that names the columns, if one was asked for.
func (e *Encoder) Header() []byte {
	if !e.options.Header {
		return nil
	}
	e.out = e.out[:0]
	for i, column := range e.options.Columns {
		e.appendDelimiter(i)
		e.appendValue([]byte(column.Name), false)
	}
	return append(e.out, '\n')
}

// Row returns one row.
func (e *Encoder) Row(row []datum.Datum) []byte {
	e.reset()
	if e.options.Format == plan.CopyBinary {
		e.appendBinaryRow(row)
		return e.out
	}
	for i, value := range row {
		e.appendDelimiter(i)
		e.appendColumn(i, value)
	}
	e.out = append(e.out, '\n')
	return e.out
}

func (e *Encoder) appendColumn(column int, value datum.Datum) {
	if value.IsNull() {
		e.out = append(e.out, e.options.Null...)
	} else {
		e.appendValue(e.print(column, value), e.options.ForceQuote[column])
	}
}

// print returns the text of a value, without escapes.
func (e *Encoder) print(column int, value datum.Datum) []byte {
	if t := e.options.Columns[column].Type; e.options.Styles.Change(t) {
		e.value = datum.AppendStyled(e.value[:0], t, value)
	} else {
		e.value = datum.AppendText(e.value[:0], t, value, e.zone)
	}
	return e.value
}

// Trailer returns what follows the last row.
func (e *Encoder) Trailer() []byte {
	if e.options.Format != plan.CopyBinary {
		return nil
	}
	e.reset()
	return append(e.out, 0xFF, 0xFF)
}

// reset starts the output of one call. Drivers expect the binary format's header,
// with no flags and no extension, in the same message as the first row.
func (e *Encoder) reset() {
	e.out = e.out[:0]
	if e.options.Format == plan.CopyBinary && !e.begun {
		e.begun = true
		e.out = append(append(e.out, signature...), make([]byte, 8)...)
	}
}

func (e *Encoder) appendDelimiter(column int) {
	if column > 0 {
		e.out = append(e.out, e.options.Delimiter)
	}
}

func (e *Encoder) appendValue(value []byte, forceQuote bool) {
	if e.options.Format == plan.CopyCSV {
		e.appendCSV(value, forceQuote)
	} else {
		e.appendEscaped(value)
	}
}
