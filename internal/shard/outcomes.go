package shard

import (
	"bytes"
	"slices"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// bundleSpan bounds how far apart the attempts of one bundle were made, and so
// what a search for one of them reads.
const bundleSpan = 100 * time.Millisecond

// A bundle holds outcomes that applied together. Every commit leaves one and
// hardly any is asked for, so they share a key: that of the latest attempt among
// them. A bundle is then forgotten no sooner than any outcome in it may be.
type bundle []Outcome

func (b *bundle) Wire(c *wire.Codec) { wire.Messages(c, (*[]Outcome)(b)) }

// outcomesFrom returns a key above the bundles that end before a time, and below the rest.
func outcomesFrom(shard store.ShardID, at clock.Timestamp) []byte {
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

// storedVote returns what has applied of an attempt. It looks for a prepare first,
// since an outcome may take its place at any moment.
func (m *machine) storedVote(id ID) (vote Vote, found bool, err error) {
	var prepared command
	if found, err = getRecord(m.host.store, attemptKey(m.id, prepareKind, id), &prepared); err != nil {
		return Vote{}, false, err
	} else if found {
		return prepared.Record.Vote, true, nil
	}
	lo, hi := outcomesFrom(m.id, id.Time), outcomesFrom(m.id, id.Time.Add(bundleSpan))
	err = scanRecords(m.host.store, lo, hi, func(_, value []byte) (bool, error) {
		var b bundle
		err := wire.Unmarshal(bytes.Clone(value), &b)
		if i := slices.IndexFunc(b, func(o Outcome) bool { return o.ID == id }); i >= 0 {
			vote, found = b[i].Vote, true
		}
		return !found, err
	})
	return vote, found, err
}
