// Package courier lets a large cluster's routine writes to etcd share transactions.
//
// Every node renews its lease and reports its stamp. Each such write would be an
// entry of etcd's log: a dozen packets at its leader and an fsync on every member.
// So nodes hand them to a courier, an ordinary node that stands for a hundred, which
// nests those that come close together in one transaction.
//
// Invariants:
//
//  1. etcd judges each write by its own conditions, and a write is reported done
//     only once etcd has said so. A courier decides nothing.
//  2. No node depends on a courier. If one fails or is slow, the node goes to etcd
//     itself. So a write may be applied twice, or late, and must be harmless then.
//  3. Writes of different nodes must not touch the same keys.
package courier

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// Nodes are dealt by ID into blocks, and the first of each is its courier. Those
	// before the first block, where etcd and the roles are, need none.
	firstBlock, blockSize = 11, 100
	// candidates of a block stand in for each other, in order.
	candidates = 3
	// shunning is how long a node keeps away from a courier that has failed it.
	shunning = 30 * time.Second

	// These are parts of the lease period: how long a routine write may wait for
	// company, and how long any may wait for its courier.
	gatherDivisor, patienceDivisor = 50, 10
)

var (
	writeMethod = transport.NewMethod[request, reply](3, "courier.write")

	bypasses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_courier_bypasses_total", Help: "Writes that this node took to etcd itself, because its courier failed."})
)

type request struct {
	txn    []byte // a pb.TxnRequest
	urgent bool
}

func (r *request) Wire(c *wire.Codec) {
	c.Bytes(&r.txn)
	c.Bool(&r.urgent)
}

type reply struct{ succeeded bool }

func (r *reply) Wire(c *wire.Codec) { c.Bool(&r.succeeded) }

// A Courier is one node's way to its courier, and its service as one.
type Courier struct {
	etcd      pb.KVClient
	transport *transport.Transport
	patience  time.Duration
	failedAt  [candidates]atomic.Pointer[time.Time]
	batcher
}

// New returns a Courier that serves other nodes while Run runs.
func New(etcd pb.KVClient, t *transport.Transport, leasePeriod time.Duration) *Courier {
	r := &Courier{etcd: etcd, transport: t, patience: leasePeriod / patienceDivisor, batcher: newBatcher(etcd, leasePeriod/gatherDivisor)}
	writeMethod.Handle(t, r.serve)
	return r
}

// Client returns a client whose transactions go by the courier. Their replies say
// only whether the conditions held. An urgent one waits for no company.
func (r *Courier) Client(urgent bool) pb.KVClient { return client{r.etcd, r, urgent} }

type client struct {
	pb.KVClient
	courier *Courier
	urgent  bool
}

func (c client) Txn(ctx context.Context, txn *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	if node, failedAt := c.courier.choose(); node != 0 {
		answer, err := c.courier.hand(ctx, node, txn, c.urgent)
		if err == nil {
			return &pb.TxnResponse{Succeeded: answer.succeeded}, nil
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		failedAt.Store(new(time.Now()))
		bypasses.Inc()
	}
	return c.KVClient.Txn(ctx, txn, options...)
}

// choose returns this node's courier, or 0, and where to note that it failed.
func (r *Courier) choose() (transport.NodeID, *atomic.Pointer[time.Time]) {
	self := r.transport.Self()
	if self < firstBlock {
		return 0, nil
	}
	first := self - (self-firstBlock)%blockSize
	for i := range min(candidates, self-first+1) { // a higher ID may not exist
		if at := r.failedAt[i].Load(); at == nil || time.Since(*at) > shunning {
			return first + i, &r.failedAt[i]
		}
	}
	return 0, nil
}

func (r *Courier) hand(ctx context.Context, to transport.NodeID, txn *pb.TxnRequest, urgent bool) (*reply, error) {
	encoded, err := proto.Marshal(txn)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	return writeMethod.Call(ctx, r.transport, to, &request{encoded, urgent})
}
