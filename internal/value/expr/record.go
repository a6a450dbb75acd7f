package expr

import (
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// There is no type for rows. Where one has to be a value, it is text in PostgreSQL's format for a record.

var recordEscaper = strings.NewReplacer(`"`, `""`, `\`, `\\`)

// FormatRecord prints a row.
func FormatRecord(env *Env, fields []Field, row []datum.Datum) datum.Datum {
	texts := make([]string, len(fields))
	for i, field := range fields {
		if row[i].IsNull() {
			continue
		}
		texts[i] = string(datum.AppendText(nil, field.Type, row[i], env.Zone))
		if texts[i] == "" || strings.ContainsAny(texts[i], "\"\\(), \t\r\n") {
			texts[i] = `"` + recordEscaper.Replace(texts[i]) + `"`
		}
	}
	return datum.NewText("(" + strings.Join(texts, ",") + ")")
}

// ParseRecord returns the fields of a record that must have so many, as text. A field with nothing in it, not even quotes, is NULL.
func ParseRecord(record string, width int) (fields []datum.Datum, _ error) {
	var value strings.Builder
	quoted, present := false, false
	for i := 1; i < len(record) && record[0] == '(' && len(fields) < width; i++ {
		c, last := record[i], i == len(record)-1
		switch {
		case !quoted && (c == ',' || c == ')' && last):
			fields = append(fields, datum.Null)
			if present {
				fields[len(fields)-1] = datum.NewText(value.String())
			}
			if c == ')' && len(fields) == width {
				return fields, nil
			}
			value.Reset()
			present = false
			continue
		case last:
		case c == '\\', c == '"' && quoted && record[i+1] == '"':
			i++
			value.WriteByte(record[i])
		case c == '"':
			quoted = !quoted
		default:
			value.WriteByte(c)
		}
		present = true
	}
	return nil, pgerr.New(pgerr.InvalidTextRepresentation, "malformed record literal: %.100q", record)
}
