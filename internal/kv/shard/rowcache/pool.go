package rowcache

import (
	"sync"
	"sync/atomic"

	"ledgerline/internal/base/machine"
)

const (
	// pageBytes is about the size of a block of Pebble's cache. Both come from malloc, so a page
	// takes the place of a block that was evicted for it. malloc would not return that to the kernel.
	pageBytes = 8 << 10
	// loanPages is how many pages are borrowed at a time.
	loanPages = 32
	// maxPages is as many as a location can name.
	maxPages = 1 << 32 / (pageBytes / alignment)
)

type page [pageBytes]byte

// A Pool is the memory of a node's caches, which have equal shares of it. It is outside Go's heap,
// and none is taken until it is needed. A Pool is safe for concurrent use.
type Pool struct {
	limit  int // in pages
	borrow func(bytes int) (repay func())
	caches atomic.Int64

	mu    sync.Mutex
	taken int
	loans []func()
}

// NewPool returns a pool that calls borrow for the memory that it takes.
func NewPool(bytes int64, borrow func(bytes int) (repay func())) *Pool {
	return &Pool{limit: int(bytes / pageBytes), borrow: borrow}
}

// Bytes returns how much is in use.
func (p *Pool) Bytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.taken * pageBytes
}

func (p *Pool) share() int { return min(p.limit/int(max(1, p.caches.Load())), maxPages) }

// take returns a page of zeros, or nil if there is none.
func (p *Pool) take() *page {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.taken == p.limit {
		return nil
	}
	p.taken++
	if p.taken > len(p.loans)*loanPages {
		p.loans = append(p.loans, p.borrow(loanPages*pageBytes))
	}
	return (*page)(machine.Malloc(pageBytes))
}

func (p *Pool) give(given *page) {
	machine.Free(given[:])
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken--
	if last := len(p.loans) - 1; p.taken <= last*loanPages {
		p.loans[last]()
		p.loans = p.loans[:last]
	}
}
