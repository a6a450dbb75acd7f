package txn

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"ledgerline/internal/base"
)

// The workers of a queue all try the same first rows, with SKIP LOCKED. If each asked a leader about each row,
// a job would cost as many calls as there are workers. So a gateway lists the rows that its transactions have
// claimed in that way, or are asking for, and its other transactions skip those at once. A row that is being asked
// for is locked, or gone, at the moment when its leader answers. So a statement that began before the question may skip it.
//
// A transaction must not skip a row that it has locked itself. So it uses the list only while all its locks are in it.

// maxClaims bounds the rows that one transaction lists.
const maxClaims = 256

type claim struct {
	index base.IndexID
	key   string
	mode  LockMode
}

func claimOf(l *Lock) claim { return claim{l.Index, string(l.Bytes), l.Mode} }

// A claimTable has a gateway's claims, each with its transaction.
type claimTable struct {
	mu       sync.Mutex
	owners   map[claim]claimOwner
	requests uint64 // numbers the calls of claim
}

type claimOwner struct {
	*claimant
	request uint64 // in which it asks for the row, or granted
}

const granted = math.MaxUint64

// A claimant is a transaction's part in that.
type claimant struct {
	claims   []claim
	unlisted bool // it may have other locks

	// Of its present statement:
	snapshot     base.Timestamp
	firstRequest uint64 // 0 until it has made one
}

// mayClaim reports whether a request is one for claims that are like the transaction's others.
func (c *claimant) mayClaim(locks []Lock, wait Wait) bool {
	if c.unlisted || wait != SkipLocked || len(locks) == 0 || len(c.claims)+len(locks) > maxClaims {
		return false
	}
	mode := locks[0].Mode
	if len(c.claims) > 0 {
		mode = c.claims[0].mode
	}
	return (mode == Exclusive || mode == ForUpdate) &&
		!slices.ContainsFunc(locks, func(l Lock) bool { return l.Mode != mode || l.Prefix || !l.Existing })
}

// claim lists the rows that a transaction is about to ask for, and marks the results of those that another has as Skipped.
func (t *claimTable) claim(c *claimant, locks []Lock, results []LockedEntry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.owners == nil {
		t.owners = map[claim]claimOwner{}
	}
	t.requests++
	c.firstRequest = cmp.Or(c.firstRequest, t.requests)
	for i := range locks {
		row := claimOf(&locks[i])
		owner, claimed := t.owners[row]
		if !claimed {
			t.owners[row], c.claims = claimOwner{c, t.requests}, append(c.claims, row)
		}
		results[i].Skipped = owner.claimant != c && owner.request > c.firstRequest
	}
}

// settle lists the rows that the transaction has got, and takes back its claims of the others.
func (t *claimTable) settle(c *claimant, locks []Lock, results []LockedEntry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range locks {
		row := claimOf(&locks[i])
		switch got, listed := results[i].Time != 0, t.owners[row].claimant == c; {
		case got && listed:
			t.owners[row] = claimOwner{c, granted}
		case got:
			t.owners[row], c.claims = claimOwner{c, granted}, append(c.claims, row)
		case listed:
			delete(t.owners, row)
		}
	}
	c.claims = slices.DeleteFunc(c.claims, func(row claim) bool { return t.owners[row].claimant != c })
}

// release takes back all of a transaction's claims.
func (t *claimTable) release(c *claimant) {
	if len(c.claims) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, row := range c.claims {
		if t.owners[row].claimant == c {
			delete(t.owners, row)
		}
	}
	c.claims = nil
}
