package table

import (
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A buffer holds a transaction's writes, as rows. It is a log that only grows
// at its end, so both a savepoint and what a statement sees are just lengths.
type buffer struct {
	writes      writeLog
	lockedReads []lockedRead
	tables      []*bufferedTable

	payload int // bytes of keys and rows that a commit would send
	arena   arena
	scratch []byte
	budget  *budget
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
	baseTime clock.Timestamp

	previous   int32 // the position of the row's previous write, or none
	superseded bool
}

const none = -1

// A lockedRead is a row that was read under a lock. A change of leader loses
// locks, so the commit checks that the row is still the same.
type lockedRead struct {
	table *bufferedTable
	key   []byte
	time  clock.Timestamp
}

// A bufferedTable finds one table's rows in the log.
type bufferedTable struct {
	*codec.Table // as of the first write: its indexes may be out of date
	latest       rowFinder
	overlays     map[store.IndexID]*overlay
}

// What a write and a locked read cost beyond their bytes: a slot in a slice
// that has room to grow, a slot in a map, and at commit a txn.Write for the row
// and for an entry. A write's bytes are charged for their copies too, in messages,
// logs and stores: this node holds as much of others' commits as they do of its.
const (
	writeCopies        = 4
	writeOverhead      = 160
	lockedReadOverhead = 160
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
		t = &bufferedTable{Table: table}
		b.tables = append(b.tables, t)
	}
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
	if w.previous = int32(previous); previous == none {
		memory += len(w.base)
	} else {
		p := b.writes.at(previous)
		w.base, w.baseTime = p.base, p.baseTime
		payload -= len(p.key) + len(p.row)
	}
	if payload > txn.MaxBatchBytes {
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

var errTooLarge = pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: it may write at most %d MB", txn.MaxBatchBytes>>20).
	WithHint("Commit in smaller pieces. For COPY, set ledgerline.copy_batch_rows.")

// addLockedRead notes that the transaction relies on a row staying as it is.
func (b *buffer) addLockedRead(table *codec.Table, row txn.Entry) error {
	if err := b.charge(len(row.Key) + lockedReadOverhead); err != nil {
		return err
	}
	b.lockedReads = append(b.lockedReads, lockedRead{b.open(table), b.arena.copy(row.Key), row.Time})
	return nil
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
	b.lockedReads = b.lockedReads[:min(to.reads, len(b.lockedReads))]
	for _, t := range b.tables {
		for _, o := range t.overlays {
			o.seen = min(o.seen, b.writes.len)
		}
	}
}

func (b *buffer) charge(bytes int) error {
	if err := b.budget.take(int64(bytes), b.charged); err != nil {
		return err
	}
	b.charged += int64(bytes)
	return nil
}

// release empties the buffer and returns its memory to the node.
func (b *buffer) release() {
	if b.charged > 0 {
		b.budget.giveBack(b.charged)
	}
	*b = buffer{budget: b.budget}
}
