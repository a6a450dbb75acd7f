package etcdclient_test

import (
	"context"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ledgerline/internal/cluster/control/etcdclient"
)

// A failingMember fails its first write in a given way. Its term never changes,
// so the client gets no help from its checks.
type failingMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	fail   func(context.Context) error
	failed atomic.Bool
}

func (*failingMember) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{}, nil
}

func (m *failingMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	if !m.failed.Swap(true) {
		return nil, m.fail(ctx)
	}
	return &pb.PutResponse{}, nil
}

func TestWhichWritesSurviveALeadershipTransfer(t *testing.T) {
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
		fail                 func(context.Context) error
		idempotent, succeeds bool
	}{
		{"a write that is cut short", cutShort, false, false},
		{"an idempotent one", cutShort, true, true},
		{"a write that the leader refuses", refused, false, true},
		{"a write that a learner refuses", func(context.Context) error { return rpctypes.ErrGRPCNotSupportedForLearner }, false, true},
		{"an idempotent write that the leader loses", lost, true, true},
	} {
		interceptor := grpc.UnaryInterceptor(etcdclient.CancelOnLeaderChange(func() <-chan struct{} { return changes }))
		client := etcdclient.New(nil, []string{serve(t, &failingMember{fail: c.fail}, interceptor)}, 0, etcdclient.CheckInterval, nil)
		defer client.Close()
		ctx := t.Context()
		if c.idempotent {
			ctx = etcdclient.Idempotent(ctx)
		}
		if _, err := pb.NewKVClient(client).Put(ctx, &pb.PutRequest{Key: read.Key}); (err == nil) != c.succeeds {
			t.Errorf("%s: %v", c.what, err)
		}
	}
}
