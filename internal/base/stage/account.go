package stage

import (
	"context"
	"sync"
	"time"
)

// A Cause is what a user is told that a statement has waited for.
type Cause uint8

// A moment with several waits under way counts for the first of their causes. So Totals never exceed the time that has passed.
const (
	TimeQuorum Cause = iota
	Commit
	Locks
	Shards
	Queue
	causes
)

func (c Cause) String() string {
	return [...]string{"quorum", "commit", "locks", "shards", "admission"}[c]
}

// Totals has the time that was spent on each Cause.
type Totals [causes]time.Duration

// An Account adds up the waits of one client's statement. A nil Account counts nothing.
type Account struct {
	mu      sync.Mutex
	open    [causes]int32 // the waits under way
	began   time.Time     // of the statement
	settled time.Time     // up to which totals is complete
	totals  Totals
}

type accountKey struct{}

// WithAccount returns a context whose waits go into an Account. One serves a connection's statements in turn.
func WithAccount(ctx context.Context, a *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// AccountOf returns the Account of a context, or nil.
func AccountOf(ctx context.Context) *Account {
	a, _ := ctx.Value(accountKey{}).(*Account)
	return a
}

// Reset begins a statement.
func (a *Account) Reset(now time.Time) {
	if a != nil {
		a.mu.Lock()
		a.began, a.settled, a.totals = now, now, Totals{}
		a.mu.Unlock()
	}
}

// Read returns how long the statement has run, and its waits.
func (a *Account) Read(now time.Time) (took time.Duration, waits Totals) {
	if a != nil {
		a.mu.Lock()
		a.settle(now)
		took, waits = now.Sub(a.began), a.totals
		a.mu.Unlock()
	}
	return took, waits
}

func (a *Account) change(cause Cause, by int32, now time.Time) {
	if a != nil {
		a.mu.Lock()
		a.settle(now)
		a.open[cause] += by
		a.mu.Unlock()
	}
}

func (a *Account) settle(now time.Time) {
	passed := now.Sub(a.settled)
	if passed <= 0 { // another goroutine has read the clock later, and come first
		return
	}
	a.settled = now
	for cause, waits := range a.open {
		if waits > 0 {
			a.totals[cause] += passed
			return
		}
	}
}
