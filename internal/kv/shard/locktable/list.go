package locktable

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
)

// An Entry is one transaction's hold on a lock, or its wait for one: a row of PostgreSQL's pg_locks.
type Entry[T comparable] struct {
	Index base.IndexID
	Key   []byte
	Txn   T
	Mode  Mode
	// Blocker is the holder that the transaction waits for. It is zero if the lock is granted.
	Blocker T
	// Age is how long the transaction has waited or, if the lock is granted, how long it has held
	// locks in this table.
	Age time.Duration
}

// List returns up to limit entries. It begins with the locks that have waiters, and gives each
// lock's holders before its waiters, both in order.
func (t *Table[T]) List(limit int) (entries []Entry[T]) {
	now := time.Now()
	for _, contended := range [...]bool{true, false} {
		for _, l := range t.byKey {
			if len(entries) >= limit {
				return entries[:limit]
			}
			if contended != (len(l.stalled)+len(l.waiters) > 0) {
				continue
			}
			key := []byte(l.key.key)
			for _, h := range l.holders {
				if !slices.ContainsFunc(l.stalled, func(w *Waiter[T]) bool { return w.Txn == h.txn && w.Mode == l.modeOf(h) }) {
					entries = append(entries, Entry[T]{Index: l.key.index, Key: key, Txn: h.txn, Mode: l.modeOf(h), Age: now.Sub(h.since)})
				}
			}
			for _, s := range l.sharers {
				entries = append(entries, Entry[T]{Index: l.key.index, Key: key, Txn: s.txn, Mode: s.mode, Age: now.Sub(s.since)})
			}
			for _, w := range slices.Concat(l.stalled, l.waiters) {
				blocker := l.owner(&w.Request)
				if starving := l.yieldsTo(&w.Request); starving != nil {
					blocker = starving.Txn
				}
				entries = append(entries, Entry[T]{l.key.index, key, w.Txn, w.Mode, blocker, now.Sub(w.joined)})
			}
		}
	}
	return entries[:min(len(entries), limit)]
}

const (
	// maxHotKeys bounds the keys whose waits are counted.
	maxHotKeys = 32
	// HotWindow is about how far back those counts go. They decay exponentially.
	HotWindow = 10 * time.Second
	// coldWaits is the count below which a key is forgotten. A single wait takes HotWindow to reach it.
	coldWaits = 0.37
)

// A HotKey is a lock that requests have lately waited for.
type HotKey struct {
	Index   base.IndexID
	Key     []byte
	Waits   float64       // how many waits have ended in the last HotWindow
	Waited  time.Duration // their total length
	Waiters int           // at present
}

// hotKeys counts the waits for the most contended locks, by the Space-Saving algorithm: a new key
// takes the place of the one with the least waiting, and inherits its count so that it
// is not the next to go.
type hotKeys map[lockKey]*waitCount

type waitCount struct {
	waits, seconds float64
	inherited      float64 // seconds that count only when a key is chosen to be replaced
}

func (c *waitCount) rank() float64 { return c.seconds + c.inherited }

func (h hotKeys) record(key lockKey, waited time.Duration) {
	count := h[key]
	if count == nil {
		count = new(waitCount)
		if len(h) == maxHotKeys {
			coldest := slices.MinFunc(slices.Collect(maps.Keys(h)), func(a, b lockKey) int { return cmp.Compare(h[a].rank(), h[b].rank()) })
			count.inherited = h[coldest].rank()
			delete(h, coldest)
		}
		h[key] = count
	}
	count.waits++
	count.seconds += waited.Seconds()
}

// Age lets the counts of waits decay by the time that has passed since the last call.
func (t *Table[T]) Age(passed time.Duration) {
	kept := max(1-passed.Seconds()/HotWindow.Seconds(), 0)
	for key, count := range t.hot {
		*count = waitCount{count.waits * kept, count.seconds * kept, count.inherited * kept}
		if count.waits < coldWaits {
			delete(t.hot, key)
		}
	}
}

// HotKeys returns the locks that have lately been waited for, in no order.
func (t *Table[T]) HotKeys() (keys []HotKey) {
	for key, count := range t.hot {
		hot := HotKey{Index: key.index, Key: []byte(key.key), Waits: count.waits, Waited: time.Duration(count.seconds * float64(time.Second))}
		if l := t.byKey[key]; l != nil {
			hot.Waiters = len(l.stalled) + len(l.waiters)
		}
		keys = append(keys, hot)
	}
	return keys
}
