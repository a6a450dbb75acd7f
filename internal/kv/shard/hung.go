package shard

import (
	"context"
	"errors"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
)

// A node whose disk hangs still answers, so the transport never ends a call to it, and nothing can interrupt
// a call to the disk. So the node itself tells a job that waits for it to go elsewhere.

// hungPoll is how often a job's call looks whether the disk hangs.
const hungPoll = time.Second

// ErrDiskHangs is the answer of a node that is Sidelined.
var ErrDiskHangs = errors.New("its disk hangs")

// Sidelined reports whether this node's disk hangs, and others lead all of its shards. While it still
// leads one, no peer can do better, so work that it gave up would only begin again.
func (h *Host) Sidelined() (sidelined bool) {
	for _, m := range h.machines.Range {
		group := m.(*machine).group
		if !group.DiskHangs() || group.Leader() == h.transport.Self() {
			return false
		}
		sidelined = true
	}
	return sidelined
}

// UnlessSidelined returns the result of work, or ErrDiskHangs if the node is Sidelined while that goes on.
// The work is then cancelled, but not awaited.
func UnlessSidelined[T any](ctx context.Context, h *Host, work func(context.Context) (*T, error)) (*T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result *T
	ended := make(chan error, 1)
	go func() {
		ended <- contain.Run(func() (err error) {
			result, err = work(ctx)
			return err
		})
	}()
	for {
		select {
		case err := <-ended:
			return result, err
		case <-time.After(hungPoll):
			if h.Sidelined() {
				return nil, ErrDiskHangs
			}
		}
	}
}

type handler[Req, Rep any] = func(context.Context, base.NodeID, *Req) (*Rep, error)

// forJobs returns a handler that serves UnlessSidelined, so that its caller can turn to another replica.
func forJobs[Req, Rep any](h *Host, serve handler[Req, Rep]) handler[Req, Rep] {
	return func(ctx context.Context, from base.NodeID, req *Req) (*Rep, error) {
		return UnlessSidelined(ctx, h, func(ctx context.Context) (*Rep, error) { return serve(ctx, from, req) })
	}
}
