package etcdclient

import (
	"context"

	"ledgerline/internal/base/pgerr"
)

// maxClientCalls bounds the calls that a node has under way for its SQL clients. etcd serves calls in the order of their
// arrival, so the renewal of a lease waits behind all that are there. Beyond this number, they wait at their node instead.
const maxClientCalls = 32

type clientKey struct{}

// ForClient returns the context for work that SQL clients ask for, and of which there can thus be any amount.
func ForClient(ctx context.Context) context.Context { return context.WithValue(ctx, clientKey{}, true) }

func isForClient(ctx context.Context) bool { return ctx.Value(clientKey{}) != nil }

func errNoTurn() error {
	return pgerr.New(pgerr.CannotConnectNow, "the cluster's control plane is unavailable").
		WithDetail("etcd has yet to answer the %d calls that this node has made for other statements.", maxClientCalls)
}
