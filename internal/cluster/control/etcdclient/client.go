// Package etcdclient is a gRPC connection to etcd that fails over quickly. It also checksums every
// stored value, and bounds the size of every write.
//
// etcd's own client spreads calls over all members, including a paused one, and a write that was
// forwarded to a leader that then died waits out a timeout of many seconds. This client uses a
// single member for as long as that member answers, completes calls and knows the same leader.
// Otherwise it ends every call and stream at once, and connects to the first healthy member.
//
// Invariants:
//
//   - A write that may have been applied is sent again only if it is marked Idempotent.
//   - A client uses only members of the etcd cluster that it first reached, and none whose voters
//     are known to be past, or that its Guard does not admit.
package etcdclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/net/dial"
	"ledgerline/internal/resource/admission"
)

const (
	// callTimeout bounds a call, retries included. It outlasts a few elections.
	callTimeout = 5 * time.Second
	// The pause between a call's attempts doubles. The first is short, since a
	// leadership transfer or a change of member takes a few milliseconds.
	minRetryPause, maxRetryPause = 2 * time.Millisecond, 50 * time.Millisecond
)

// A Client implements grpc.ClientConnInterface, for etcd's generated stubs.
type Client struct {
	dial       dial.Func
	idle       time.Duration // between checks of a member that no call waits on
	isPast     func(voters []uint64) bool
	guard      Guard
	voters     chan []string
	lastVoters []string // the last that went into voters; only keepSession uses it
	cancel     context.CancelFunc
	running    sync.WaitGroup

	clientCalls chan struct{} // has a token for each call under way that is ForClient

	mu      sync.Mutex
	members []string      // addresses, the preferred one first; never changed in place
	changed chan struct{} // closed when they are replaced
	session *session      // the latest, perhaps ended; nil before the first
	renewed chan struct{} // closed when session is replaced
}

// New returns a client of the members at the given addresses, which prefers the one at index
// preferred. While no call is slow, it checks its member's health at the interval idle. That is
// CheckInterval unless etcd has very many clients, and the search for a member slows in proportion.
// isPast, unless it is nil, reports whether the cluster is known to have moved on from some voters' IDs.
func New(via dial.Func, members []string, preferred int, idle time.Duration, isPast func(voters []uint64) bool) *Client {
	return Guard{}.New(via, members, preferred, idle, isPast)
}

// A Guard keeps a client from members that have the wrong data. The zero value admits all.
type Guard struct {
	// Saw is given the revision of each reply.
	Saw func(revision int64)
	// Admit may read from a member before each new connection to it is used. Values keep their checksums.
	Admit func(context.Context, pb.KVClient) bool
}

// New returns a client, as the function New does, that has the guard.
func (g Guard) New(via dial.Func, members []string, preferred int, idle time.Duration, isPast func(voters []uint64) bool) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{dial: via, idle: idle, isPast: isPast, guard: g, voters: make(chan []string, 1), cancel: cancel, changed: make(chan struct{}), renewed: make(chan struct{})}
	c.clientCalls = make(chan struct{}, maxClientCalls)
	c.SetMembers(members, preferred)
	c.running.Go(func() { c.keepSession(ctx) })
	return c
}

// Close ends the client's calls and streams.
func (c *Client) Close() {
	c.cancel()
	c.running.Wait()
}

// Invoke makes a call. It retries a write only if the write cannot have been applied, or is marked
// Idempotent. So the outcome of a write that fails is unknown.
func (c *Client) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	bounded, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), callTimeout)
	defer cancel()
	if isForClient(ctx) {
		select {
		case c.clientCalls <- struct{}{}:
			defer func() { <-c.clientCalls }()
		case <-bounded.Done():
			return cmp.Or(context.Cause(ctx), errNoTurn())
		}
	}
	defer admission.Prioritize()()
	request = proto.Clone(request.(proto.Message)) // the caller may send it again
	addChecksums(request)
	if err := checkLimits(request.(proto.Message)); err != nil {
		return err
	}
	idempotent := isRead(request) || isMarked(metadata.FromOutgoingContext(ctx))
	pin := pinOf(ctx)
	for pause := minRetryPause; ; pause = min(2*pause, maxRetryPause) {
		s, err := c.await(bounded)
		if err == nil && !pin.allows(s) {
			return ErrReconnected
		}
		if err == nil {
			err = s.invoke(bounded, method, request, reply, options)
		}
		switch {
		case err == nil:
			pin.tie(s)
			if r, ok := reply.(interface{ GetHeader() *pb.ResponseHeader }); ok && c.guard.Saw != nil {
				c.guard.Saw(r.GetHeader().GetRevision())
			}
			return stripChecksums(reply)
		case errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace):
			// Only an operator's etcd has a quota. It applies the write that passes it.
			return pgerr.New(pgerr.CannotConnectNow, "the cluster's control plane is unavailable").WithDetail("etcd has filled its quota: %v", err)
		case !isTransient(err):
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case bounded.Err() != nil || !idempotent && !wasRefused(err):
			return pgerr.New(pgerr.CannotConnectNow, "the cluster's control plane is unavailable").WithDetail("etcd: %v", err)
		}
		time.Sleep(pause)
	}
}

// NewStream opens a stream, which breaks when the client changes member.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	s, err := c.await(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := s.conn.NewStream(ctx, desc, method, options...)
	s.checkIfUnavailable(err)
	return stream, err
}

// await returns a session that has not ended.
func (c *Client) await(ctx context.Context) (*session, error) {
	for {
		c.mu.Lock()
		s, renewed := c.session, c.renewed
		c.mu.Unlock()
		if s != nil && !s.ended.Load() {
			return s, nil
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return nil, status.Error(codes.Unavailable, "no member that has a leader can be reached")
		}
	}
}

func isTransient(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded, codes.Internal, codes.Unknown:
		return true
	}
	return wasRefused(err)
}

// wasRefused reports whether a write is certainly in no Raft log, because its member had no leader,
// or was the leader and was transferring the leadership, or is a learner, or is far behind in applying its log.
func wasRefused(err error) bool {
	switch status.Convert(err).Message() { // the codes differ between etcd's versions
	case rpctypes.ErrNoLeader.Error(), rpctypes.ErrTooManyRequests.Error(), raft.ErrProposalDropped.Error():
		return true
	}
	return isFromLearner(err)
}

// isFromLearner reports a learner's refusal. A new learner passes a session's check, until it has
// replayed the entry that added it.
func isFromLearner(err error) bool { return errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) }

func isRead(request any) bool {
	switch r := request.(type) {
	case *pb.RangeRequest, *pb.StatusRequest:
		return true
	case *pb.TxnRequest:
		writes := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }
		return !slices.ContainsFunc(r.Success, writes) && !slices.ContainsFunc(r.Failure, writes)
	}
	return false
}
