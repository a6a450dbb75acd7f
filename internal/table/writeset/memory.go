package writeset

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
)

// The overheads are what a write and a locked read cost beyond their bytes: slots in a
// slice and a map, and at commit a txn.Write for the row and for an entry. A write's
// bytes are charged writeCopies times, for their copies in messages, logs and stores.
// Those are mostly on other nodes, but this node holds as many copies for them.
const (
	writeCopies        = 4
	writeOverhead      = 160
	lockedReadOverhead = 160
)

// SmallBytes is what a transaction may hold even when the quota is
// spent, so that a bulk load cannot starve one-row writes. The limit on
// connections bounds the excess.
const SmallBytes = 32 << 10

// chargeWrites charges bytes of uncommitted writes to a transaction that holds some
// already. A transaction may use as much of the quota's last quarter as it holds.
// Otherwise, when many loads compete, new ones would take the memory that nearly finished
// ones need, and none would finish.
func chargeWrites(q *quota.Quota, bytes, held int64) error {
	if held+bytes <= writeCopies*SmallBytes {
		q.Charge(bytes)
		return nil
	}
	taken := q.TryAcquireWithin(bytes, q.Limit()/4*3+held+bytes)
	if taken {
		return nil
	}
	if held+bytes > q.Limit() {
		return pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: this node has %d MB of memory for uncommitted writes", q.Limit()>>20).
			WithHint("%s Or give the node more --memory.", ErrTooLarge.Hint)
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory").
		WithDetail("Open transactions hold too much of the %d MB that this node has for uncommitted writes.", q.Limit()>>20)
}

// ChargeLocks comes before a call for locks. A lock takes memory at its leader, and here as a grant. The charge for a write
// or a locked read covers about one, so the transaction pays only for the locks that its other charges do not cover.
func (b *Buffer) ChargeLocks(locks []txn.Lock) error {
	bytes := b.lockBytes
	for i := range locks {
		if !locks[i].Existing && locks[i].Mode != txn.Peek { // the lock on a row that exists goes with a locked read
			bytes += int64(2*len(locks[i].Bytes) + lockedReadOverhead)
		}
	}
	if err := b.ChargeAtLeast(bytes); err != nil {
		return err
	}
	b.lockBytes = bytes
	return nil
}

// Charge counts memory that the transaction holds until Release.
func (b *Buffer) Charge(bytes int) error {
	if err := chargeWrites(b.memory, int64(bytes), b.charged); err != nil {
		return err
	}
	b.charged += int64(bytes)
	return nil
}

// ChargeAtLeast raises the transaction's whole charge to some bytes, if it is less.
func (b *Buffer) ChargeAtLeast(bytes int64) error {
	if bytes <= b.charged {
		return nil
	}
	return b.Charge(int(bytes - b.charged))
}

// ChargeFor returns what so many inserted rows, with so many bytes in all, are charged.
func ChargeFor(rows, bytes int) int64 { return int64(writeCopies*bytes + writeOverhead*rows) }

// Charged returns the memory that the transaction holds.
func (b *Buffer) Charged() int64 { return b.charged }

// Discard removes the writes from a position on, which must be inserts that nothing refers to, and returns their memory.
func (b *Buffer) Discard(from int) {
	rows, bytes := b.writes.len-from, 0
	for position := from; position < b.writes.len; position++ {
		bytes += len(b.At(position).Key) + len(b.At(position).Row)
	}
	b.Truncate(from, len(b.lockedReads))
	b.writes.shrink()
	b.memory.Release(ChargeFor(rows, bytes))
	b.charged -= ChargeFor(rows, bytes)
}

// MemoryLimit returns the node's memory for the uncommitted writes of all its transactions.
func (b *Buffer) MemoryLimit() int64 { return b.memory.Limit() }

// Copy returns a copy of data that lasts as long as the buffer, as Add and Insert need.
func (b *Buffer) Copy(data []byte) []byte { return b.arena.Copy(data) }

// An Arena keeps many small byte strings in few allocations.
type Arena struct{ chunk []byte }

// Chunks double between these sizes, so a one-row write stays cheap.
const (
	minChunkBytes = 256
	maxChunkBytes = 64 << 10
)

// Copy returns a copy of data that will never change.
func (a *Arena) Copy(data []byte) []byte {
	if len(data) > cap(a.chunk)-len(a.chunk) {
		size := min(max(2*cap(a.chunk), minChunkBytes), maxChunkBytes)
		a.chunk = make([]byte, 0, max(size, len(data)))
	}
	start := len(a.chunk)
	a.chunk = append(a.chunk, data...)
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}
