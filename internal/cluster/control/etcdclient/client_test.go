package etcdclient_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/cluster/control/etcdclient"
)

// A relay is an address in front of an etcd member. It can be paused, as a
// process can, and pointed at another member.
type relay struct {
	address string
	target  atomic.Pointer[string]
	paused  atomic.Bool
	conns   sync.Map
}

func newRelay(t *testing.T, target string) *relay {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &relay{address: l.Addr().String()}
	r.redirect(target)
	t.Cleanup(func() { l.Close(); r.redirect("") })
	go func() {
		for {
			client, err := l.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			r.conns.Store(client, nil)
			if member, err := net.Dial("tcp", *r.target.Load()); err == nil {
				go r.copy(member, client)
				go r.copy(client, member)
			}
		}
	}()
	return r
}

func (r *relay) copy(to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 4096); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if r.paused.Load() {
			io.Copy(io.Discard, from)
			return
		}
		to.Write(buffer[:n])
	}
}

func (r *relay) redirect(target string) {
	r.target.Store(&target)
	for conn := range r.conns.Range {
		conn.(net.Conn).Close()
	}
}

// connect returns a client whose first member has answered it.
func connect(t *testing.T, members ...string) pb.KVClient {
	client := etcdclient.New(nil, members, 0, etcdclient.CheckInterval, nil)
	t.Cleanup(client.Close)
	kv := pb.NewKVClient(client)
	for {
		if _, err := kv.Range(t.Context(), read); err == nil {
			return kv
		}
	}
}

var read = &pb.RangeRequest{Key: []byte("k")}

func TestPausedMemberFailsAWriteAndIsLeft(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	first, second := newRelay(t, etcd.Address), newRelay(t, etcd.Address)
	second.paused.Store(true)
	kv := connect(t, first.address, second.address)
	first.paused.Store(true)
	second.paused.Store(false)
	if _, err := kv.Put(t.Context(), &pb.PutRequest{Key: read.Key}); !pgerr.Is(err, pgerr.CannotConnectNow) {
		t.Errorf("a write that may have been applied was sent again: %v", err)
	}
	if _, err := kv.Range(t.Context(), read); err != nil {
		t.Error(err)
	}
}

func TestAnotherEtcdAtTheSameAddressIsNotUsed(t *testing.T) {
	t.Parallel()
	member := newRelay(t, controltest.Start(t).Address)
	kv := connect(t, member.address)
	member.redirect(controltest.Start(t).Address)
	if _, err := kv.Range(t.Context(), read); !pgerr.Is(err, pgerr.CannotConnectNow) {
		t.Errorf("got %v", err)
	}
}

// serve returns the address at which a member answers until the test ends.
func serve(t *testing.T, member interface {
	pb.KVServer
	pb.ClusterServer
}, options ...grpc.ServerOption) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(options...)
	pb.RegisterKVServer(server, member)
	pb.RegisterClusterServer(server, member)
	go server.Serve(l)
	t.Cleanup(server.Stop)
	return l.Addr().String()
}

// A hungMember passes on what needs no disk, and never completes a write.
type hungMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	real *etcdclient.Client
}

func (m *hungMember) MemberList(ctx context.Context, r *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return pb.NewClusterClient(m.real).MemberList(ctx, r)
}

func (m *hungMember) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	return pb.NewKVClient(m.real).Range(ctx, r)
}

func (m *hungMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	<-ctx.Done()
	return nil, status.FromContextError(ctx.Err()).Err()
}

func TestAMemberWithAHungDiskIsLeft(t *testing.T) {
	t.Parallel()
	etcd := controltest.Start(t)
	hung := &hungMember{real: etcdclient.New(nil, []string{etcd.Address}, 0, etcdclient.CheckInterval, nil)}
	defer hung.real.Close()

	healthy := newRelay(t, etcd.Address)
	healthy.paused.Store(true)
	kv := connect(t, serve(t, hung), healthy.address)
	healthy.paused.Store(false)
	var err error
	// Each write that is stuck gives the healthy member another head start.
	for range 4 {
		if _, err = kv.Put(t.Context(), &pb.PutRequest{Key: read.Key}); err == nil {
			return
		}
	}
	t.Errorf("every write went to the hung member: %v", err)
}

// A freshMember knows the leader of term 2, and has applied nothing of that term
// until a call makes it.
type freshMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	members int
	applied atomic.Bool
	checks  atomic.Int32
}

func (m *freshMember) MemberList(_ context.Context, r *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	m.checks.Add(1)
	reply := &pb.MemberListResponse{Header: &pb.ResponseHeader{RaftTerm: 1}, Members: slices.Repeat([]*pb.Member{{}}, m.members)}
	if r.Linearizable && m.members > 1 {
		m.applied.Store(true)
	}
	if m.applied.Load() {
		reply.Header.RaftTerm = 2
	}
	return reply, nil
}

// Put lasts until the client has seen the result of a check.
func (m *freshMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	m.applied.Store(true)
	for goal := m.checks.Load() + 2; m.checks.Load() < goal && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	return &pb.PutResponse{}, ctx.Err()
}

func TestAnElectionBeforeTheSessionFailsNoWrite(t *testing.T) {
	t.Parallel()
	for _, members := range []int{1, 3} {
		client := etcdclient.New(nil, []string{serve(t, &freshMember{members: members})}, 0, etcdclient.CheckInterval, nil)
		defer client.Close()
		if _, err := pb.NewKVClient(client).Put(t.Context(), &pb.PutRequest{Key: read.Key}); err != nil {
			t.Errorf("with %d members: %v", members, err)
		}
	}
}

// A starvedMember is etcd's only voter. While it has a write to do, it is slow to answer a check.
type starvedMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	writing atomic.Bool
	checked chan struct{}
}

func (m *starvedMember) MemberList(ctx context.Context, _ *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if m.writing.Swap(false) {
		select {
		case <-time.After(1200 * time.Millisecond):
			close(m.checked)
		case <-ctx.Done():
		}
	}
	return &pb.MemberListResponse{Header: &pb.ResponseHeader{}, Members: []*pb.Member{{}}}, ctx.Err()
}

func (m *starvedMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	m.writing.Store(true)
	select {
	case <-m.checked:
	case <-ctx.Done():
	}
	return &pb.PutResponse{}, ctx.Err()
}

func TestASlowCheckOfTheOnlyVoterFailsNoWrite(t *testing.T) {
	t.Parallel()
	client := etcdclient.New(nil, []string{serve(t, &starvedMember{checked: make(chan struct{})})}, 0, etcdclient.CheckInterval, nil)
	defer client.Close()
	<-client.Voters()
	if _, err := pb.NewKVClient(client).Put(t.Context(), &pb.PutRequest{Key: read.Key}); err != nil {
		t.Error(err)
	}
}

func TestTheCallsOfSQLClientsHoldUpNoOther(t *testing.T) {
	t.Parallel()
	client := etcdclient.New(nil, []string{controltest.Start(t).Address}, 0, etcdclient.CheckInterval, nil)
	t.Cleanup(client.Close)
	kv, endOne := pb.NewKVClient(client), etcdclient.UseAllClientCalls(client)
	if _, err := kv.Put(etcdclient.ForClient(t.Context()), &pb.PutRequest{Key: read.Key}); !pgerr.Is(err, pgerr.CannotConnectNow) {
		t.Errorf("a write that had no turn: %v", err)
	}
	if reply, err := kv.Range(t.Context(), read); err != nil || reply.Count != 0 {
		t.Errorf("the node's own read: %v, %v", reply, err)
	}
	endOne()
	for range 2 {
		if _, err := kv.Range(etcdclient.ForClient(t.Context()), read); err != nil {
			t.Error(err)
		}
	}
}
