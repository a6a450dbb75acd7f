package codec

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
)

// Split cuts a key into the index's own columns and the primary key. In the
// primary index both are the whole key.
func (x *Index) Split(key []byte) (value, primaryKey []byte, hasNull bool, err error) {
	if x.Primary {
		return key, key, false, nil
	}
	rest := key
	for _, field := range x.Keys {
		next, err := datum.SkipKey(rest, field.Order)
		if err != nil {
			return nil, nil, false, err
		}
		hasNull = hasNull || isNull(rest)
		rest = next
	}
	n := len(key) - len(rest)
	return key[:n:n], rest, hasNull, nil
}

// isNull reports whether the first field of a key is NULL.
func isNull(key []byte) bool { return key[0] == 0x00 || key[0] == 0xFF }

// Hash returns the hash that picks an entry's shard. A prefix of the key will
// do if it holds RoutingFields fields, and no routing column is NULL.
//
// NULL is often most of a column, and no hash can split one value. So an entry
// with a NULL routing column lives with its row, as all those of a local
// index do.
func (x *Index) Hash(key []byte) (uint64, error) {
	if x.Local {
		return x.rowHash(key)
	}
	var hash uint64
	rest := key
	for position, field := range x.Keys[:x.RoutingFields()] {
		next, err := datum.SkipKey(rest, field.Order)
		if err != nil {
			return 0, err
		}
		if slices.Contains(x.Routing, position) {
			if isNull(rest) && !x.Primary {
				return x.rowHash(key)
			}
			// The rotation keeps (a, b) apart from (b, a), and (a, a) from zero.
			hash = bits.RotateLeft64(hash, 23) + xxhash.Sum64(rest[:len(rest)-len(next)])
		}
		rest = next
	}
	return hash, nil
}

// rowHash returns the hash of the row that a secondary entry belongs to.
func (x *Index) rowHash(key []byte) (uint64, error) {
	_, primaryKey, _, err := x.Split(key)
	if err != nil {
		return 0, err
	}
	return x.table.Primary.Hash(primaryKey)
}

// RoutingFields returns how many of a key's leading Fields decide its shard.
func (x *Index) RoutingFields() int {
	if x.Local {
		return len(x.Keys) + x.table.Primary.RoutingFields()
	}
	return slices.Max(x.Routing) + 1
}

// A Description is an entry's key, for people.
type Description struct {
	Columns, Values            string // "a, lower(b)" and "1, x"
	PrimaryColumns, PrimaryKey string // "id" and "7"
}

// Describe spells out a key. What is missing or malformed shows as "?".
func (x *Index) Describe(key []byte) Description {
	var names, values []string
	for _, field := range x.Fields {
		text := "?"
		value, rest, err := datum.DecodeKey(key, field.Expr.Type, field.Order)
		if key = rest; err == nil {
			text = datum.Format(field.Expr.Type, value)
		}
		names, values = append(names, field.Expr.SQL(x.table.ColumnName)), append(values, text)
	}
	own, primary := len(x.Keys), len(x.Fields)-len(x.table.Primary.Keys)
	return Description{
		Columns: strings.Join(names[:own], ", "), Values: strings.Join(values[:own], ", "),
		PrimaryColumns: strings.Join(names[primary:], ", "), PrimaryKey: strings.Join(values[primary:], ", "),
	}
}

// Duplicate returns the error for a write that repeats a unique key.
func (x *Index) Duplicate(key []byte) *pgerr.Error {
	d := x.Describe(key)
	err := pgerr.New(pgerr.UniqueViolation, "duplicate key value violates unique constraint %q", x.Name)
	err.Table, err.Constraint = x.table.Name, x.Name
	return err.WithDetail("Key (%s)=(%s) already exists.", d.Columns, d.Values)
}
