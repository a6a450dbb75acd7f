package etcdclient

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// idempotentHeader marks a write that does no harm if applied twice, or late.
const idempotentHeader = "ledgerline-idempotent"

func isMarked(headers metadata.MD, _ bool) bool { return len(headers[idempotentHeader]) > 0 }

// Idempotent returns a context for writes that do no harm if they are applied twice, or late. The
// client retries such a write, as it does a read, when its member or etcd's leader fails.
func Idempotent(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, idempotentHeader, "1")
}

// CancelOnLeaderChange is the server's side of Idempotent. A leader that is transferring the
// leadership silently drops the writes that are forwarded to it. So when the leader changes, a
// member fails its idempotent writes in flight, and their clients retry at once. Other writes may
// still commit, so they keep waiting until the client finds them slow.
func CancelOnLeaderChange(nextChange func() <-chan struct{}) grpc.UnaryServerInterceptor {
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
