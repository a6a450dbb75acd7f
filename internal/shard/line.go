package shard

import (
	"slices"
	"time"

	"ledgerline/internal/clock"
)

const (
	// lockPatience is how long a request waits for a lock before it returns to
	// its gateway with the holder's name, to look for a deadlock or a dead holder.
	lockPatience = 200 * time.Millisecond
	// It waits that long again for each shortLine of waiters ahead of it, up to
	// maxLockPatience. Those at the front find a dead holder, and the comings and
	// goings of thousands would take all the node's time.
	shortLine       = 4
	maxLockPatience = 10 * time.Second

	// gatherTime is how long the rewrites in a long line are held back.
	gatherTime = lockPatience / 4
)

// A waiter's turn goes by since, so it keeps its place when it comes back to wait again.
type waiter struct {
	txn     ID
	since   clock.Timestamp
	brief   bool    // it is a rewrite, which has the lock for no round trip
	intent  *intent // if it may join a convoy
	joined  time.Time
	away    time.Time // when a member of a convoy left with its forecast, until it is back
	granted chan struct{}
}

// A line is the waiters for one lock. They are served in turn, unless more than
// shortLine of them are transactions, each of which has the lock for several round
// trips. The rewrites then go in batches. Left in line, they would run out of
// patience and come back as transactions. Let through one by one, each would
// cost the next transaction a round of replication.
type line struct {
	waiters []*waiter // in turn
	batch   int       // so many at the front have been let through: rewrites, or a convoy
	owed    bool      // a transaction goes before the next batch
}

// join puts a waiter in line, and returns how long it is to wait there.
func (l *line) join(w *waiter) (patience time.Duration) {
	turn := len(l.waiters)
	for turn > l.batch && l.waiters[turn-1].since > w.since {
		turn--
	}
	l.waiters = slices.Insert(l.waiters, turn, w)
	if w.brief {
		return lockPatience // its gateway holds a schema lease meanwhile
	}
	ahead := turn - l.batch // a convoy does not look for a dead holder
	return min(lockPatience*time.Duration(1+ahead/shortLine), maxLockPatience)
}

// leave takes a waiter out, and reports whether it was still in line.
func (l *line) leave(w *waiter) bool {
	i := slices.Index(l.waiters, w)
	if i >= 0 {
		l.take(i)
	}
	return i >= 0
}

// letThrough puts a waiter ahead of all but those let through before it.
func (l *line) letThrough(w *waiter) {
	l.waiters = slices.Insert(l.waiters, l.batch, w)
	l.batch++
}

// intending returns the first so many waiters that may join a convoy.
func (l *line) intending(most int) (found []*waiter) {
	for _, w := range l.waiters {
		if w.intent != nil && len(found) < most {
			found = append(found, w)
		}
	}
	return found
}

func (l *line) take(i int) *waiter {
	if i < l.batch {
		l.batch--
	}
	w := l.waiters[i]
	l.waiters = slices.Delete(l.waiters, i, i+1)
	return w
}

// next takes out the waiter whose turn it is. There must be one.
func (l *line) next(now time.Time) *waiter {
	if l.batch > 0 || len(l.waiters) <= shortLine {
		return l.take(0)
	}
	var rewrites []*waiter
	for _, w := range l.waiters {
		if w.brief {
			rewrites = append(rewrites, w)
		}
	}
	switch {
	case len(l.waiters)-len(rewrites) <= shortLine:
		return l.take(0)
	case l.owed || len(rewrites) == 0 || now.Sub(rewrites[0].joined) < gatherTime:
		l.owed = false
		return l.take(slices.IndexFunc(l.waiters, func(w *waiter) bool { return !w.brief }))
	}
	others := slices.DeleteFunc(l.waiters, func(w *waiter) bool { return w.brief })
	l.waiters, l.batch, l.owed = slices.Insert(others, 0, rewrites...), len(rewrites), true
	return l.take(0)
}
