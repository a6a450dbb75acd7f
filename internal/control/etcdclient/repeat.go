package etcdclient

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// repeatableHeader marks a write that does no harm if applied twice, or late.
const repeatableHeader = "ledgerline-repeatable"

func isMarked(headers metadata.MD, _ bool) bool { return len(headers[repeatableHeader]) > 0 }

// Repeatable returns a context for writes that do no harm if applied twice, or late.
// Like a read, such a write is made again when its member or its leader leaves.
func Repeatable(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, repeatableHeader, "1")
}

// EndWithLeader is the member's side of Repeatable. A leader that is handing over drops
// the writes forwarded to it, and tells nobody. So when the leader changes, the member
// ends the repeatable ones that it has under way. The others may yet commit, and are
// left until the client finds them slow.
func EndWithLeader(nextChange func() <-chan struct{}) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
		if !isMarked(metadata.FromIncomingContext(ctx)) {
			return serve(ctx, request)
		}
		changed := nextChange()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go func() {
			select {
			case <-changed:
				cancel(rpctypes.ErrGRPCLeaderChanged)
			case <-ctx.Done():
			}
		}()
		reply, err := serve(ctx, request)
		if err != nil && context.Cause(ctx) == rpctypes.ErrGRPCLeaderChanged {
			err = rpctypes.ErrGRPCLeaderChanged
		}
		return reply, err
	}
}
