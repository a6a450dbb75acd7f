package codec

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base/packed"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// maxBatchBytes bounds the entries of a Batch. Small rows can have large ones, from an expression or a default.
const maxBatchBytes = 128 << 10

// A Batch derives the entries of many rows at once, for an index build. They are those that a Deriver
// gives, at less cost: a column goes from its stored bytes straight into a key, and each step is a
// short loop over all the rows.
// It serves one goroutine.
type Batch struct {
	Keys   packed.Strings // with packed.Slack bytes of spare capacity
	Hashes []uint64
	values packed.Strings // empty if the index stores none

	index             *Index
	fields            []batchField
	filter            *filter      // nil unless the index is partial
	computed          datum.Layout // the columns that are needed as datums
	row               []datum.Datum
	primaryKeys, rows [][]byte // that the predicate accepts
}

type batchField struct {
	catalog.Key
	column *datum.Field   // nil for an expression
	keys   packed.Strings // its part of each entry's
}

// NewBatch returns a Batch for a secondary index, or nil if only a Deriver knows its entries.
func (x *Index) NewBatch() *Batch {
	if x.ForTarget || x.Inverted() || x.checkMachine() != nil {
		return nil
	}
	b := &Batch{index: x, row: make([]datum.Datum, len(x.table.Columns)), filter: x.newFilter()}
	computed := slices.Clone(x.stored)
	for _, key := range x.Keys {
		field := batchField{Key: key}
		if slot, plain := key.Column(); plain {
			field.column = &x.table.LayoutOf([]int{slot})[0]
		} else {
			computed = append(computed, key.Expr.Columns()...)
		}
		b.fields = append(b.fields, field)
	}
	b.computed = x.table.LayoutOf(computed)
	return b
}

// Derive replaces the batch's entries by those of the rows with the given primary entries. It reports
// false if some row fails, or the entries are too large. A Deriver must then take the rows one by one.
func (b *Batch) Derive(env *expr.Env, primaryKeys, rows [][]byte) bool {
	b.values.Reset()
	for i := range b.fields {
		b.fields[i].keys.Reset()
	}
	if b.index.Predicate != nil || len(b.computed) > 0 || slices.ContainsFunc(b.fields, func(f batchField) bool { return f.column == nil }) {
		b.primaryKeys, b.rows = b.primaryKeys[:0], b.rows[:0]
		for i, stored := range rows {
			if indexed, ok := b.evaluate(env, stored); !ok {
				return false
			} else if indexed {
				b.primaryKeys, b.rows = append(b.primaryKeys, primaryKeys[i]), append(b.rows, stored)
			}
		}
		primaryKeys, rows = b.primaryKeys, b.rows
	}
	size := 0
	for i := range b.fields {
		field := &b.fields[i]
		if field.column != nil && !datum.StoredKeys(&field.keys, rows, field.column, field.Order) {
			return false
		}
		field.keys.Data, size = slices.Grow(field.keys.Data, packed.Slack), size+len(field.keys.Data)
	}
	if size > maxBatchBytes || size > MaxKeyBytes && b.hasLongKey() {
		return false
	}
	b.join(primaryKeys, size)
	return b.hash()
}

func (b *Batch) hasLongKey() bool {
	for entry := range b.fields[0].keys.Len() {
		length := 0
		for i := range b.fields {
			length += len(b.fields[i].keys.At(entry))
		}
		if length > MaxKeyBytes {
			return true
		}
	}
	return false
}

// join makes each entry's key from its fields, which have so many bytes in all, and its primary key.
func (b *Batch) join(primaryKeys [][]byte, size int) {
	for _, key := range primaryKeys {
		size += len(key)
	}
	keys, ends := slices.Grow(b.Keys.Data[:0], size+packed.Slack), b.Keys.Resize(len(primaryKeys))
	at, fields := 0, b.fields
	for entry, primary := range primaryKeys {
		for i := range fields {
			parts := &fields[i].keys
			at = packed.Move(keys, at, parts.Data, int(parts.Offsets[entry]), int(parts.Offsets[entry+1]))
		}
		at = packed.Copy(keys, at, primary)
		ends[entry] = uint32(at)
	}
	b.Keys.Data = keys[:at]
}

// HasValues reports whether any entry has a value.
func (b *Batch) HasValues() bool { return len(b.values.Data) > 0 }

// Value returns the value of an entry.
func (b *Batch) Value(i int) []byte {
	if !b.HasValues() {
		return nil
	}
	return b.values.At(i)
}

// evaluate reports whether a row is in the index. If so it adds the entry's value, and its fields that are expressions.
func (b *Batch) evaluate(env *expr.Env, stored []byte) (indexed, ok bool) {
	x := b.index
	if b.filter != nil {
		if inside, ok := b.filter.test(env, stored); !inside {
			return false, ok
		}
	}
	if b.computed.Decode(stored, b.row) != nil {
		return false, false
	}
	if len(x.stored) > 0 {
		values := x.value.Append(b.values.Data, b.row)
		if len(values) > maxBatchBytes {
			return false, false
		}
		b.values.Data = values
		b.values.End()
	}
	for i := range b.fields {
		if field := &b.fields[i]; field.column == nil && !field.compute(env, b.row) {
			return false, false
		}
	}
	return true, true
}

// compute adds the key of an expression's value, unless that fails or is too large.
func (f *batchField) compute(env *expr.Env, row []datum.Datum) bool {
	env.Reset()
	value, err := f.Expr.Eval(env, row)
	if err != nil || len(f.keys.Data)+len(value.Text()) > maxBatchBytes {
		return false
	}
	f.keys.Data = datum.AppendKey(f.keys.Data, value, f.Order)
	f.keys.End()
	return true
}

func (b *Batch) hash() bool {
	x := b.index
	byFirst := !x.Local && !x.Ranged() && slices.Equal(x.Routing, []int{0})
	b.Hashes = slices.Grow(b.Hashes[:0], b.Keys.Len())[:b.Keys.Len()]
	hashes, firsts := b.Hashes, &b.fields[0].keys
	for i := range hashes {
		var err error
		if first := firsts.At(i); byFirst && !isNull(first) {
			hashes[i] = xxhash.Sum64(first)
			if parts := x.Parts(hashes[i]); parts > 1 {
				hashes[i], err = x.hashOfPart(b.Keys.At(i), hashes[i], parts)
			}
		} else {
			hashes[i], err = x.Hash(b.Keys.At(i))
		}
		if err != nil {
			return false
		}
	}
	return true
}
