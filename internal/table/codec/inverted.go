package codec

import (
	"bytes"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

const (
	// maxEntriesBytes bounds the entries of one row in one inverted index, counting entryBytes for each besides its key.
	// A transaction must be able to replace them all.
	maxEntriesBytes = 16 << 20
	entryBytes      = 96

	// tokenWork is what it takes to find a value's tokens, for each of its bytes.
	tokenWork = 32
)

// tokenField stands for all the keys of an inverted index, in its Fields.
var tokenField = catalog.Key{Expr: expr.NewConst(datum.NewText(""), datum.Bytea.Type())}

// Entries is Derive for any index: it returns all of a row's entries, in order. They are valid until the next call.
func (d *Deriver) Entries(env *expr.Env, primaryKey, stored []byte) ([]Entry, error) {
	var e Entry
	if indexed, err := d.deriveInto(&e, env, primaryKey, stored); !indexed {
		return nil, err
	} else if d.tokens == nil {
		d.entries = append(d.entries[:0], e)
	}
	return d.entries, nil
}

// invert sets d.entries to those of d.row in an inverted index.
func (d *Deriver) invert(env *expr.Env, primaryKey []byte) error {
	var meter *expr.Meter
	if env != nil {
		meter = &env.Meter
		defer env.ReleaseTo(env.Held())
	}
	d.tokens.Reset()
	for column, key := range d.index.Keys {
		value, err := key.Expr.Eval(env, d.row)
		if err == nil {
			err = meter.Reserve(key.Tokens.Memory(value))
		}
		if err == nil {
			err = meter.Step(tokenWork * len(value.Text()))
		}
		if err != nil {
			return err
		}
		d.tokens.Add(column, key.Tokens, value)
	}
	tokens, size := d.tokens.Sorted(), 0
	for _, token := range tokens {
		size += len(token) + len(primaryKey)
	}
	if size+len(tokens)*entryBytes > maxEntriesBytes {
		return pgerr.New(pgerr.ProgramLimitExceeded, "a row has too many entries for index %q: %d", d.index.Name, len(tokens))
	}
	hash, err := d.index.rows.Hash(primaryKey)
	if err == nil {
		err = meter.Reserve(size + len(tokens)*entryBytes)
	}
	if err != nil {
		return err
	}
	d.key, d.entries = slices.Grow(d.key[:0], size), slices.Grow(d.entries[:0], len(tokens))[:len(tokens)]
	for i, token := range tokens {
		start := len(d.key)
		d.key = append(append(d.key, token...), primaryKey...)
		d.entries[i].Key, d.entries[i].Hash = d.key[start:len(d.key):len(d.key)], hash
	}
	return nil
}

// Pairs calls visit for each key that is among two versions of a row's entries, with nil for the version that lacks it.
func Pairs(before, after []Entry, visit func(before, after *Entry) error) (err error) {
	for len(before)+len(after) > 0 && err == nil {
		switch {
		case len(after) == 0 || len(before) > 0 && bytes.Compare(before[0].Key, after[0].Key) < 0:
			err, before = visit(&before[0], nil), before[1:]
		case len(before) == 0 || !bytes.Equal(before[0].Key, after[0].Key):
			err, after = visit(nil, &after[0]), after[1:]
		default:
			err, before, after = visit(&before[0], &after[0]), before[1:], after[1:]
		}
	}
	return err
}

// withoutValues returns a primary index as it looks to a search that fetches no rows.
func (x *Index) withoutValues() *Index {
	keys := &Index{Index: x.Index, Fields: x.Fields, table: x.table, rows: x}
	for _, field := range x.Fields {
		if field.Expr.Type.KeyIsExact() {
			keys.covered = append(keys.covered, field.Expr.Index)
		}
	}
	keys.covered = distinct(keys.covered)
	keys.reader = keys.Reader(keys.covered)
	return keys
}

// Twin returns a second Deriver of the same index, for the version of a row that a write replaces. It ignores the Asserts, as DeriveReplaced does.
func (d *Deriver) Twin() *Deriver {
	if d.twin == nil {
		d.twin = d.index.NewDeriver()
		d.twin.replaced = true
	}
	return d.twin
}

// SameInputs reports whether two versions of a row are sure to have the same entries.
func (d *Deriver) SameInputs(before, after []byte) bool {
	inputs, old := d.index.inputs, d.Twin().row
	return d.source == nil && inputs.Decode(before, old) == nil && inputs.Decode(after, d.row) == nil && slices.Equal(old, d.row)
}
