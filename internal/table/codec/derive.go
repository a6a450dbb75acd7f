package codec

import (
	"sync"
	"time"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
	"ledgerline/internal/value/inverted"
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
	source     []datum.Datum // the row before its conversion, for an index of a target
	key, value []byte
	primaryKey []byte
	replaced   bool // it derives for rows that are being replaced, which no assert judges

	// See inverted.go.
	tokens  *inverted.Tokens
	entries []Entry
	twin    *Deriver
}

// NewDeriver returns a Deriver for a secondary index.
func (x *Index) NewDeriver() *Deriver {
	d := &Deriver{index: x, row: make([]datum.Datum, len(x.table.Columns))}
	if x.Inverted() {
		d.tokens = new(inverted.Tokens)
	}
	if x.ForTarget {
		d.source = make([]datum.Datum, len(d.row))
	}
	return d
}

// idleDerivers holds those that have been returned, with only the space for a row and a key.
var idleDerivers sync.Pool

// BorrowDeriver is NewDeriver for a few rows. The caller ends with Return.
func (x *Index) BorrowDeriver() *Deriver {
	if !x.Inverted() && !x.ForTarget {
		if d, ok := idleDerivers.Get().(*Deriver); ok && cap(d.row) >= len(x.table.Columns) {
			*d = Deriver{index: x, row: d.row[:len(x.table.Columns)], key: d.key[:0]}
			return d
		}
	}
	return x.NewDeriver()
}

// Return gives a borrowed Deriver back, after which its entries are not valid.
func (d *Deriver) Return() {
	clear(d.row)
	*d = Deriver{row: d.row, key: d.key}
	idleDerivers.Put(d)
}

// Derive returns the entry of the row that has the given primary entry, or
// false if the row lies outside a partial index. The entry is valid until the
// next call. An error that is expr.Interrupted does not mean that the row has
// no entry. For an inverted index, use Entries.
func (d *Deriver) Derive(env *expr.Env, primaryKey, stored []byte) (e Entry, indexed bool, err error) {
	indexed, err = d.deriveInto(&e, env, primaryKey, stored)
	if !indexed {
		return Entry{}, false, err
	}
	return e, true, nil
}

// DeriveReplaced is Derive for the stored row that a write replaces. It fails only if it cannot tell whether the row has an entry.
// The index's Asserts play no part: the row may have passed them at another time, or in another session.
func (d *Deriver) DeriveReplaced(env *expr.Env, primaryKey, stored []byte) (Entry, bool, error) {
	if err := d.index.checkMachine(); err != nil {
		return Entry{}, false, err
	}
	if len(d.index.Asserts) > 0 {
		d = d.Twin()
	}
	e, indexed, err := d.Derive(env, primaryKey, stored)
	if !expr.Interrupted(err) { // every node has met the same error, so the row never had an entry
		err = nil
	}
	return e, indexed, err
}

// deriveInto leaves e undefined unless it reports true.
func (d *Deriver) deriveInto(e *Entry, env *expr.Env, primaryKey, stored []byte) (bool, error) {
	if d.source != nil {
		return d.deriveForTarget(e, env, primaryKey, stored)
	}
	if err := d.index.inputs.Decode(stored, d.row); err != nil {
		return false, err
	}
	return d.entry(e, env, primaryKey)
}

// deriveForTarget derives the entry that a row will have once its table's Alteration is done.
func (d *Deriver) deriveForTarget(e *Entry, env *expr.Env, primaryKey, stored []byte) (_ bool, err error) {
	x, t := d.index, d.index.table
	if env != nil {
		defer env.ReleaseTo(env.Held())
	}
	if err := t.Decode(stored, d.source); err != nil {
		return false, err
	}
	if err := t.source.Alteration.Convert(env, d.row, d.source); err != nil {
		return false, err
	}
	if err := d.assert(env); err != nil {
		return false, err
	}
	if x.rows != t.Primary {
		return d.entry(e, env, primaryKey)
	}
	if d.primaryKey, _, err = t.Primary.AppendKey(env, d.primaryKey[:0], d.row); err != nil {
		return false, err
	}
	if !x.Primary {
		return d.entry(e, env, d.primaryKey)
	}
	if d.value, err = t.AppendRow(d.value[:0], d.row); err != nil {
		return false, err
	}
	hash, err := x.Hash(d.primaryKey)
	*e = Entry{Key: d.primaryKey, Value: d.value, Hash: hash}
	return err == nil, err
}

// assert enforces the index's Asserts on d.row. A job has no transaction, so its now() is the present.
func (d *Deriver) assert(env *expr.Env) error {
	if d.replaced || len(d.index.Asserts) == 0 {
		return nil
	}
	if env != nil && env.TransactionTime.IsZero() {
		env.TransactionTime = time.Now()
		env.StatementTime = env.TransactionTime
		defer func() { env.TransactionTime, env.StatementTime = time.Time{}, time.Time{} }()
	}
	return d.index.table.Enforce(env, d.index.Asserts, d.row)
}

// entry sets e to the entry of d.row.
func (d *Deriver) entry(e *Entry, env *expr.Env, primaryKey []byte) (bool, error) {
	x := d.index
	if err := x.checkMachine(); err != nil {
		return false, err
	}
	if inside, err := x.Predicate.Holds(env, d.row); !inside || err != nil {
		return false, err
	}
	if d.tokens != nil {
		err := d.invert(env, primaryKey)
		return err == nil, err
	}
	key, exempt, err := x.AppendKey(env, d.key[:0], d.row)
	if err != nil {
		return false, err
	}
	uniqueLen := 0
	if x.Unique && !exempt {
		uniqueLen = len(key)
	}
	d.key = append(key, primaryKey...)
	if invariant.Enabled {
		if _, rest, _, err := x.Split(d.key); err != nil || len(rest) != len(primaryKey) {
			invariant.Violated("an entry of index %q does not give back its primary key", x.Name)
		}
	}
	if len(x.stored) > 0 {
		d.value = x.value.Append(d.value[:0], d.row)
	}
	hash, err := x.Hash(d.key)
	e.Key, e.Value, e.Hash, e.UniqueLen = d.key, d.value, hash, uniqueLen
	return err == nil, err
}

// AppendKey appends the index's own key columns of a row. For the primary
// index that is the whole key. For exempt, see Split.
func (x *Index) AppendKey(env *expr.Env, dst []byte, row []datum.Datum) (key []byte, exempt bool, err error) {
	if env != nil {
		defer env.ReleaseTo(env.Held())
	}
	start := len(dst)
	for _, field := range x.Keys {
		value, err := field.Expr.Eval(env, row)
		if err != nil {
			return nil, false, err
		}
		if size := len(value.Text()); size > MaxRowBytes {
			return nil, false, x.keyTooLong(size)
		}
		exempt = exempt || value.IsNull()
		dst = datum.AppendKey(dst, value, field.Order)
		if size := len(dst) - start; size > MaxKeyBytes {
			return nil, false, x.keyTooLong(size)
		}
	}
	return dst, exempt && !x.NullsNotDistinct, nil
}

func (x *Index) checkMachine() error {
	if x.Machine != 0 && !x.Published && x.Machine != expr.Machine() {
		return pgerr.New(pgerr.NotInPrerequisiteState, "index %q cannot be rebuilt while the nodes differ in their arithmetic or their rules for time zones", x.Name).AsOurLimit()
	}
	if x.table.source != nil {
		return x.table.source.Alteration.CheckMachine()
	}
	return nil
}

func (x *Index) keyTooLong(size int) error {
	return pgerr.New(pgerr.ProgramLimitExceeded, "index row size %d exceeds maximum %d for index %q", size, MaxKeyBytes, x.Name).
		WithHint("Consider an index on an MD5 hash of the value.")
}
