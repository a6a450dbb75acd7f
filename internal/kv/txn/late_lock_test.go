package txn

import (
	"testing"

	"ledgerline/internal/kv/shardapi"
)

// A gateway sends a request again when its connection breaks, and the first copy may still arrive at any time.
// Here that is after the locks were broken, and another transaction has had one of them.
func TestALateCopyOfALockRequestHidesNoLoss(t *testing.T) {
	c := start(t)
	gateway := other(c.Leader(0))
	commit := func(txn *Txn, writes ...Write) (lost bool) {
		_, err := txn.Commit(c.ctx, Batch{Lease: forever, Writes: writes})
		if err != ErrLocksLost {
			check(err)
		}
		return err != nil
	}
	for _, use := range []struct {
		name        string
		noticesLoss func(*Txn, Write) bool
	}{
		{"a reader", func(txn *Txn, row Write) bool { return commit(txn, row) }},
		{"an updater", func(txn *Txn, row Write) bool { row.Op = Put; return commit(txn, row) }},
		{"an inquiry", func(txn *Txn, _ Write) bool { return must(txn.MayHaveLostLocks(c.ctx)) }},
		{"a further lock", func(txn *Txn, row Write) bool {
			check(c.lock(txn, key(0, "further"), Block))
			return commit(txn, row)
		}},
		{"the next leader", func(txn *Txn, row Write) bool {
			next := other(c.Leader(0))
			c.Move(0, next, other(next), other(other(next)))
			c.eventually("another leader", func() bool { return c.Leader(0) == next })
			return commit(txn, row)
		}},
	} {
		k := key(0, use.name)
		must(c.commit(gateway, insert(k, "")))
		holder, row := c.lockRow(gateway, k)
		late := shardapi.LockRequest{Txn: holder.id, At: c.now(), Locks: []Lock{{Key: k, Existing: true}}, Interactive: true}
		must(ask(c.ctx, c.db(gateway), 0, shardapi.WaitMethod, &shardapi.WaitRequest{Reference: shardapi.Reference{ID: holder.id}, Break: true}))
		rival, _ := c.lockRow(gateway, k)
		must(rival.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{row}}))
		rival.Rollback()
		for len(must(ask(c.ctx, c.db(gateway), 0, shardapi.LockMethod, &late)).Locked) == 0 {
		}
		if !use.noticesLoss(holder, row) {
			t.Errorf("%s: the lock counts as held all along", use.name)
		}
		holder.Rollback()
	}
}
