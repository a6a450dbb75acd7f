package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const convoyLength = 8

// A convoy is transactions that each add 1 to a row, and move its index entry. They have
// their forecasts from a holder that has prepared to change the row from 0 to 100.
type convoy struct {
	*cluster
	row     Key
	holder  *handMade
	members []*Txn // in turn
}

// entryOf spreads entries over all shards, the row's own among them.
func entryOf(value int) Key {
	return Key{Shard: store.ShardID(value % shards), Index: entries, Bytes: fmt.Appendf(nil, "%d.", value)}
}

// formConvoy tries until no waiter happens to be on a trip to its gateway as the holder prepares.
func formConvoy(t *testing.T) *convoy {
	c := start(t)
	for try := 0; try < 20; try++ {
		v := &convoy{cluster: c, row: key(0, fmt.Sprint("row", try)), members: make([]*Txn, convoyLength)}
		if v.form() {
			return v
		}
	}
	t.Fatal("no convoy formed")
	return nil
}

func (v *convoy) form() bool {
	must(v.commit(1, insert(v.row, "0")))
	locker := v.begin(1, ReadCommitted)
	old := must(locker.Lock(v.ctx, []Lock{{Key: v.row}}, Block))[0].Entry
	var waiters sync.WaitGroup
	for i := range convoyLength {
		waiters.Go(func() {
			member := v.begin(transport.NodeID(i%nodes+1), ReadCommitted)
			ctx, cancel := context.WithTimeout(v.ctx, 5*time.Second)
			defer cancel()
			if found, err := member.Intend(ctx, v.row, number(1)); err == nil && found.Time == Foreseen {
				v.members[toInt(found.Value)-100] = member
			} else {
				member.Rollback()
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	v.holder = v.attempt(1, 0, 1)
	v.holder.Txn = locker.id
	v.holder.mustPrepare(0, update(v.row, old, number(100)))
	waiters.Wait()
	return !slices.Contains(v.members, nil)
}

func (v *convoy) commitHolder() {
	v.holder.mustPrepare(1, put(entryOf(100), "here"))
	v.holder.abandon()
	v.wantValue(1, v.row, "100")
}

func (v *convoy) commitMember(i int) (clock.Timestamp, error) {
	return v.members[i].Commit(v.ctx, Batch{forever, []Write{
		update(v.row, Entry{Time: Foreseen}, number(101+i)), {Key: entryOf(100 + i), Op: Delete}, put(entryOf(101+i), "here"),
	}})
}

// wantOnly checks the row, and that it has no entry but its own.
func (v *convoy) wantOnly(at clock.Timestamp, value int) {
	v.t.Helper()
	if got := must(v.readAt(2, at, v.row)); got != fmt.Sprint(value) {
		v.t.Errorf("the row is %s, want %d", got, value)
	}
	for i := 100; i <= 100+convoyLength; i++ {
		if got := must(v.readAt(2, at, entryOf(i))); (got != "") != (i == value) {
			v.t.Errorf("the row is %d, and entry %d is %q", value, i, got)
		}
	}
}

func TestEachMemberOfAConvoyHasItsOwnCommit(t *testing.T) {
	v := formConvoy(t)
	v.commitHolder()
	var times []clock.Timestamp
	for i := range v.members {
		times = append(times, must(v.commitMember(i)))
	}
	for i, at := range times {
		v.wantOnly(at-1, 100+i)
		v.wantOnly(at, 101+i)
	}
}

func TestTrapAConvoyBehindAnAbortWritesNothing(t *testing.T) {
	v := formConvoy(t)
	v.holder.abandon()
	v.wantValue(1, v.row, "0")
	v.db(1).host.Release(v.Leader(0), 0, v.holder.Txn)
	for i := range v.members {
		if _, err := v.commitMember(i); err == nil {
			t.Errorf("member %d committed", i)
		}
	}
	v.wantOnly(v.now(), 0)
}

func TestTrapAConvoyEndsWhereAMemberDropsOut(t *testing.T) {
	v := formConvoy(t)
	v.commitHolder()
	must(v.commitMember(0))
	v.members[1].Rollback()
	for i := 2; i < convoyLength; i++ {
		if _, err := v.commitMember(i); err == nil {
			t.Errorf("member %d committed", i)
		}
		v.members[i].Rollback()
	}
	v.wantOnly(v.now(), 101)
	check(v.lock(v.begin(3, ReadCommitted), v.row, Block))
}

// The gateway pauses after its entries have prepared, and is taken for dead.
func TestTrapACastingVoteComesTooLateAfterRecovery(t *testing.T) {
	c := start(t)
	row := key(0, "row")
	must(c.commit(1, insert(row, "100")))
	h := c.attempt(1, 0, 2)
	h.mustPrepare(2, put(entryOf(101), "here"))
	h.abandon()
	c.wantValue(2, entryOf(101), "")
	late := shard.CastRequest{PrepareRequest: shard.PrepareRequest{Attempt: h.Attempt}, Forecast: number(100)}
	late.Participants, late.Writes = nil, shard.Pack(update(row, Entry{Time: Foreseen}, number(101)))
	if vote := h.gateway.cast(c.ctx, &late); vote.Status != shard.Aborted {
		t.Errorf("the late vote is %+v", vote)
	}
	c.wantValue(2, row, "100")
}

// The gateway dies between the casting vote and its announcement.
func TestRecoveryFindsACastingVote(t *testing.T) {
	c := start(t)
	row := key(0, "row")
	must(c.commit(1, insert(row, "100")))
	h := c.attempt(1, 0, 2)
	ahead := c.now().Add(100 * time.Millisecond)
	h.mustPrepare(2, put(entryOf(101), "here"))
	last := shard.CastRequest{PrepareRequest: shard.PrepareRequest{Attempt: h.Attempt}, Forecast: number(100), NotBefore: ahead}
	last.Participants, last.Writes = nil, shard.Pack(update(row, Entry{Time: Foreseen}, number(101)))
	vote := h.gateway.cast(c.ctx, &last)
	if vote.Status != shard.Committed || vote.Time < ahead {
		t.Fatalf("the vote is %+v, and the others' %d", vote, ahead)
	}
	h.abandon()
	check(c.clock.WaitPast(c.ctx, vote.Time))
	c.wantValue(2, entryOf(101), "here")
}
