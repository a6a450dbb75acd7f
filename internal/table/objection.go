package table

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
)

// An index that is not published yet never refuses a write. A write that it cannot hold,
// or that may be a duplicate in it, commits together with an objection (package gate),
// which makes the build fail or validate again. change/validate.go has the job's side.

var committedObjections = promauto.NewCounter(prometheus.CounterOpts{
	Name: "ledgerline_table_objections_total", Help: "Objections to an unpublished index that this gateway's writes have committed."})

// A round names one round of an index's uniqueness validation.
type round struct {
	index  base.IndexID
	number uint8
}

func roundOf(index *codec.Index) round { return round{index.ID, index.Round} }

func (db *DB) gate(index base.IndexID) gate.Gate {
	return gate.Gate{Txns: db.txns, Leases: db.leases, Index: index}
}

// enforces reports whether an index may refuse the commit, because it is or was
// readable, or is certain to become so.
func (c *commit) enforces(index *codec.Index) bool { return index.Published || c.closed[index.ID] }

// checksUnique reports whether the shards are to check the commit's entries in
// an index for duplicates.
func (c *commit) checksUnique(index *codec.Index) bool {
	if c.enforces(index) {
		return true
	}
	if index.State != catalog.Backfilled || index.KeepsDuplicates {
		return false // the job's scan, if it makes one, will see whatever is written now
	}
	_, lost := c.db.lostRounds.Load(roundOf(index))
	return !lost && c.objections[roundOf(index)] == nil
}

// objectToDuplicate prepares the objection with which the next attempt commits, after a
// shard has found a duplicate in an index that may not refuse the write.
func (c *commit) objectToDuplicate(index *codec.Index, duplicate *txn.Refusal) {
	defer fault.Reach("table.objecting")
	if index.Round == gate.LastRound && len(duplicate.Other) == 0 { // the other write is undecided
		c.tactics.set(index.ID, doubt)
		return
	}
	g := c.db.gate(index.ID)
	writes := g.RequestRescan(index.Round)
	if index.Round == gate.LastRound {
		writes = g.FailBuild(gate.Failure{First: duplicate.Other, Second: duplicate.Key.Bytes})
		// The build may fail only if the other row still has the value at the
		// commit. If the shard saw no stored version, both rows are this commit's.
		if duplicate.Seen != 0 {
			other := duplicate.Key // equal values have equal hashes
			other.Bytes = duplicate.Other
			writes = append(writes, txn.Write{Key: other, Op: txn.Check, Expect: duplicate.Seen})
		}
	}
	if c.objections == nil {
		c.objections = map[round][]txn.Write{}
	}
	c.objections[roundOf(index)] = writes
}

// recoverAtGate is recover for an attempt whose objection found the gate closed or
// closing.
func (c *commit) recoverAtGate(ctx context.Context, refusal *txn.Refusal) error {
	index := gate.IndexOf(refusal.Key)
	if gate.IsSeal(refusal.Key) {
		c.tactics.set(index, await)
		return nil
	}
	if c.closes() && index == c.ddl.gate {
		return ErrAbandoned
	}
	if c.closes() && slices.Contains(c.schema.StagedGates(), index) {
		return ErrObjected
	}
	if refusal.Reason == txn.LockHeld {
		return c.db.gate(index).AwaitClose(ctx)
	}
	if c.closed == nil {
		c.closed = map[base.IndexID]bool{}
	}
	c.closed[index] = true
	return nil
}

// noteObjections is called when an attempt has committed. The rounds of validation that
// it objected to can no longer end in publication, so the shards need not check this
// node's later writes for duplicates in those rounds.
func (c *commit) noteObjections() {
	for _, lost := range c.objectedTo {
		c.db.lostRounds.Store(lost, nil)
		committedObjections.Inc()
	}
}

// leaveOut has the next attempts go without their entries in an index, where the last round's
// check has kept them waiting for another commit. The build must then start again.
func (c *commit) leaveOut(index base.IndexID) {
	if c.leftOut == nil {
		c.leftOut = map[base.IndexID]bool{}
	}
	c.leftOut[index] = true
}
