package codec

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// Split cuts a key into the index's own columns and the primary key. In the
// primary index both are the whole key. A value is exempt if a NULL makes it unlike every other.
func (x *Index) Split(key []byte) (value, primaryKey []byte, exempt bool, err error) {
	if x.Primary {
		return key, key, false, nil
	}
	rest := key
	for _, field := range x.Fields[:x.ownFields()] {
		next, err := datum.SkipKey(rest, field.Order)
		if err != nil {
			return nil, nil, false, err
		}
		exempt = exempt || isNull(rest)
		rest = next
	}
	n := len(key) - len(rest)
	return key[:n:n], rest, exempt && !x.NullsNotDistinct, nil
}

// ownFields returns how many of the Fields are the index's own.
func (x *Index) ownFields() int {
	if x.Inverted() {
		return 1
	}
	return len(x.Keys)
}

// isNull reports whether the first field of a key is NULL.
func isNull(key []byte) bool { return key[0] == 0x00 || key[0] == 0xFF }

// Hash returns the hash that picks an entry's shard. In a unique index, the
// value will do in place of the key, unless it is exempt.
//
// NULL is often most of a column, and is not looked up as values are. So an entry
// with a NULL routing column lives with its row, as all those of a local
// index do. Only NULLs that are not distinct have to meet.
func (x *Index) Hash(key []byte) (uint64, error) {
	hash, parts, err := x.route(key)
	if parts <= 1 || err != nil {
		return hash, err
	}
	return x.hashOfPart(key, hash, parts)
}

// hashOfPart is Hash for a key whose routing value has the given hash, and is divided into parts.
func (x *Index) hashOfPart(key []byte, hash uint64, parts int) (_ uint64, err error) {
	switch {
	case x.Primary: // a part of a key would have another hash
		for i, rest := 0, key; i < len(x.Keys) && err == nil; i++ {
			rest, err = datum.SkipKey(rest, x.Keys[i].Order)
		}
	case x.Unique: // equal values must meet on one shard to be found equal
		key, _, _, err = x.Split(key)
	}
	return partHash(hash, xxhash.Sum64(key)%uint64(parts)), err
}

// AppendHashes appends every hash that an entry can have if its key begins with
// prefix, which holds RoutingFields fields or more. It fails if any will do, as
// when a routing column is NULL.
func (x *Index) AppendHashes(dst []uint64, prefix []byte) ([]uint64, error) {
	hash, parts, err := x.route(prefix)
	if parts > 1 && x.Unique {
		if hash, err := x.Hash(prefix); err == nil { // the prefix holds a whole value
			return append(dst, hash), nil
		}
	}
	for part := range uint64(parts) {
		dst = append(dst, partHash(hash, part))
	}
	return dst, err
}

// partHash steps round the hash space by the golden ratio. However many parts there are,
// they lie far apart, and their spacing has no period that could put them on the same
// nodes.
func partHash(hash, part uint64) uint64 { return hash + part*0x9e3779b97f4a7c15 }

// route returns the hash of a key's routing value, and the number of its parts.
func (x *Index) route(key []byte) (hash uint64, parts int, err error) {
	if x.Local {
		hash, err = x.rowHash(key)
		return hash, 1, err
	}
	if x.Ranged() {
		return x.routeByRange(key)
	}
	rest := key
	for position, field := range x.Keys[:x.RoutingFields()] {
		next, err := datum.SkipKey(rest, field.Order)
		if err != nil {
			return 0, 0, err
		}
		if slices.Contains(x.Routing, position) {
			if isNull(rest) && !x.Primary && !x.NullsNotDistinct {
				hash, err = x.rowHash(key)
				return hash, 1, err
			}
			// The rotation keeps (a, b) apart from (b, a), and (a, a) from zero.
			hash = bits.RotateLeft64(hash, 23) + xxhash.Sum64(rest[:len(rest)-len(next)])
		}
		rest = next
	}
	return hash, x.Parts(hash), nil
}

// rowHash returns the hash of the row that a secondary entry belongs to.
func (x *Index) rowHash(key []byte) (uint64, error) {
	_, primaryKey, _, err := x.Split(key)
	if err != nil {
		return 0, err
	}
	return x.rows.Hash(primaryKey)
}

// RoutingFields returns how many of a key's leading Fields decide its shard or,
// for a heavy value or a bucket, its few shards.
func (x *Index) RoutingFields() int {
	if x.Local {
		return x.ownFields() + x.rows.RoutingFields()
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
		key = rest
		if err == nil {
			text = datum.Format(field.Expr.Type, value)
		}
		names, values = append(names, field.Expr.SQL(x.table.ColumnName)), append(values, text)
	}
	own, primary := x.ownFields(), len(x.Fields)-len(x.rows.Keys)
	return Description{
		Columns: strings.Join(names[:own], ", "), Values: strings.Join(values[:own], ", "),
		PrimaryColumns: strings.Join(names[primary:], ", "), PrimaryKey: strings.Join(values[primary:], ", "),
	}
}

// Duplicate returns the error for a write that repeats a unique key.
func (x *Index) Duplicate(key []byte) *pgerr.Error {
	d := x.Describe(key)
	err := pgerr.New(pgerr.UniqueViolation, "duplicate key value violates unique constraint %q", x.Name)
	if x.Exclusion {
		err = pgerr.New(pgerr.ExclusionViolation, "conflicting key value violates exclusion constraint %q", x.Name)
	}
	err.Table, err.Constraint = x.table.Name, x.Name
	return err.WithDetail("Key (%s)=(%s) already exists.", d.Columns, d.Values)
}
