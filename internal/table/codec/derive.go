package codec

import (
	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
)

// An Entry is what one row contributes to one secondary index.
type Entry struct {
	Key, Value []byte
	Hash       uint64 // picks the shard

	// UniqueLen is the length of the prefix of Key that no other entry may
	// share. It is 0 unless the index is unique and no key column is NULL.
	UniqueLen int
}

// A Deriver derives the entries of one secondary index. It holds the scratch
// space for doing so without allocating, so it serves one goroutine.
type Deriver struct {
	index      *Index
	row        []datum.Datum
	key, value []byte
}

// NewDeriver returns a Deriver for a secondary index.
func (x *Index) NewDeriver() *Deriver {
	return &Deriver{index: x, row: make([]datum.Datum, len(x.table.Columns))}
}

// Derive returns the entry of the row that has the given primary entry, or
// false if the row lies outside a partial index. The entry is valid until the
// next call.
func (d *Deriver) Derive(primaryKey, stored []byte) (Entry, bool, error) {
	x := d.index
	if err := x.inputs.Decode(stored, d.row); err != nil {
		return Entry{}, false, err
	}
	if inside, err := x.Predicate.Holds(nil, d.row); !inside || err != nil {
		return Entry{}, false, err
	}
	key, hasNull, err := x.AppendKey(d.key[:0], d.row)
	if err != nil {
		return Entry{}, false, err
	}
	uniqueLen := 0
	if x.Unique && !hasNull {
		uniqueLen = len(key)
	}
	d.key = append(key, primaryKey...)
	if len(x.stored) > 0 {
		d.value = x.value.Append(d.value[:0], d.row)
	}
	hash, err := x.Hash(d.key)
	return Entry{Key: d.key, Value: d.value, Hash: hash, UniqueLen: uniqueLen}, err == nil, err
}

// AppendKey appends the index's own key columns of a row. For the primary
// index that is the whole key.
func (x *Index) AppendKey(dst []byte, row []datum.Datum) (key []byte, hasNull bool, err error) {
	start := len(dst)
	for _, field := range x.Keys {
		value, err := field.Expr.Eval(nil, row)
		if err != nil {
			return nil, false, err
		}
		hasNull = hasNull || value.IsNull()
		dst = datum.AppendKey(dst, value, field.Order)
	}
	if size := len(dst) - start; size > MaxKeyBytes {
		err := pgerr.New(pgerr.ProgramLimitExceeded, "index row size %d exceeds maximum %d for index %q", size, MaxKeyBytes, x.Name)
		return nil, false, err.WithHint("Consider an index on an MD5 hash of the value.")
	}
	return dst, hasNull, nil
}
