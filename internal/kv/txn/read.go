package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/transport"
)

// Get appends the entry of each key at the snapshot, with one call to each
// node concerned. An absent key's entry has Time 0.
func (t *Txn) Get(ctx context.Context, dst []Entry, keys []Key) ([]Entry, error) {
	return t.GetWithin(ctx, dst, keys, 0)
}

// ErrTooWide says that GetWithin should be given fewer keys. A single key never gets it.
var ErrTooWide = errors.New("txn: the values pass the limit of the read")

// GetWithin is Get that gives up if it has more than maxBytes of values while some are still to come. 0 means no limit.
func (t *Txn) GetWithin(ctx context.Context, dst []Entry, keys []Key, maxBytes int) ([]Entry, error) {
	dst = slices.Grow(dst, len(keys))
	entries := dst[len(dst):][:len(keys)]
	clear(entries)
	if err := t.db.get(ctx, t.snapshot, keys, entries, maxBytes); err != nil {
		return nil, err
	}
	for i, key := range keys {
		entries[i].Key = key.Bytes
		t.noteRead(key.Shard, shard.PrefixSpan(key.Index, key.Bytes))
	}
	return dst[:len(dst)+len(keys)], nil
}

// Scan returns one page for each scan, at the snapshot. If one is of a shard that has been split, the
// error is ErrRetired.
func (t *Txn) Scan(ctx context.Context, asked []Scan) ([]Page, error) {
	pages := make([]Page, len(asked))
	if err := scans.ask(ctx, t.db, t.snapshot, asked, pages, nil); err != nil {
		// The error may come from a row, and so tell the client of it. A savepoint lets the transaction go on.
		for i := range asked {
			t.noteRead(asked[i].Shard, asked[i].Span())
		}
		return nil, err
	}
	for i, page := range pages {
		covered := asked[i].Span()
		if page.Resume != nil && asked[i].Reverse {
			covered.Start = page.Resume
		} else if page.Resume != nil {
			covered.End = page.Resume
		}
		t.noteRead(asked[i].Shard, covered)
	}
	return pages, nil
}

const (
	// maxKeysPerCall bounds how long one call keeps a node busy.
	maxKeysPerCall = 1024
	// maxScansPerCall keeps a node's reply, of up to a megabyte and a row for
	// each page, well inside a frame.
	maxScansPerCall = 16
)

var (
	gets  = readKind[Key, Entry]{method: shard.GetMethod, perCall: maxKeysPerCall, shardOf: func(k Key) base.ShardID { return k.Shard }}
	scans = readKind[Scan, Page]{method: shard.ScanMethod, perCall: maxScansPerCall, shardOf: func(s Scan) base.ShardID { return s.Shard }}
)

// A readKind is one kind of batched read. Each question has type Q, and each answer holds
// a T.
type readKind[Q, T any] struct {
	method  *transport.Method[shard.ReadRequest[Q], shard.ReadReply[T]]
	perCall int
	shardOf func(Q) base.ShardID
	idle    sync.Pool // of *read[Q, T]
}

// A read is the state of one call of ask. It is pooled, so that its slices are reused.
type read[Q, T any] struct {
	open    []address // of the questions that have no answer yet
	ordered []Q       // those of this round, as the calls carry them
	calls   []readCall[Q, T]
	seen    base.Timestamp
}

// An address says which shard and node a question goes to, and its position in the
// request.
type address struct {
	node   base.NodeID
	shard  base.ShardID
	number int
}

// A readCall carries the questions for one node.
type readCall[Q, T any] struct {
	to      []address
	request shard.ReadRequest[Q]
	pending transport.Pending[shard.ReadRequest[Q], shard.ReadReply[T]]
	reply   *shard.ReadReply[T]
	err     error
}

// ask has each question answered by its shard's leader, and fills in found. If that takes several rounds,
// it gives up with ErrTooWide after one that leaves found full. full may be nil.
func (k *readKind[Q, T]) ask(ctx context.Context, db *DB, at base.Timestamp, questions []Q, found []T, full func([]T) bool) error {
	r, _ := k.idle.Get().(*read[Q, T])
	if r == nil {
		r = new(read[Q, T])
	}
	defer k.idle.Put(r)
	r.open, r.seen = r.open[:0], 0
	for number, q := range questions {
		r.open = append(r.open, address{shard: k.shardOf(q), number: number})
	}
	for s := (retries{}); len(r.open) > 0; {
		layout := db.Layout()
		if layout.Splits() > 0 && slices.ContainsFunc(r.open, func(a address) bool { return layout.IsRetired(a.shard) }) {
			return ErrRetired
		}
		r.plan(db, at, questions, k.perCall)
		called := time.Now()
		k.call(ctx, db, r.calls)
		missed, err := r.collect(db, found)
		if err == nil && len(r.open) > 0 && full != nil && full(found) {
			return ErrTooWide
		}
		if err == nil && missed != nil {
			s.discount(time.Since(called))
			if err = db.pause(ctx, &s, missed.shard); err == nil {
				db.awaitLeader(ctx, missed.shard, s.began.Add(leaderTimeout))
			}
		}
		if err != nil {
			return err
		}
	}
	return db.commitWait(ctx, r.seen)
}

// call makes the calls of a round, on this goroutine. This node does its own
// part while the others do theirs.
func (k *readKind[Q, T]) call(ctx context.Context, db *DB, calls []readCall[Q, T]) {
	for i := range calls {
		calls[i].pending = k.method.Start(ctx, db.transport, calls[i].to[0].node, &calls[i].request)
	}
	for _, local := range [...]bool{true, false} {
		for i := range calls {
			if call := &calls[i]; local == (call.to[0].node == db.transport.Self()) {
				call.reply, call.err = call.pending.Wait(ctx)
			}
		}
	}
}

// plan sorts the open questions by the node that is thought to lead them, and
// makes the calls of a round.
func (r *read[Q, T]) plan(db *DB, at base.Timestamp, questions []Q, perCall int) {
	for i := range r.open {
		r.open[i].node = db.leaderOf(r.open[i].shard)
	}
	slices.SortFunc(r.open, func(a, b address) int {
		return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.shard, b.shard), a.number-b.number)
	})
	r.ordered, r.calls = slices.Grow(r.ordered[:0], len(r.open)), r.calls[:0]
	for start, end := 0, 1; start < len(r.open) && len(r.calls) < maxFanOut; end++ {
		r.ordered = append(r.ordered, questions[r.open[end-1].number])
		if end == len(r.open) || r.open[end].node != r.open[start].node || end-start == perCall {
			r.calls = append(r.calls, readCall[Q, T]{to: r.open[start:end], request: shard.ReadRequest[Q]{At: at, Questions: r.ordered[start:end]}})
			start = end
		}
	}
}

// answered is the number in the address of a question that has its answer.
const answered = -1

// collect takes in the replies of a round. If a question went to the wrong
// node, it returns the address of one such.
func (r *read[Q, T]) collect(db *DB, found []T) (missed *address, err error) {
	defer clear(r.ordered) // or the pool would keep keys and pages alive
	defer clear(r.calls)
	miss := func(to address, hint base.NodeID) {
		db.missed(to.shard, to.node, hint)
		missed = new(to)
	}
	for i := range r.calls {
		call := &r.calls[i]
		if call.err != nil {
			if !unreachable(call.err) {
				return nil, call.err
			}
			for _, to := range call.to {
				miss(to, 0)
			}
			continue
		}
		for j := range call.reply.Answers {
			answer, to := &call.reply.Answers[j], &call.to[j]
			if answer.Redirected {
				miss(*to, answer.Leader)
				continue
			}
			found[to.number], r.seen = answer.Found, max(r.seen, answer.Seen)
			to.number = answered
		}
	}
	r.open = slices.DeleteFunc(r.open, func(a address) bool { return a.number == answered })
	return missed, nil
}
