// Package writeset holds what a transaction has written, as rows, and what it has read under locks, until it
// commits. It reaches no shard and no lease: package table decides what to write, and derives the commit from it.
//
//	b := writeset.New(memory)
//	key, row, _ := b.Encode(env, orders, values, txn.Entry{}, len(values))
//	b.Insert(b.Open(orders), key, row)
//	for w := range b.Outcome(b.Find(orders)) { ... }
//	b.Release()
//
// Invariants:
//
//  1. A write keeps its position until Truncate removes it.
//  2. A row's writes form a chain, in which all but the last are superseded, and all have the base of the first.
//  3. The payload is the sum of the keys and rows of the writes that are not superseded.
//  4. Memory that is charged stays charged until Release, unless Discard removes its writes.
package writeset

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Buffer holds a transaction's writes, as rows. It is a log that only grows
// at its end, so both a savepoint and what a statement sees are just lengths.
type Buffer struct {
	writes      writeLog
	lockedReads []LockedRead
	undoneReads []LockedRead // taken out of lockedReads by Truncate: their locks are kept, but the commit does not check them
	tables      []*Table
	moves       map[int]int // for a row whose primary key has changed: from the position of its deletion to that of its insertion
	movedFrom   map[int]int // the reverse

	payload   int // bytes of keys and rows that a commit would send
	arena     Arena
	scratch   []byte
	memory    *quota.Quota
	charged   int64
	lockBytes int64 // see ChargeLocks
}

// New returns an empty buffer that draws on the node's memory for uncommitted writes. It must end in Release.
func New(memory *quota.Quota) Buffer { return Buffer{memory: memory} }

// Len returns the number of writes, which is the position of the next.
func (b *Buffer) Len() int { return b.writes.len }

// At returns the write at a position.
func (b *Buffer) At(position int) *Write { return b.writes.at(position) }

// Payload returns the bytes of keys and rows that a commit would send.
func (b *Buffer) Payload() int { return b.payload }

// Tables returns the tables that have, or have had, writes or locked reads. The caller must not change the list.
func (b *Buffer) Tables() []*Table { return b.tables }

// A Write is one version of one row. Only the Buffer changes one that it holds.
type Write struct {
	Table *Table
	Key   []byte
	Row   []byte // nil if the row is deleted

	// The committed row that the transaction replaces, however often it has
	// written it since. Nil and 0 if there is none.
	Base     []byte
	BaseTime base.Timestamp

	previous   int32 // the position of the row's previous write, or None
	superseded bool
}

// Previous returns the position of the row's previous write, or None.
func (w *Write) Previous() int { return int(w.previous) }

// Superseded reports whether the row has a later write.
func (w *Write) Superseded() bool { return w.superseded }

// None stands for a position that does not exist.
const None = -1

// A Table finds one table's rows in the log.
type Table struct {
	*codec.Table     // as of the first write: its indexes may be out of date
	columns      int // no row lacks a volatile default among that many, from the first
	latest       rowFinder
	overlays     map[base.IndexID]*overlay
	checked      []Check // in the order of their writes, and never empty
	statements   []int32 // see NoteStatement

	// Storage for a transaction that writes one row, which saves allocations.
	firstCheck  [1]Check
	firstRising [1]int32
	firstTable  [1]*Table
	firstWrite  [1]Write
}

// Rows returns how many of the table's rows have been written.
func (t *Table) Rows() int { return t.latest.rows }

// Find returns the part of the buffer that belongs to a table, or nil.
func (b *Buffer) Find(table *codec.Table) *Table {
	for _, t := range b.tables {
		if t.Primary.ID == table.Primary.ID {
			return t
		}
	}
	return nil
}

// Open is Find, but adds what is missing.
func (b *Buffer) Open(table *codec.Table) *Table {
	t := b.Find(table)
	if t == nil {
		t = &Table{Table: table, columns: len(table.Columns)}
		t.checked, t.latest.rising = append(t.firstCheck[:0], Check{Writes: b.writes.len, Table: table}), t.firstRising[:0]
		if b.tables == nil && b.writes.len == 0 {
			b.tables, b.writes.first = t.firstTable[:0], t.firstWrite[:0]
		}
		b.tables = append(b.tables, t)
	}
	t.columns = min(t.columns, len(table.Columns))
	return t
}

// Lookup returns the position of a row's last write among the first n, or
// None. The table may be nil.
func (b *Buffer) Lookup(t *Table, key []byte, n int) int {
	if t == nil {
		return None
	}
	position := t.latest.find(&b.writes, key)
	for position >= n {
		position = int(b.writes.at(position).previous)
	}
	return position
}

// Last returns the position of a row's last write, or None.
func (b *Buffer) Last(t *Table, key []byte) int { return b.Lookup(t, key, b.writes.len) }

// Add appends a write, whose bytes must never change. It follows the row's
// write at the given position, if there is one, and inherits its base.
func (b *Buffer) Add(w Write, previous int) error {
	payload, memory := b.payload+len(w.Key)+len(w.Row), writeCopies*(len(w.Key)+len(w.Row))+writeOverhead
	w.previous = int32(previous)
	if previous == None {
		memory += len(w.Base)
	} else {
		p := b.writes.at(previous)
		if p.superseded || p.Table != w.Table {
			invariant.Violated("a write follows position %d, which is not its row's last write", previous)
		}
		w.Base, w.BaseTime = p.Base, p.BaseTime
		payload -= len(p.Key) + len(p.Row)
	}
	if payload > MaxBytes {
		return ErrTooLarge
	}
	if err := b.Charge(memory); err != nil {
		return err
	}
	if previous != None {
		b.writes.at(previous).superseded = true
	}
	w.Table.latest.add(&b.writes, &w)
	b.writes.push(w)
	b.payload = payload
	return nil
}

// Insert adds a row, whose bytes must never change, unless the buffer has one under its key.
func (b *Buffer) Insert(t *Table, key, row []byte) error {
	previous := b.Last(t, key)
	if previous != None && b.writes.at(previous).Row != nil {
		return t.Primary.Duplicate(key)
	}
	return b.Add(Write{Table: t, Key: key, Row: row}, previous)
}

// Encode returns a row's primary entry. old is the version that an UPDATE replaces. No column after
// the first assigned ones has been assigned.
func (b *Buffer) Encode(env *expr.Env, t *codec.Table, values []datum.Datum, old txn.Entry, assigned int) (key, row []byte, err error) {
	if b.scratch == nil {
		b.scratch = make([]byte, 0, minChunkBytes)
	}
	if key, _, err = t.Primary.AppendKey(env, b.scratch[:0], values); err != nil {
		return nil, nil, err
	}
	n := len(key)
	b.scratch, err = t.AppendRow(key, values)
	if err != nil && allowsWideRows(env) {
		b.scratch, err = t.AppendRestoredRow(key, values)
	}
	if err != nil {
		return nil, nil, err
	}
	remainder := codec.RemainderOf(old.Value, len(t.Columns), old.Time)
	if !bytes.Equal(key, old.Key) {
		remainder.Inserted = 0 // the row is new under its key
	}
	if t.LacksDefaults(remainder.Columns) {
		assigned = len(t.Columns)
	}
	b.scratch = append(b.scratch[:n], remainder.AppendSparing(b.scratch[n:], len(t.Columns), assigned)...)
	both := b.scratch
	if len(both) > maxChunkBytes && cap(both)-len(both) < len(both)/16 {
		b.scratch = nil // a wide row would get a chunk of its own anyway
	} else {
		both = b.arena.Copy(both)
	}
	return both[:n:n], both[n:], nil
}

// A RestoringSession is an expr.Env.Session that may be loading a backup.
type RestoringSession interface{ AllowsWideRows() bool }

func allowsWideRows(env *expr.Env) bool {
	if env == nil {
		return false
	}
	session, ok := env.Session.(RestoringSession)
	return ok && session.AllowsWideRows()
}

// Outcome yields the last write of each of a table's rows, leaving out rows
// that the transaction inserted and deleted again.
func (b *Buffer) Outcome(table *Table) iter.Seq[*Write] {
	return func(yield func(*Write) bool) {
		for i := range b.writes.len {
			w := b.writes.at(i)
			if w.Table == table && !w.superseded && (w.Row != nil || w.Base != nil) && !yield(w) {
				return
			}
		}
	}
}

// LastWrites yields the writes to a table between two positions that are their rows' last.
func (b *Buffer) LastWrites(table *codec.Table, from, to int) iter.Seq2[int, *Write] {
	return func(yield func(int, *Write) bool) {
		for rows, position := b.Find(table), from; rows != nil && position < to; position++ {
			if w := b.writes.at(position); w.Table == rows && !w.superseded && !yield(position, w) {
				return
			}
		}
	}
}

// KeysWrittenSince counts the rows whose last write is at a position or after it.
func (b *Buffer) KeysWrittenSince(position int) (keys int) {
	for ; position < b.writes.len; position++ {
		if !b.writes.at(position).superseded {
			keys++
		}
	}
	return keys
}

// Weight is what a commit counts toward the node's bound on the commits under way: its rows, and
// as much again for each few indexes, whose entries are not derived yet.
func (b *Buffer) Weight() int64 {
	const indexesPerCopy, perInverted = 4, 16
	indexes := 0
	for _, t := range b.tables {
		count := len(t.Secondary)
		for _, index := range t.Secondary {
			if index.Inverted() {
				count += perInverted
			}
		}
		indexes = max(indexes, count)
	}
	return int64(b.payload) * int64(1+indexes/indexesPerCopy)
}

// MaxBytes bounds a transaction's rows with their entries in readable
// indexes. The rest of txn.MaxBatchBytes is for indexes that are being built or
// dropped, so that a change to an index does not lower the limit.
const MaxBytes = 64 << 20

// ErrTooLarge refuses a transaction that passes MaxBytes.
var ErrTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: it may write at most %d MB", MaxBytes>>20).
	WithHint("Run a large UPDATE or DELETE with ledgerline.run_in_batches(). For a COPY into a table that has rows, set ledgerline.copy_batch_rows.")

// Truncate goes back to so many writes and locked reads. The memory stays charged: the
// arena cannot give it back.
func (b *Buffer) Truncate(writes, reads int) {
	for b.writes.len > writes {
		w := b.writes.pop()
		w.Table.latest.remove(&b.writes, &w)
		b.payload -= len(w.Key) + len(w.Row)
		if w.previous != None {
			p := b.writes.at(int(w.previous))
			p.superseded = false
			b.payload += len(p.Key) + len(p.Row)
		}
	}
	if b.writes.len == 0 && b.payload != 0 {
		invariant.Violated("an empty buffer counts %d bytes", b.payload)
	}
	maps.DeleteFunc(b.moves, func(_, position int) bool { return position >= writes })
	maps.DeleteFunc(b.movedFrom, func(position, _ int) bool { return position >= writes })
	kept := min(reads, len(b.lockedReads))
	b.undoneReads = append(b.undoneReads, b.lockedReads[kept:]...)
	b.lockedReads = b.lockedReads[:kept]
	for _, t := range b.tables {
		t.checked[0].Writes = min(t.checked[0].Writes, b.writes.len)
		t.checked = slices.DeleteFunc(t.checked, func(c Check) bool { return c.Writes > b.writes.len })
		for _, o := range t.overlays {
			o.seen = min(o.seen, b.writes.len)
		}
	}
}

// Release empties the buffer and returns its memory to the node.
func (b *Buffer) Release() {
	if b.charged > 0 {
		b.memory.Release(b.charged)
	}
	*b = Buffer{memory: b.memory}
}
