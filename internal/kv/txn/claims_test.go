package txn

import (
	"slices"
	"testing"
)

func (c *cluster) wantSkipped(txn *Txn, keys []Key, want ...bool) {
	c.t.Helper()
	var locks []Lock
	for _, k := range keys {
		locks = append(locks, Lock{Key: k, Existing: true})
	}
	var got []bool
	for _, entry := range must(txn.Lock(c.ctx, locks, SkipLocked)) {
		got = append(got, entry.Skipped)
	}
	if !slices.Equal(got, want) {
		c.t.Errorf("skipped: %v, want %v", got, want)
	}
}

func TestAGatewaySkipsItsOwnClaimsWithoutAsking(t *testing.T) {
	c := startPatient(t)
	first, second, later := key(0, "first"), key(1, "second"), key(0, "later")
	must(c.commit(1, insert(first, "job"), insert(second, "job")))
	holder, rival := c.begin(1, ReadCommitted), c.begin(1, ReadCommitted)
	c.wantSkipped(holder, []Key{first, later}, false, false)
	c.wantSkipped(holder, []Key{first}, false)
	c.wantSkipped(rival, []Key{first, second}, true, false)
	if _, asked := rival.locksOn[first.Shard]; asked {
		t.Error("the rival has asked the claimed row's leader")
	}

	must(c.commit(1, insert(later, "job"))) // the holder did not get it
	c.wantSkipped(rival, []Key{later}, false)
	must(holder.Commit(c.ctx, Batch{Lease: forever, Writes: []Write{put(first, "done")}}))
	c.wantSkipped(rival, []Key{first}, false)
	rival.Rollback()
	if left := c.db(1).claims.owners; len(left) > 0 {
		t.Errorf("claims are left: %v", left)
	}
}

// The trap: the row was locked when its leader answered another transaction, and was free before this one began.
func TestTrapAnEarlierQuestionHidesNoRow(t *testing.T) {
	var table claimTable
	skips := func(c *claimant, name string) bool {
		results := make([]LockedEntry, 1)
		table.claim(c, []Lock{{Key: key(0, name), Existing: true}}, results)
		return results[0].Skipped
	}
	earlier, later := new(claimant), new(claimant)
	if skips(earlier, "a") || skips(later, "a") {
		t.Error("a row is skipped for a question from before the statement")
	}
	if skips(later, "b") || !skips(earlier, "b") {
		t.Error("a row is asked for twice")
	}
}

// The trap: another transaction of the gateway is asking for the row, and is yet to learn that this one has it.
func TestTrapATransactionSkipsNoRowOfItsOwn(t *testing.T) {
	c := startPatient(t)
	locks := []Lock{{Key: key(0, "job"), Existing: true}}
	must(c.commit(1, insert(locks[0].Key, "job")))
	holder := c.begin(1, ReadCommitted)
	defer holder.Rollback()
	must(holder.Lock(c.ctx, locks, Block))
	c.wantSkipped(holder, []Key{key(0, "other")}, false)
	c.db(1).claims.claim(new(claimant), locks, make([]LockedEntry, 1))
	c.wantSkipped(holder, []Key{locks[0].Key}, false)
}
