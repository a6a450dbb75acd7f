package table

import (
	"bytes"
	"maps"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/expr"
)

// A buffer holds a transaction's writes, as rows. It is a log that only grows
// at its end, so both a savepoint and what a statement sees are just lengths.
type buffer struct {
	env *expr.Env // of the statement that is running: see Statement.EvaluateIn

	writes      writeLog
	lockedReads []lockedRead
	undoneReads []lockedRead // taken out of lockedReads by truncate: their locks are kept, but the commit does not check them
	tables      []*bufferedTable
	moves       map[int]int // for a row whose primary key has changed: from the position of its deletion to that of its insertion
	movedFrom   map[int]int // the reverse

	payload int // bytes of keys and rows that a commit would send
	arena   arena
	scratch []byte
	memory  *quota.Quota
	charged int64
}

// A write is one version of one row.
type write struct {
	table *bufferedTable
	key   []byte
	row   []byte // nil if the row is deleted

	// The committed row that the transaction replaces, however often it has
	// written it since. Nil and 0 if there is none.
	base     []byte
	baseTime base.Timestamp

	previous   int32 // the position of the row's previous write, or none
	superseded bool
}

const none = -1

// A lockedRead is a row that was read under a lock. A change of leader loses
// locks, so the commit checks that the row is still the same.
type lockedRead struct {
	table *bufferedTable
	key   []byte
	time  base.Timestamp
}

// A bufferedTable finds one table's rows in the log.
type bufferedTable struct {
	*codec.Table     // as of the first write: its indexes may be out of date
	columns      int // no row lacks a volatile default among that many, from the first
	latest       rowFinder
	overlays     map[base.IndexID]*overlay
	checked      []checkedRows // in the order of their writes, and never empty
}

// The overheads are what a write and a locked read cost beyond their bytes: slots in a
// slice and a map, and at commit a txn.Write for the row and for an entry. A write's
// bytes are charged writeCopies times, for their copies in messages, logs and stores.
// Those are mostly on other nodes, but this node holds as many copies for them.
const (
	writeCopies        = 4
	writeOverhead      = 160
	lockedReadOverhead = 160
	moveOverhead       = 48
)

// find returns the part of the buffer that belongs to a table, or nil.
func (b *buffer) find(table *codec.Table) *bufferedTable {
	for _, t := range b.tables {
		if t.Primary.ID == table.Primary.ID {
			return t
		}
	}
	return nil
}

// open is find, but adds what is missing.
func (b *buffer) open(table *codec.Table) *bufferedTable {
	t := b.find(table)
	if t == nil {
		t = &bufferedTable{Table: table, columns: len(table.Columns), checked: []checkedRows{{writes: b.writes.len, table: table}}}
		b.tables = append(b.tables, t)
	}
	t.columns = min(t.columns, len(table.Columns))
	return t
}

// lookup returns the position of a row's last write among the first n, or
// none. The table may be nil.
func (b *buffer) lookup(t *bufferedTable, key []byte, n int) int {
	if t == nil {
		return none
	}
	position := t.latest.find(&b.writes, key)
	for position >= n {
		position = int(b.writes.at(position).previous)
	}
	return position
}

// last returns the position of a row's last write, or none.
func (b *buffer) last(t *bufferedTable, key []byte) int { return b.lookup(t, key, b.writes.len) }

// add appends a write, whose bytes must never change. It follows the row's
// write at the given position, if there is one, and inherits its base.
func (b *buffer) add(w write, previous int) error {
	payload, memory := b.payload+len(w.key)+len(w.row), writeCopies*(len(w.key)+len(w.row))+writeOverhead
	w.previous = int32(previous)
	if previous == none {
		memory += len(w.base)
	} else {
		p := b.writes.at(previous)
		if p.superseded || p.table != w.table {
			invariant.Violated("a write follows position %d, which is not its row's last write", previous)
		}
		w.base, w.baseTime = p.base, p.baseTime
		payload -= len(p.key) + len(p.row)
	}
	if payload > maxTransactionBytes {
		return errTooLarge
	}
	if err := b.charge(memory); err != nil {
		return err
	}
	if previous != none {
		b.writes.at(previous).superseded = true
	}
	w.table.latest.add(&b.writes, &w)
	b.writes.push(w)
	b.payload = payload
	return nil
}

// rewrite gives a row's only write another base and another new row.
func (b *buffer) rewrite(position int, base, row []byte) error {
	w := b.writes.at(position)
	if w.superseded || w.previous != none {
		invariant.Violated("the write at position %d is rewritten, but is not its row's only one", position)
	}
	if err := b.charge(len(base) + writeCopies*max(len(row)-len(w.row), 0)); err != nil {
		return err
	}
	b.payload += len(row) - len(w.row)
	w.base, w.row = base, row
	for _, o := range w.table.overlays {
		o.seen = min(o.seen, position)
	}
	return nil
}

// weight is what a commit counts toward the node's bound on the commits under way: its rows, and
// as much again for each few indexes, whose entries are not derived yet.
func (b *buffer) weight() int64 {
	const indexesPerCopy = 4
	indexes := 0
	for _, t := range b.tables {
		indexes = max(indexes, len(t.Secondary))
	}
	return int64(b.payload) * int64(1+indexes/indexesPerCopy)
}

// maxTransactionBytes bounds a transaction's rows with their entries in readable
// indexes. The rest of txn.MaxBatchBytes is for indexes that are being built or
// dropped, so that a change to an index does not lower the limit.
const maxTransactionBytes = 64 << 20

var errTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: it may write at most %d MB", maxTransactionBytes>>20).
	WithHint("Commit in smaller pieces. For COPY, set ledgerline.copy_batch_rows.")

// addLockedRead notes that the transaction relies on a row staying as it is.
func (b *buffer) addLockedRead(table *codec.Table, row txn.Entry) error {
	if err := b.charge(len(row.Key) + lockedReadOverhead); err != nil {
		return err
	}
	b.lockedReads = append(b.lockedReads, lockedRead{b.open(table), b.arena.copy(row.Key), row.Time})
	return nil
}

// hasLockedRead reports whether the transaction has read a row under a lock. It searches all such reads, undone ones too.
func (b *buffer) hasLockedRead(key txn.Key) bool {
	matches := func(r lockedRead) bool {
		return r.table.Primary.ID == key.Index && bytes.Equal(r.key, key.Bytes)
	}
	return slices.ContainsFunc(b.lockedReads, matches) || slices.ContainsFunc(b.undoneReads, matches)
}

// truncate undoes everything after a savepoint. The memory stays charged: the
// arena cannot give it back.
func (b *buffer) truncate(to Savepoint) {
	for b.writes.len > to.writes {
		w := b.writes.pop()
		w.table.latest.remove(&b.writes, &w)
		b.payload -= len(w.key) + len(w.row)
		if w.previous != none {
			p := b.writes.at(int(w.previous))
			p.superseded = false
			b.payload += len(p.key) + len(p.row)
		}
	}
	if b.writes.len == 0 && b.payload != 0 {
		invariant.Violated("an empty buffer counts %d bytes", b.payload)
	}
	maps.DeleteFunc(b.moves, func(_, position int) bool { return position >= to.writes })
	maps.DeleteFunc(b.movedFrom, func(position, _ int) bool { return position >= to.writes })
	kept := min(to.reads, len(b.lockedReads))
	b.undoneReads = append(b.undoneReads, b.lockedReads[kept:]...)
	b.lockedReads = b.lockedReads[:kept]
	for _, t := range b.tables {
		t.checked[0].writes = min(t.checked[0].writes, b.writes.len)
		t.checked = slices.DeleteFunc(t.checked, func(c checkedRows) bool { return c.writes > b.writes.len })
		for _, o := range t.overlays {
			o.seen = min(o.seen, b.writes.len)
		}
	}
}

func (b *buffer) charge(bytes int) error {
	if err := chargeWrites(b.memory, int64(bytes), b.charged); err != nil {
		return err
	}
	b.charged += int64(bytes)
	return nil
}

// chargeAtLeast raises the transaction's whole charge to some bytes, if it is less.
func (b *buffer) chargeAtLeast(bytes int64) error {
	if bytes <= b.charged {
		return nil
	}
	return b.charge(int(bytes - b.charged))
}

// release empties the buffer and returns its memory to the node.
func (b *buffer) release() {
	if b.charged > 0 {
		b.memory.Release(b.charged)
	}
	*b = buffer{memory: b.memory}
}
