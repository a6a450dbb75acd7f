package etcdclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"ledgerline/internal/base/fault"
)

// WindowBytes is the flow-control window at both ends of a connection to etcd.
// If gRPC sizes the window itself, it answers nearly every message with a ping.
const WindowBytes = 1 << 20

const (
	// The client checks its member every CheckInterval, so that streams notice a failure, and every
	// slowCall while a call has waited that long.
	CheckInterval = time.Second
	slowCall      = 200 * time.Millisecond
	// checkTimeout is the silence after which a member counts as paused.
	checkTimeout = time.Second
	// loneCheckTimeout replaces it for etcd's only voter. There is no other member to turn to, and to end
	// the session would only fail the calls that a slow one is about to complete.
	loneCheckTimeout = callTimeout
	// stuckTimeout is how long a call may wait on a member that passes its health checks. A member
	// with a hung disk passes them, but completes no write.
	stuckTimeout = 2 * time.Second
	// A search for a member starts each attempt idle/headStartDivisor after the previous member's,
	// and repeats it every idle/searchDivisor.
	headStartDivisor, searchDivisor = 50, 4
)

// A session is one TCP connection to one member. It ends if a call is still slow after etcd's Raft
// term has changed.
type session struct {
	number        uint64 // from 1
	address       string
	conn          *grpc.ClientConn
	cluster, term uint64
	checkTimeout  time.Duration
	firstCheck    *pb.MemberListResponse
	calls         atomic.Int32 // in progress
	slowCalls     atomic.Int32 // of those
	checkRequests chan struct{}
	stuck         atomic.Bool // some call has waited for stuckTimeout
	ended         atomic.Bool
}

func (c *Client) keepSession(ctx context.Context) {
	// A client stays with the etcd cluster that it first reached. A new cluster at the same
	// addresses would be empty, and would let nodes win roles that others still hold.
	var cluster, sessions uint64
	for {
		s := c.findMember(ctx, cluster)
		if s == nil {
			if ctx.Err() != nil {
				return
			}
			continue
		}
		sessions++
		cluster, s.number = s.cluster, sessions
		c.mu.Lock()
		c.session = s
		close(c.renewed)
		c.renewed = make(chan struct{})
		c.mu.Unlock()

		err := c.monitor(ctx, s)
		if s.stuck.Load() {
			c.tryLast(s.address)
		}
		slog.Debug("leaving an etcd member", "address", s.address, "reason", err)
		s.ended.Store(true)
		s.conn.Close()
	}
}

// findMember returns a session with the first member that passes a health check, or nil if ctx ends
// or the members change first. It tries them in parallel, so that waiting for a paused member does
// not delay noticing that another has found a leader.
func (c *Client) findMember(ctx context.Context, cluster uint64) *session {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var winner atomic.Pointer[session]
	var attempts sync.WaitGroup
	members, changed := c.currentMembers()
	for i, address := range members {
		attempts.Go(func() {
			for pause := time.Duration(i) * c.idle / headStartDivisor; ; pause = c.idle / searchDivisor {
				select {
				case <-ctx.Done():
					return
				case <-changed:
					return
				case <-time.After(pause):
				}
				if s, err := c.connect(ctx, address); err != nil {
					continue
				} else if c.accepts(s, cluster) && c.isAdmitted(ctx, s) && winner.CompareAndSwap(nil, s) {
					cancel()
				} else {
					s.conn.Close()
				}
			}
		})
	}
	attempts.Wait()
	return winner.Load()
}

// accepts reports whether a member belongs to the client's etcd cluster. That cluster never shrinks
// to one voter, so a member that claims to be alone has been started on an old disk.
func (c *Client) accepts(s *session, cluster uint64) bool {
	var voters []uint64
	for _, m := range s.firstCheck.GetMembers() {
		if !m.GetIsLearner() {
			voters = append(voters, m.GetID())
		}
	}
	return (cluster == 0 || cluster == s.cluster) && (len(voters) > 1 || len(c.lastVoters) <= 1) && (c.isPast == nil || !c.isPast(voters))
}

func (c *Client) isAdmitted(ctx context.Context, s *session) bool {
	if c.guard.Admit == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), callTimeout)
	defer cancel()
	return c.guard.Admit(ctx, pb.NewKVClient(s.conn))
}

func (c *Client) connect(ctx context.Context, address string) (*session, error) {
	// gRPC would reconnect by itself, to a process that nobody has checked.
	var dialed atomic.Bool
	dialOnce := func(ctx context.Context, _ string) (net.Conn, error) {
		if dialed.Swap(true) {
			return nil, errors.New("the connection to the member broke")
		}
		return c.dial.Dial(ctx, address)
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(dialOnce),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // the dialer does any TLS
		grpc.WithStaticStreamWindowSize(WindowBytes), grpc.WithStaticConnWindowSize(WindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, err
	}
	s := &session{address: address, conn: conn, checkTimeout: c.checkTimeout(), checkRequests: make(chan struct{}, 1)}
	reply, err := s.check(ctx, false)
	if err != nil {
		conn.Close()
		return nil, err
	}
	// A member reports the term of the last entry that it applied. Just after an
	// election that is the old one, and the session would end for no reason, with
	// the writes that it had under way.
	if current, err := s.check(ctx, true); err == nil {
		reply = current
	}
	s.firstCheck = reply
	s.cluster, s.term = reply.GetHeader().GetClusterId(), reply.GetHeader().GetRaftTerm()
	return s, nil
}

func (c *Client) checkTimeout() time.Duration {
	if members, _ := c.currentMembers(); len(members) == 1 && len(c.lastVoters) == 1 {
		return loneCheckTimeout
	}
	return checkTimeout
}

// check fails unless the member answers and has a leader. Listing the members involves neither the
// leader nor the disk, unless caughtUp asks for a linearizable read.
func (s *session) check(ctx context.Context, caughtUp bool) (*pb.MemberListResponse, error) {
	if fault.On("cut-etcd") {
		return nil, errors.New("cut off by a test")
	}
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), s.checkTimeout)
	defer cancel()
	return pb.NewClusterClient(s.conn).MemberList(ctx, &pb.MemberListRequest{Linearizable: caughtUp})
}

// monitor returns when the session should end, with the reason.
func (c *Client) monitor(ctx context.Context, s *session) error {
	c.noteVoters(ctx, s, s.firstCheck)
	for {
		pause := c.idle - rand.N(c.idle/4)
		if s.slowCalls.Load() > 0 {
			pause = slowCall
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.checkRequests:
		case <-time.After(pause):
		}
		if members, _ := c.currentMembers(); s.stuck.Load() && len(members) > 1 {
			return errors.New("a call is stuck")
		}
		s.checkTimeout = c.checkTimeout()
		reply, err := s.check(ctx, false)
		if err != nil {
			return err
		}
		// A change of term loses only the writes that were forwarded to the old leader, and those
		// soon count as slow. Until one does, the session continues: ending it would fail healthy
		// writes, and all clients would reconnect at once. A lone member forwards no writes, and
		// may report an old term even to a linearizable read, so its term is ignored.
		switch term := reply.GetHeader().GetRaftTerm(); {
		case s.calls.Load() == 0 || len(reply.GetMembers()) <= 1:
			s.term = term
		case term != s.term && s.slowCalls.Load() > 0:
			return fmt.Errorf("term %d is over", s.term)
		}
		c.noteVoters(ctx, s, reply)
	}
}

func (s *session) invoke(ctx context.Context, method string, request, reply any, options []grpc.CallOption) error {
	s.calls.Add(1)
	defer s.calls.Add(-1)
	defer time.AfterFunc(stuckTimeout, func() { s.stuck.Store(true) }).Stop()
	slow := time.AfterFunc(slowCall, func() {
		if s.slowCalls.Add(1) == 1 {
			s.checkNow()
		}
	})
	defer func() {
		if !slow.Stop() {
			s.slowCalls.Add(-1)
		}
	}()
	err := status.Error(codes.Unavailable, "cut off by a test")
	if !fault.On("cut-etcd") {
		err = s.conn.Invoke(ctx, method, request, reply, options...)
	}
	s.checkIfUnavailable(err)
	return err
}

// checkIfUnavailable requests a health check if the error may be the member's fault.
func (s *session) checkIfUnavailable(err error) {
	if status.Code(err) == codes.Unavailable || isFromLearner(err) {
		s.checkNow()
	}
}

func (s *session) checkNow() {
	select {
	case s.checkRequests <- struct{}{}:
	default:
	}
}
