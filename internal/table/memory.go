package table

import (
	"sync/atomic"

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

// take charges bytes to a transaction that holds some already.
func (b *budget) take(bytes, held int64) error {
	if b.used.Add(bytes) <= b.limit || held+bytes <= smallTransactionBytes {
		return nil
	}
	b.used.Add(-bytes)
	if held+bytes > b.limit {
		return pgerr.New(pgerr.ProgramLimitExceeded, "transaction is too large: this node has %d MB of memory for uncommitted writes", b.limit>>20).
			WithHint("%s Or give the node more --memory.", errTooLarge.Hint)
	}
	return pgerr.New(pgerr.OutOfMemory, "out of memory").
		WithDetail("Open transactions hold all %d MB that this node has for uncommitted writes.", b.limit>>20)
}

func (b *budget) giveBack(bytes int64) { b.used.Add(-bytes) }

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
