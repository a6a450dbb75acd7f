// Package heat measures how often a shard's keys are used, at a cost that a cached read does not notice.
//
// Every use is counted, and a random few are sampled for their keys. The samples go into a small table by the
// Space-Saving algorithm: a new key replaces the rarest, and inherits its rank but not its count. So a key that has
// more than one in maxKeys of the samples is always listed, and no key is credited with the uses of another.
package heat

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/base"
)

const (
	// A reading covers the last one to two periods.
	period  = 5 * time.Second
	maxKeys = 32
)

// A Meter counts the uses of keys. Its zero value is ready for use. It is not safe for concurrent use.
type Meter struct {
	untilSample       int
	current, previous tally
}

type tally struct {
	began time.Time
	uses  int
	keys  []entry
}

type entry struct {
	index      base.IndexID
	key        []byte
	uses, rank int
}

// Count counts one use, and looks at the key of about one in so many.
func (m *Meter) Count(index base.IndexID, key []byte, oneIn int) {
	m.current.uses++
	m.untilSample--
	if m.untilSample < 0 {
		m.untilSample = rand.IntN(2*oneIn - 1) // a fixed step could miss a key that comes at the same step
		m.current.add(index, key, oneIn)
	}
}

// Add counts several uses of a key.
func (m *Meter) Add(index base.IndexID, key []byte, uses int) {
	m.current.uses += uses
	m.current.add(index, key, uses)
}

// AddUnnamed counts uses whose keys are not looked at.
func (m *Meter) AddUnnamed(uses int) { m.current.uses += uses }

func (t *tally) add(index base.IndexID, key []byte, uses int) {
	rarest := 0
	for i := range t.keys {
		e := &t.keys[i]
		if e.index == index && bytes.Equal(e.key, key) {
			e.uses, e.rank = e.uses+uses, e.rank+uses
			return
		}
		if e.rank < t.keys[rarest].rank {
			rarest = i
		}
	}
	if len(t.keys) < maxKeys {
		rarest, t.keys = len(t.keys), append(t.keys, entry{})
	}
	e := &t.keys[rarest]
	*e = entry{index, append(e.key[:0], key...), uses, e.rank + uses}
}

// Age forgets old uses. It must be called many times in each period.
func (m *Meter) Age(now time.Time) {
	switch {
	case m.current.began.IsZero():
		m.previous.began, m.current.began = now, now
	case now.Sub(m.current.began) >= period:
		m.previous, m.current = m.current, tally{began: now}
	}
}

// Rate returns the recent uses a second.
func (m *Meter) Rate(now time.Time) int { return m.perSecond(m.previous.uses+m.current.uses, now) }

// perSecond divides by at least a period, so that a new Meter's first uses do not pass for a high rate.
func (m *Meter) perSecond(uses int, now time.Time) int {
	return int(float64(uses) / max(now.Sub(m.previous.began), period).Seconds())
}

// A Key is a key with its recent uses a second.
type Key struct {
	Index base.IndexID
	Bytes []byte
	Rate  int
}

// Keys returns the keys that have at least some rate, which must be positive, the hottest first.
func (m *Meter) Keys(now time.Time, least int) (keys []Key) {
	if m.Rate(now) < least {
		return nil
	}
	type name struct {
		index base.IndexID
		key   string
	}
	uses := map[name]int{}
	for _, e := range slices.Concat(m.previous.keys, m.current.keys) {
		uses[name{e.index, string(e.key)}] += e.uses
	}
	for name, n := range uses {
		if rate := m.perSecond(n, now); rate >= least {
			keys = append(keys, Key{name.index, []byte(name.key), rate})
		}
	}
	slices.SortFunc(keys, func(a, b Key) int { return cmp.Compare(b.Rate, a.Rate) })
	return keys
}
