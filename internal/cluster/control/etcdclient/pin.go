package etcdclient

import (
	"context"
	"sync/atomic"

	"ledgerline/internal/base/pgerr"
)

// A Pin ties calls to one connection. etcd's data can go back only between two connections, so calls that
// share a Pin see one history. The zero Pin is tied by the first call that succeeds.
type Pin struct{ connection atomic.Uint64 }

// ErrReconnected is the error of a call whose Pin is tied to a connection that has ended.
var ErrReconnected = pgerr.New(pgerr.CannotConnectNow, "the cluster's control plane is unavailable").
	WithDetail("The connection to etcd broke meanwhile.")

type pinKey struct{}

// On returns the context for calls that have the pin.
func (p *Pin) On(ctx context.Context) context.Context { return context.WithValue(ctx, pinKey{}, p) }

// Connection returns the number of the pin's connection, or 0. A later connection has a higher one.
func (p *Pin) Connection() uint64 { return p.connection.Load() }

func pinOf(ctx context.Context) *Pin {
	p, _ := ctx.Value(pinKey{}).(*Pin)
	return p
}

func (p *Pin) allows(s *session) bool {
	return p == nil || p.Connection() == 0 || p.Connection() == s.number
}

func (p *Pin) tie(s *session) {
	if p != nil {
		p.connection.CompareAndSwap(0, s.number)
	}
}
