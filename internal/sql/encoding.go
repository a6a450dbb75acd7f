package sql

import (
	"cmp"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// encodingCheck returns a function that fails for a row of a portal that could not be sent in the client's encoding, or nil if
// all can. A lone write commits before its rows are sent, so it must find that out first.
func (s *Session) encodingCheck(p *Portal) func(row []datum.Datum) error {
	encoding, columns := s.Encoding(), p.Statement.Columns
	if c := p.choice.Copy; c != nil {
		encoding, columns = c.Encoding, c.Columns
		if c.In {
			return nil
		}
	}
	if encoding == nil || len(columns) == 0 {
		return nil
	}
	var text []byte
	return func(row []datum.Datum) (err error) {
		for i := 0; i < len(columns) && err == nil; i++ {
			if row[i].IsNull() {
				continue
			}
			text = datum.AppendText(text[:0], columns[i].Type, row[i], nil)
			_, err = encoding.Encode(text)
			if p.choice.Copy == nil && len(p.Formats) > 0 && p.Formats[min(i, len(p.Formats)-1)] != 0 { // one may stand for all
				err = cmp.Or(CheckBinaryRecodes(columns[i].Type), err)
			}
		}
		if err != nil && p.choice.Copy != nil { // as in PostgreSQL, the client gets that error within the COPY
			_, _ = s.client.CopyOut(p.choice.Copy)
		}
		return err
	}
}

// CheckBinaryRecodes refuses a type whose binary format cannot be converted to or from a client's encoding.
func CheckBinaryRecodes(t datum.Type) error {
	if t.IsRowArray() || t.Elem().Is(datum.TSVector) || t.Elem().Is(datum.TSQuery) {
		return pgerr.Unsupported("the binary format of %s with a client_encoding other than UTF8", t)
	}
	return nil
}
