package table

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ledgerline/internal/pgerr"
)

// A budget bounds the memory of all the node's uncommitted writes.
type budget struct {
	limit int64
	used  atomic.Int64
}

// smallTransactionBytes is what a transaction may hold even when the budget is
// spent, so that a bulk load cannot starve one-row writes. The limit on
// connections bounds the excess.
const smallTransactionBytes = 32 << 10

// take charges bytes to a transaction that holds some already. The last quarter
// is open to each in proportion to what it holds. Otherwise, when many loads
// compete, newcomers would take what those that are nearly done need, and none
// would finish.
func (b *budget) take(bytes, held int64) error {
	if b.used.Add(bytes) <= min(b.limit, b.limit/4*3+held+bytes) || held+bytes <= writeCopies*smallTransactionBytes {
		return nil
	}
	b.used.Add(-bytes)
	if held+bytes > b.limit {
		return pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: this node has %d MB of memory for uncommitted writes", b.limit>>20).
			WithHint("%s Or give the node more --memory.", errTooLarge.Hint)
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory").
		WithDetail("Open transactions hold too much of the %d MB that this node has for uncommitted writes.", b.limit>>20)
}

func (b *budget) giveBack(bytes int64) { b.used.Add(-bytes) }

// A commitRoom bounds the bytes of the large commits that a gateway has under
// way. Each is copied several times on its way to three stores, on nodes that
// cannot refuse it. They wait their turn, and one that is larger than the room
// goes alone.
type commitRoom struct {
	bytes int64
	*semaphore.Weighted
}

// enter returns what to release afterwards.
func (r commitRoom) enter(ctx context.Context, payload int) (taken int64, err error) {
	if payload <= smallTransactionBytes {
		return 0, nil
	}
	if taken = min(int64(payload), r.bytes); r.Acquire(ctx, taken) != nil {
		return 0, context.Cause(ctx)
	}
	return taken, nil
}

// A scanRoom divides memory among the long scans: those that need a second round.
type scanRoom struct {
	bytes int64
	scans atomic.Int64
}

// roundsPerScan is what a scan takes of memory, in rounds: the two that it may
// hold, the rows that it looks up, and a page's copies on their way to it.
const roundsPerScan = 4

// enter counts a long scan, unless the rounds of all are as small as they can be.
func (r *scanRoom) enter() error {
	most := r.bytes / (roundsPerScan * minRoundBytes)
	if r.scans.Add(1) <= most {
		return nil
	}
	r.scans.Add(-1)
	return pgerr.New(pgerr.OutOfMemory, "out of memory for a scan").
		WithDetail("This node has memory for %d long scans at once.", most).
		WithHint("Try again after a pause, or give the node more --memory.")
}

// roundBytes returns what a scan may ask for now.
func (r *scanRoom) roundBytes() int {
	return int(min(max(r.bytes/(roundsPerScan*max(r.scans.Load(), 1)), minRoundBytes), maxRoundBytes))
}

// An arena keeps many small byte strings in few allocations.
type arena struct{ chunk []byte }

// Chunks double between these sizes, so a one-row write stays cheap.
const (
	minChunkBytes = 256
	maxChunkBytes = 64 << 10
)

// copy returns a copy of data that will never change.
func (a *arena) copy(data []byte) []byte {
	if len(data) > cap(a.chunk)-len(a.chunk) {
		size := min(max(2*cap(a.chunk), minChunkBytes), maxChunkBytes)
		a.chunk = make([]byte, 0, max(size, len(data)))
	}
	start := len(a.chunk)
	a.chunk = append(a.chunk, data...)
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}
