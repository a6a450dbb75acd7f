package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// bundleSpan bounds how far apart the attempts of one bundle were made, and so
// what a search for one of them reads.
const bundleSpan = 100 * time.Millisecond

// A bundle holds outcomes that applied together. Every commit leaves an outcome, and hardly any
// is ever read, so they share one key: that of the latest attempt among them. GC then removes a
// bundle no sooner than it may remove every outcome in it.
type bundle []Outcome

func (b *bundle) Wire(c *wire.Codec) { wire.Messages(c, (*[]Outcome)(b)) }

// outcomesFrom returns a key above the bundles that end before a time, and below the rest.
func outcomesFrom(shard base.ShardID, at base.Timestamp) []byte {
	return attemptKey(shard, outcomeKind, ID{Time: at})
}

// setOutcomes stores outcomes, which it sorts. A shard has only one for an attempt.
func (w *writer) setOutcomes(outcomes bundle) {
	slices.SortFunc(outcomes, func(a, b Outcome) int { return a.ID.Compare(b.ID) })
	for len(outcomes) > 0 {
		n := 1
		for n < len(outcomes) && outcomes[n].ID.Time.Sub(outcomes[0].ID.Time) < bundleSpan {
			n++
		}
		w.setRecord(attemptKey(w.shard, outcomeKind, outcomes[n-1].ID), new(outcomes[:n]))
		outcomes = outcomes[n:]
	}
}

// storedResult returns the prepare result or outcome that the store has for an attempt. It looks
// for a prepare first, since an outcome may replace that at any moment.
func (m *machine) storedResult(id ID) (result PrepareResult, found bool, err error) {
	if p, err := m.storedPrepares(pieceKey(m.id, id, 0), pieceKey(m.id, id, math.MaxInt32)); err != nil {
		return PrepareResult{}, false, err
	} else if len(p) > 0 {
		return PrepareResult{Prepared, p[0].time, p[0].result}, true, nil
	}
	lo, hi := outcomesFrom(m.id, id.Time), outcomesFrom(m.id, id.Time.Add(bundleSpan))
	err = scanRecords(m.host.store, lo, hi, func(_, value []byte) (bool, error) {
		var b bundle
		err := wire.Unmarshal(bytes.Clone(value), &b)
		if i := slices.IndexFunc(b, func(o Outcome) bool { return o.ID == id }); i >= 0 {
			result, found = b[i].PrepareResult, true
		}
		return !found, err
	})
	return result, found, err
}
