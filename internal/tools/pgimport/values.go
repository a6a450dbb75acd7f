package pgimport

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgtype"
)

// Rows are compared, and found without a key, by their text. But the two servers print some floats with other digits,
// which mean the same value. So the source's floats are spelled as the cluster would.

// A column is one of a table of the source.
type column struct {
	Name      string
	Type      uint32
	Generated bool
	InKey     bool
}

func (r *run) columnsOf(ctx context.Context, table uint32) ([]column, error) {
	return collect[column](ctx, r.source, `SELECT attname, atttypid, attgenerated <> '',
			EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY (indkey[0:indnkeyatts - 1]))
		FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, table)
}

// floatBits has the size of the floats in a type's text, by its OID.
var floatBits = map[uint32]int{pgtype.Float4OID: 32, pgtype.Float4ArrayOID: 32, pgtype.Float8OID: 64, pgtype.Float8ArrayOID: 64}

var number = regexp.MustCompile(`[\d.]+(e[+-]\d+)?`)

// respelled returns a value's text with each float in its fewest digits, as the cluster prints it.
func respelled(typeOID uint32, text []byte) []byte {
	bits := floatBits[typeOID]
	if bits == 0 {
		return text
	}
	return number.ReplaceAllFunc(text, func(digits []byte) []byte {
		value, err := strconv.ParseFloat(string(digits), bits)
		switch {
		case err != nil: // the copy's column has another type
			return digits
		case bytes.ContainsRune(digits, 'e'):
			return strconv.AppendFloat(nil, value, 'e', -1, bits)
		}
		return strconv.AppendFloat(nil, value, 'f', -1, bits)
	})
}

// respeller returns respelled for whole lines of COPY, with all of some columns.
func respeller(columns []column) func(line []byte) []byte {
	if !slices.ContainsFunc(columns, func(c column) bool { return floatBits[c.Type] != 0 }) {
		return func(line []byte) []byte { return line }
	}
	return func(line []byte) []byte {
		fields := bytes.Split(bytes.TrimSuffix(line, []byte{'\n'}), []byte{'\t'})
		for i := range min(len(fields), len(columns)) {
			fields[i] = respelled(columns[i].Type, fields[i])
		}
		return append(bytes.Join(fields, []byte{'\t'}), '\n')
	}
}

// adapt makes the rows of a change fit the copy: it respells them, and leaves out the generated columns.
func (f *follower) adapt(message pglogrepl.Message) {
	var relation uint32
	var tuples []*pglogrepl.TupleData
	switch m := message.(type) {
	case *pglogrepl.InsertMessage:
		relation, tuples = m.RelationID, append(tuples, m.Tuple)
	case *pglogrepl.UpdateMessage:
		relation, tuples = m.RelationID, append(tuples, m.OldTuple, m.NewTuple)
	case *pglogrepl.DeleteMessage:
		relation, tuples = m.RelationID, append(tuples, m.OldTuple)
	}
	for _, tuple := range tuples {
		if tuple == nil {
			continue
		}
		kept := tuple.Columns[:0]
		for i, value := range tuple.Columns {
			if c := f.streamed[relation][i]; !c.Generated {
				value.Data, kept = respelled(c.Type, value.Data), append(kept, value)
			}
		}
		tuple.Columns = kept
	}
}
