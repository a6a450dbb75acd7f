package etcdclient_test

import (
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ledgerline/internal/control/etcdclient"
)

// A stumblingMember fails its first write in a given way. Its term never changes,
// so the client gets no help from its checks.
type stumblingMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	stumble  func(context.Context) error
	stumbled atomic.Bool
}

func (*stumblingMember) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{}, nil
}

func (m *stumblingMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	if !m.stumbled.Swap(true) {
		return nil, m.stumble(ctx)
	}
	return &pb.PutResponse{}, nil
}

func TestWhichWritesOutlastAHandover(t *testing.T) {
	t.Parallel()
	changes := make(chan struct{})
	cutShort := func(context.Context) error { return status.Error(codes.Unavailable, "EOF") }
	refused := func(context.Context) error { return raft.ErrProposalDropped }
	lost := func(ctx context.Context) error {
		select {
		case changes <- struct{}{}:
		case <-ctx.Done():
		}
		<-ctx.Done()
		return ctx.Err()
	}
	for _, c := range []struct {
		what                 string
		stumble              func(context.Context) error
		repeatable, succeeds bool
	}{
		{"a write that is cut short", cutShort, false, false},
		{"a repeatable one", cutShort, true, true},
		{"a write that the leader refuses", refused, false, true},
		{"a repeatable write that the leader loses", lost, true, true},
	} {
		interceptor := grpc.UnaryInterceptor(etcdclient.EndWithLeader(func() <-chan struct{} { return changes }))
		client := etcdclient.New([]string{serve(t, &stumblingMember{stumble: c.stumble}, interceptor)}, 0, etcdclient.CheckInterval)
		defer client.Close()
		ctx := t.Context()
		if c.repeatable {
			ctx = etcdclient.Repeatable(ctx)
		}
		if _, err := pb.NewKVClient(client).Put(ctx, &pb.PutRequest{Key: read.Key}); (err == nil) != c.succeeds {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
