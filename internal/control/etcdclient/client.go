// Package etcdclient is a connection to etcd that does not hang.
//
// etcd's own client spreads calls over all members, a paused one included, and
// a write that was forwarded to a leader who then died waits out a timeout of
// many seconds. This one speaks to a single member for as long as that member
// answers, completes calls and knows the same leader. Otherwise it ends every
// call and stream at once, and takes the first member that is well.
package etcdclient

import (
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

	"ledgerline/internal/pgerr"
)

const (
	// callTimeout bounds a call, retries included. It outlasts a few elections.
	callTimeout = 5 * time.Second
	// The pause between a call's attempts doubles. The first is short, since a
	// handover or a change of member takes a few milliseconds.
	minRetryPause, maxRetryPause = 2 * time.Millisecond, 50 * time.Millisecond
)

// A Client implements grpc.ClientConnInterface, for etcd's generated stubs.
type Client struct {
	idle    time.Duration // between checks of a member that no call waits on
	voters  chan []string
	told    []string // the last that went into voters; only keepSession uses it
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	members []string      // addresses, the preferred one first; never changed in place
	changed chan struct{} // closed when they are replaced
	session *session      // the latest, perhaps ended; nil before the first
	renewed chan struct{} // closed when session is replaced
}

// New returns a client of the members at the given addresses. It prefers the
// one at index preferred. While nothing is amiss it checks its member once in
// idle, which is CheckInterval unless etcd has very many clients. The search
// for a member is slowed in proportion.
func New(members []string, preferred int, idle time.Duration) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Client{idle: idle, voters: make(chan []string, 1), cancel: cancel, changed: make(chan struct{}), renewed: make(chan struct{})}
	c.SetMembers(members, preferred)
	c.running.Go(func() { c.keepSession(ctx) })
	return c
}

// Close ends the client's calls and streams.
func (c *Client) Close() {
	c.cancel()
	c.running.Wait()
}

// Invoke makes a call. It repeats one only if that cannot apply a write twice,
// so the outcome of a write that fails is unknown. But see Repeatable.
func (c *Client) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	bounded, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), callTimeout)
	defer cancel()
	request = proto.Clone(request.(proto.Message)) // the caller may send it again
	sealRequest(request)
	repeatable := isRead(request) || isMarked(metadata.FromOutgoingContext(ctx))
	for pause := minRetryPause; ; pause = min(2*pause, maxRetryPause) {
		s, err := c.await(bounded)
		if err == nil {
			err = s.invoke(bounded, method, request, reply, options)
		}
		switch {
		case err == nil:
			return unsealReply(reply)
		case !isTransient(err):
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case bounded.Err() != nil || !repeatable && !wasRefused(err):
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
	s.suspect(err)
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
	return false
}

// wasRefused reports whether a write is sure not to be in any log: its member had no
// leader, or was the leader and was handing over.
func wasRefused(err error) bool {
	return errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) || status.Convert(err).Message() == raft.ErrProposalDropped.Error()
}

func isRead(request any) bool {
	switch r := request.(type) {
	case *pb.RangeRequest:
		return true
	case *pb.TxnRequest:
		writes := func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }
		return !slices.ContainsFunc(r.Success, writes) && !slices.ContainsFunc(r.Failure, writes)
	}
	return false
}
