package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
)

// MaxBatchBytes bounds the keys and values of one commit, index entries included.
// Each key counts for writeCharge more, so that their number is bounded too.
const (
	MaxBatchBytes = 64 << 20
	writeCharge   = 24
)

// The reasons for which Commit and Rewrite return a Refusal.
const (
	StaleLease = shard.StaleLease
	Changed    = shard.Changed
	Exists     = shard.Exists
	Duplicate  = shard.Duplicate
	LockHeld   = shard.Locked
)

var (
	commits = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_txn_commits_total", Help: "Transactions that this gateway committed, by how many shards they spanned.",
	}, []string{"shards"})
	oneShardCommits, manyShardCommits = commits.WithLabelValues("one"), commits.WithLabelValues("several")

	errUnknownOutcome = pgerr.New(pgerr.CompletionUnknown, "contact was lost during the commit, and its outcome could not be learned").
				WithDetail("The transaction was either committed in full or not at all.")
	errReadChanged = pgerr.New(pgerr.SerializationFailure, "could not serialize access due to read/write dependencies among transactions").
			WithHint("The transaction might succeed if retried.")
	errContention = pgerr.New(pgerr.SerializationFailure, "could not serialize access: other commits kept getting in the way").
			WithHint("The transaction might succeed if retried.")
)

// A Batch is everything that a transaction writes, as derived under one lease.
type Batch struct {
	Lease  Lease
	Writes []Write // one for each key, in any order
}

// Commit makes a batch durable and visible everywhere, and ends the
// transaction. If it returns a *Refusal, nothing was written and the
// transaction is still open, with its locks, to try another batch. After any
// other error but 40003, nothing was written either.
func (t *Txn) Commit(ctx context.Context, batch Batch) (clock.Timestamp, error) {
	if !slices.ContainsFunc(batch.Writes, func(w Write) bool { return w.Op != Check }) {
		t.Rollback()
		return 0, nil
	}
	requests, err := t.split(batch)
	if err == nil {
		err = t.identify()
	}
	if err != nil {
		return 0, err
	}
	vote, err := t.db.persist(ctx, func(ctx context.Context, id shard.ID) *shard.VoteReply {
		for i := range requests {
			requests[i].ID, requests[i].Txn = id, t.id
		}
		if t.forecast != nil {
			return t.db.attemptCasting(ctx, slices.Clone(requests), t.forecast)
		}
		return t.db.attempt(ctx, slices.Clone(requests))
	})
	if err != nil {
		return 0, err
	}
	for _, req := range requests {
		delete(t.locksOn, req.Shard) // the commit has released them
	}
	t.Rollback()
	return vote.Time, nil
}

// Rewrite is a whole transaction that has the row's shard run a program on it,
// in one call. The time is 0 if the program left the row alone.
func (t *Txn) Rewrite(ctx context.Context, lease Lease, key Key, program []byte) (result []byte, at clock.Timestamp, err error) {
	vote, err := t.db.persist(ctx, func(ctx context.Context, id shard.ID) *shard.VoteReply {
		fault.Reach("txn.before-prepare")
		req := &shard.RewriteRequest{ID: id, Lease: lease, Key: key, Program: program}
		reply := asVote(askOnce(ctx, t.db, key.Shard, shard.RewriteMethod, req))
		if reply.Status == shard.Unknown {
			reply = t.db.inquire(ctx, key.Shard, id)
		}
		if reply.Status == shard.Committed {
			oneShardCommits.Inc()
		}
		return reply
	})
	if vote.Status == shard.Committed {
		at = vote.Time
	}
	return vote.Result, at, err
}

// split divides a batch, and what the transaction read, among the shards.
func (t *Txn) split(batch Batch) ([]shard.PrepareRequest, error) {
	size := 0
	for i := range batch.Writes {
		size += len(batch.Writes[i].Bytes) + len(batch.Writes[i].Value) + writeCharge
	}
	if size > MaxBatchBytes {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "the transaction writes %d bytes of rows and index entries, and the limit is %d", size, MaxBatchBytes)
	}
	requests := pack(batch.Writes)
	// A shard that only validates reads votes like any other. Otherwise
	// recovery could commit what that shard had refused.
	for id, spans := range t.reads {
		i, found := slices.BinarySearchFunc(requests, id, func(r shard.PrepareRequest, id store.ShardID) int { return cmp.Compare(r.Shard, id) })
		if !found {
			requests = slices.Insert(requests, i, shard.PrepareRequest{Shard: id})
		}
		requests[i].Reads, requests[i].Snapshot = spans, t.snapshot
	}
	var participants []store.ShardID
	for i := 0; i < len(requests) && len(requests) > 1; i++ {
		participants = append(participants, requests[i].Shard)
	}
	for i := range requests {
		requests[i].Lease, requests[i].Participants = batch.Lease, participants
	}
	return requests, nil
}

// persist makes attempts, each under a new ID, until one has an outcome that
// the caller must know of.
func (db *DB) persist(ctx context.Context, attempt func(context.Context, shard.ID) *shard.VoteReply) (shard.Vote, error) {
	// An attempt that is under way is seen through, or its outcome would be unknown.
	steady := context.WithoutCancel(ctx)
	for s := (search{}); ; {
		id, err := db.newID()
		if err != nil {
			return shard.Vote{}, err
		}
		reply := attempt(steady, id)
		db.retire(id)
		switch {
		case reply.Status == shard.Unknown:
			return shard.Vote{}, errUnknownOutcome
		case reply.Error != nil:
			return shard.Vote{}, reply.Error
		case reply.Refusal == nil:
			return reply.Vote, db.acknowledge(steady, reply.Time)
		case reply.Refusal.Reason == shard.ReadChanged:
			return shard.Vote{}, cmp.Or(db.reveal(ctx, reply.Refusal.Seen), error(errReadChanged))
		case reply.Refusal.Reason == shard.Leaderless: // wait for one, now that no key is held
			if _, err := db.Status(ctx, reply.Refusal.Key.Shard); err != nil {
				return shard.Vote{}, err
			}
		case reply.Refusal.Reason != shard.Busy:
			return shard.Vote{}, cmp.Or(db.reveal(ctx, reply.Refusal.Seen), error(reply.Refusal))
		}
		if err := db.pause(ctx, &s, 0); err != nil {
			return shard.Vote{}, cmp.Or(context.Cause(ctx), error(errContention))
		}
	}
}

// acknowledge waits until a commit may be reported. A node that has lost the
// time cannot tell when that is, and can only say that it does not know.
func (db *DB) acknowledge(ctx context.Context, at clock.Timestamp) error {
	if now, err := db.clock.Now(); err == nil && now.Earliest > at {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	if db.reveal(ctx, at) != nil {
		return errUnknownOutcome
	}
	return nil
}

// attempt gathers the votes on one attempt, and tells the participants the outcome.
func (db *DB) attempt(ctx context.Context, requests []shard.PrepareRequest) *shard.VoteReply {
	fault.Reach("txn.before-prepare")
	id := requests[0].ID
	var outcome shard.Vote
	if requests[0].IsWide() {
		v, _ := db.docket.open(id) // nobody else knows the ID yet
		defer func() { db.docket.close(v, outcome) }()
	}
	replies := db.gather(ctx, requests)
	if tally(replies).Status == shard.Unknown {
		db.settle(ctx, requests, replies)
	}
	fault.Reach("txn.after-prepare")
	outcome = tally(replies)
	if outcome.Status != shard.Unknown && len(requests) > 1 {
		db.announce(requests[0].Participants, shard.Outcome{ID: id, Vote: outcome})
	}
	switch outcome.Status {
	case shard.Aborted:
		return cause(replies)
	case shard.Committed:
		countCommit(len(requests))
	}
	return &shard.VoteReply{Vote: outcome}
}

func countCommit(shards int) {
	if shards > 1 {
		manyShardCommits.Inc()
	} else {
		oneShardCommits.Inc()
	}
}

// asVote folds the result of askOnce into a vote. A request that had no effect
// is as good as a logged refusal, since nobody will send it again.
func asVote(reply *shard.VoteReply, err error) *shard.VoteReply {
	switch {
	case errors.Is(err, errUnsure):
		return &shard.VoteReply{}
	case err != nil:
		return &shard.VoteReply{Vote: shard.Vote{Status: shard.Aborted}, Error: pgerr.From(err)}
	}
	return reply
}

func tally(replies []*shard.VoteReply) shard.Vote {
	votes := make([]shard.Vote, len(replies))
	for i, reply := range replies {
		votes[i] = reply.Vote
	}
	return shard.Tally(votes)
}

// precedence lists the reasons for refusal, from the last to be reported to the
// first. A later one may be the cause of an earlier: an entry that was derived
// from a changed row, or under a stale schema, can look like a duplicate.
var precedence = []shard.Reason{shard.Duplicate, shard.Busy, shard.Leaderless, shard.Locked, shard.Exists, shard.Changed, shard.ReadChanged, shard.StaleLease}

// cause picks the reply that best explains why an attempt was aborted. Among
// duplicates it is that of the oldest index, the likeliest to be published.
func cause(replies []*shard.VoteReply) (best *shard.VoteReply) {
	for _, reply := range replies {
		if reply.Error != nil {
			return reply
		}
		if r := reply.Refusal; r != nil && (best == nil || outranks(r, best.Refusal)) {
			best = reply
		}
	}
	return best
}

func outranks(a, b *Refusal) bool {
	if a.Reason == b.Reason {
		return a.Key.Index < b.Key.Index
	}
	return slices.Index(precedence, a.Reason) > slices.Index(precedence, b.Reason)
}
