package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
)

// bundleSpan bounds how far apart the attempts of one bundle were made, and so
// what a search for one of them reads.
const bundleSpan = 100 * time.Millisecond

// A bundle holds outcomes that applied together. Every commit leaves an outcome, and hardly any
// is ever read, so they share one key: that of the latest attempt among them. GC then removes a
// bundle no sooner than it may remove every outcome in it.
type bundle []shardapi.Outcome

func (b *bundle) Wire(c *wire.Codec) { wire.Messages(c, (*[]shardapi.Outcome)(b)) }

// outcomesFrom returns a key above the bundles that end before a time, and below the rest.
func outcomesFrom(shard base.ShardID, at base.Timestamp) []byte {
	return attemptKey(shard, outcomeKind, shardapi.ID{Time: at})
}

// setOutcomes stores outcomes, which come roughly in the order of their attempts. A shard has only one for an attempt.
func (w *writer) setOutcomes(outcomes bundle) {
	for len(outcomes) > 0 {
		n, earliest, latest := 1, outcomes[0].ID.Time, outcomes[0].ID
		for ; n < len(outcomes); n++ {
			id := outcomes[n].ID
			earliest = min(earliest, id.Time)
			if max(latest.Time, id.Time).Sub(earliest) >= bundleSpan {
				break
			}
			if id.Time > latest.Time {
				latest = id
			}
		}
		w.setRecord(attemptKey(w.shard, outcomeKind, latest), new(outcomes[:n]))
		outcomes = outcomes[n:]
	}
}

// storedResult returns the prepare result or outcome that the store has for an attempt. It looks
// for a prepare first, since an outcome may replace that at any moment.
func (m *machine) storedResult(id shardapi.ID) (result shardapi.PrepareResult, found bool, err error) {
	if p, err := m.storedPrepares(pieceKey(m.id, id, 0), pieceKey(m.id, id, math.MaxInt32)); err != nil {
		return shardapi.PrepareResult{}, false, err
	} else if len(p) > 0 {
		return shardapi.PrepareResult{Status: shardapi.Prepared, Time: p[0].time, Result: p[0].result}, true, nil
	}
	lo, hi := outcomesFrom(m.id, id.Time), outcomesFrom(m.id, id.Time.Add(bundleSpan))
	err = scanRecords(m.host.store, lo, hi, func(_, value []byte) (bool, error) {
		var b bundle
		err := wire.Unmarshal(bytes.Clone(value), &b)
		if i := slices.IndexFunc(b, func(o shardapi.Outcome) bool { return o.ID == id }); i >= 0 {
			result, found = b[i].PrepareResult, true
		}
		return !found, err
	})
	return result, found, err
}
