package copydata

import "slices"

// splitCSV follows PostgreSQL rather than RFC 4180, as encoding/csv cannot:
// a quoted empty string is not NULL, and quotes may cover part of a field.
func (r *lineReader) splitCSV() (err error) {
	start, quoted := 0, false
	for i := 0; ; i++ {
		switch atEnd := r.atLineEnd(i); {
		case atEnd || r.raw[i] == r.options.Delimiter:
			if err := r.endField(r.raw[start:i], quoted); err != nil || atEnd {
				return err
			}
			start, quoted = i+1, false
		case r.raw[i] == r.options.Quote:
			quoted = true
			if i, err = r.readQuoted(i + 1); err != nil {
				return err
			}
		case r.raw[i] == '\r':
			return malformed("unquoted carriage return found in data").WithHint("Use quoted CSV field to represent carriage return.")
		case r.raw[i] == '\n':
			return malformed("unquoted newline found in data").WithHint("Use quoted CSV field to represent newline.")
		default:
			r.values = append(r.values, r.raw[i])
		}
	}
}

// readQuoted adds to values what lies from i up to the closing quote, whose
// position it returns. That may be on a later line.
func (r *lineReader) readQuoted(i int) (int, error) {
	quote, escape := r.options.Quote, r.options.Escape
	for ; ; i++ {
		if i == len(r.raw) {
			if more, err := r.readLine(); err != nil {
				return 0, err
			} else if !more {
				return 0, malformed("unterminated CSV quoted field")
			}
		}
		if r.raw[i] == escape && i+1 < len(r.raw) && (r.raw[i+1] == quote || r.raw[i+1] == escape) {
			i++
		} else if r.raw[i] == quote {
			return i, nil
		}
		r.values = append(r.values, r.raw[i])
	}
}

func (e *Encoder) appendCSV(value []byte, forceQuote bool) {
	o := e.options
	special := func(b byte) bool { return b == o.Delimiter || b == o.Quote || b == '\n' || b == '\r' }
	ambiguous := string(value) == o.Null || len(o.Columns) == 1 && string(value) == endMarker
	if !forceQuote && !ambiguous && !slices.ContainsFunc(value, special) {
		e.out = append(e.out, value...)
		return
	}
	e.out = append(e.out, o.Quote)
	for _, b := range value {
		if b == o.Quote || b == o.Escape {
			e.out = append(e.out, o.Escape)
		}
		e.out = append(e.out, b)
	}
	e.out = append(e.out, o.Quote)
}
