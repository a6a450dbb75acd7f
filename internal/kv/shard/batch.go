package shard

import (
	"context"
	"sync/atomic"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/pace"
)

// A prepareBatch tracks the prepares of one call while Raft commits them. No goroutine
// waits for it: whichever learns that the last of them is committed sends the reply.
type prepareBatch struct {
	pending atomic.Int32   // the prepares, and one more until the batch is sealed
	group   *replica.Group // of any of them
	answer  func()
}

func newPrepareBatch() *prepareBatch {
	pace.NoteRequest()
	b := new(prepareBatch)
	b.pending.Store(1)
	return b
}

// propose adds a prepare to the batch. If l is deposed before the entry commits, the result
// in reply becomes Unknown. The entry may apply a little late, unless its intent is expedited.
func (b *prepareBatch) propose(l *leader, cmd *command, reply *shardapi.PrepareReply, onApply func()) error {
	b.pending.Add(1)
	b.group = l.group
	onCommit := func(committed bool) {
		if !committed {
			reply.PrepareResult = shardapi.PrepareResult{Status: shardapi.Unknown}
		}
		b.done()
	}
	err := l.propose(func(term uint64, data []byte) error { return l.group.Commit(term, data, onCommit) }, cmd, onApply)
	if err != nil {
		b.done()
	}
	return err
}

// await makes the batch wait for one more event. The function that it returns reports the event.
func (b *prepareBatch) await() (done func()) {
	b.pending.Add(1)
	return b.done
}

// seal says that no more prepares will be added, and what to do once all are committed.
func (b *prepareBatch) seal(answer func()) {
	b.answer = answer
	if b.group != nil {
		b.group.Flush()
	}
	b.done()
}

func (b *prepareBatch) done() {
	if b.pending.Add(-1) == 0 {
		fault.Then("shard.after-prepare", b.answer)
	}
}

func (h *Host) servePrepares(ctx context.Context, requests *shardapi.PrepareRequests, answer func(*shardapi.PrepareReplies, error)) {
	fault.Reach("shard.before-prepare")
	withReceipts := func(replies *shardapi.PrepareReplies, err error) {
		for i := 0; err == nil && i < len(*replies); i++ {
			h.addReceipt(&(*replies)[i], (*requests)[i].Shard)
		}
		answer(replies, err)
	}
	h.serveBatch(len(*requests), withReceipts, func(i int, batch *prepareBatch) (*shardapi.PrepareReply, error) {
		req := &(*requests)[i]
		return atLeader(h, req.Shard, func(l *leader) (*shardapi.PrepareReply, error) { return asReply(l.prepareAttempt(ctx, req, batch)) })
	})
}

// serveBatch proposes the n parts of a call, and answers once all are committed.
func (h *Host) serveBatch(n int, answer func(*shardapi.PrepareReplies, error), propose func(int, *prepareBatch) (*shardapi.PrepareReply, error)) {
	batch, replies := newPrepareBatch(), make([]*shardapi.PrepareReply, n)
	for i := range n {
		reply, err := propose(i, batch)
		if err != nil {
			batch.seal(func() { answer(nil, err) })
			return
		}
		replies[i] = reply
	}
	batch.seal(func() {
		all := make(shardapi.PrepareReplies, len(replies))
		for i, reply := range replies {
			all[i] = *reply
		}
		answer(&all, nil)
	})
}

func (h *Host) servePushedUpdate(ctx context.Context, req *shardapi.PushedUpdateRequest, answer func(*shardapi.PrepareReply, error)) {
	batch := newPrepareBatch()
	reply, err := atLeader(h, req.Key.Shard, func(l *leader) (*shardapi.PrepareReply, error) { return l.pushedUpdate(ctx, req, batch) })
	batch.seal(func() {
		if err == nil {
			h.addReceipt(reply, req.Key.Shard)
		}
		answer(reply, err)
	})
}

// addReceipt completes the reply for an attempt that a shard has logged.
func (h *Host) addReceipt(reply *shardapi.PrepareReply, shard base.ShardID) {
	if reply.Status != shardapi.Prepared && reply.Status != shardapi.Committed {
		return
	}
	if m, ok := h.machines.Load(shard); ok {
		reply.Receipt = m.(*machine).group.Receipt()
	}
	reply.Vote = h.clock.EndVote(h.clock.BeginVote(), reply.Time)
}
