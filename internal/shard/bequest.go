package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/wire"
)

// A transaction that loses its row locks can be overtaken, and then fails with
// 40001. That is fair after a crash, but not when the lead is moved on purpose.
// So a leader that yields logs its locks in the renewal that gives its lease up,
// and whoever leads next begins with them. A leader that stays after all must
// log another renewal before it grants a lock, and that one voids the bequest.
//
// Replicas keep a bequest in memory only: locks may still be lost at any time.

// maxBequeathedLocks bounds a bequest. The largest holders are left out, which
// are bulk loads as a rule, of keys that nobody else wants.
const maxBequeathedLocks = 16 << 10

// A bequest is the locks of one transaction.
type bequest struct {
	holder ID
	keys   []lockKey
}

func (b *bequest) Wire(c *wire.Codec) {
	b.holder.Wire(c)
	wire.Messages(c, &b.keys)
}

func (k *lockKey) Wire(c *wire.Codec) {
	wire.Uint(c, &k.index)
	c.String(&k.key)
}

// bequeath returns the locks that gateways count on. Waiters are left out: they
// ask the successor, and keep their turn.
func (t lockTable) bequeath() (bequests []bequest) {
	room := maxBequeathedLocks
	smallestFirst := func(a, b ID) int { return cmp.Compare(len(t.byHolder[a].keys), len(t.byHolder[b].keys)) }
	for _, holder := range slices.SortedFunc(maps.Keys(t.byHolder), smallestFirst) {
		if h := t.byHolder[holder]; h.confirmed && len(h.keys) <= room {
			bequests, room = append(bequests, bequest{holder, h.keys}), room-len(h.keys)
		}
	}
	return bequests
}

// inheritLocks returns the table that a leader begins with.
func inheritLocks(bequests []bequest) lockTable {
	t := lockTable{byKey: map[lockKey]*lock{}, byHolder: map[ID]*holding{}, places: map[ID]place{}}
	for _, b := range bequests {
		t.byHolder[b.holder] = &holding{keys: slices.Clone(b.keys), since: time.Now(), confirmed: true, inherited: true}
		for _, key := range b.keys {
			t.byKey[key] = &lock{holder: b.holder}
		}
	}
	return t
}

// inheritedHolders returns the transactions whose release may have gone to an
// earlier leader.
func (t lockTable) inheritedHolders() (holders []ID) {
	for txn, h := range t.byHolder {
		if h.inherited {
			holders = append(holders, txn)
		}
	}
	return holders
}
