package courier

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/transport"
)

// maxWaiting bounds the writes that are in no batch yet. A node has at most a
// renewal, a stamp and a release or two under way.
const maxWaiting = 4 * blockSize

// A batcher has one transaction under way at a time, so the slower etcd is, the
// fewer it is sent.
type batcher struct {
	kv       pb.KVClient
	gather   time.Duration
	arrivals chan *write
}

// A write is one node's transaction, waiting at the courier.
type write struct {
	ctx    context.Context
	from   transport.NodeID
	txn    *pb.TxnRequest
	urgent bool

	done      chan struct{}
	succeeded bool
	err       error
}

func newBatcher(kv pb.KVClient, gather time.Duration) batcher {
	return batcher{kv: kv, gather: gather, arrivals: make(chan *write, maxWaiting)}
}

func (b *batcher) serve(ctx context.Context, from transport.NodeID, r *request) (*reply, error) {
	w := &write{ctx: ctx, from: from, txn: new(pb.TxnRequest), urgent: r.urgent, done: make(chan struct{})}
	if err := proto.Unmarshal(r.txn, w.txn); err != nil {
		return nil, err
	}
	select {
	case b.arrivals <- w:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	select {
	case <-w.done:
		return &reply{w.succeeded}, w.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Run passes other nodes' writes on until ctx ends.
func (b *batcher) Run(ctx context.Context) {
	for waiting := b.collect(ctx, nil); ctx.Err() == nil; waiting = b.collect(ctx, waiting) {
		var batch []*write
		batch, waiting = split(waiting)
		b.commit(ctx, batch)
	}
}

// collect adds to the waiting writes, until one of them should wait no longer.
func (b *batcher) collect(ctx context.Context, waiting []*write) []*write {
	var due <-chan time.Time
	for hurry := len(waiting) > 0; len(waiting) < blockSize && (!hurry || len(b.arrivals) > 0); {
		select {
		case w := <-b.arrivals:
			if waiting, hurry = append(waiting, w), hurry || w.urgent; due == nil {
				due = time.After(b.gather)
			}
		case <-due:
			hurry = true
		case <-ctx.Done():
			return nil
		}
	}
	return waiting
}

// split takes the first write of each node: etcd refuses a transaction that
// changes a key twice. It drops those that their nodes have given up.
func split(waiting []*write) (batch, rest []*write) {
	taken := map[transport.NodeID]bool{}
	for _, w := range waiting {
		switch {
		case w.ctx.Err() != nil:
		case taken[w.from]:
			rest = append(rest, w)
		default:
			batch, taken[w.from] = append(batch, w), true
		}
	}
	return batch, rest
}

func (b *batcher) commit(ctx context.Context, batch []*write) {
	if len(batch) == 0 {
		return
	}
	var all pb.TxnRequest
	for _, w := range batch {
		all.Success = append(all.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: w.txn}})
	}
	answer, err := b.kv.Txn(ctx, &all)
	for i, w := range batch {
		w.succeeded, w.err = err == nil && answer.Responses[i].GetResponseTxn().GetSucceeded(), err
		close(w.done)
	}
}
