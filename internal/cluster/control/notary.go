package control

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/etcdclient"
)

// What only a few nodes remember of the operator's etcd (memory.go) is forgotten while those are down. So the cluster
// has notaries, the members of the time quorum, and two rules:
//
//   - A write to etcd is confirmed only once it is notarized: markKey has been written at or after it, and most
//     notaries have the revision of that mark on disk.
//   - Nothing is notarized through a new connection to etcd before most notaries have told their marks,
//     and etcd has been found to have them all.
//
// The two majorities share a notary, so a copy of etcd that lacks a confirmed write fails the comparison. And since
// nobody writes the mark in such a copy, it goes on failing, however far other writers raise its revision.
// A node that relies on what it has read, as the holder of a schema lease does, has that notarized too.
//
// None of this happens with the embedded etcd, whose members compare their logs.

const (
	markKey = "mark"
	// notaryTimeout is as long as a call waits for etcd itself.
	notaryTimeout = 5 * time.Second
	// markInterval is how far the notaries lag behind the writes that do not wait for them.
	markInterval = time.Second
)

// unnotarized lists the prefixes of the keys whose writes do not wait for the notaries. Writes to all other keys do.
var unnotarized = []string{
	// These expire, and a node must get them in order to start, and to remove lost notaries.
	livePrefix, rolesPrefix, "leases/", "tenures/", "sequence-leases/", "advisory/leases/",
	// The time quorum is repaired through these. The timestamp limit is further ahead than markInterval.
	"clock/",
	// A starting node writes these about its own disk, which has them too.
	"disk-epochs/", "shunned/",
	// These are read at once or never, or are only estimates.
	"notifications/", "usage/", "statistics/", "jobs/progress/",
}

// ErrNoNotaries says that a write may or may not last.
var ErrNoNotaries = pgerr.New(pgerr.CannotConnectNow, "too few members of the time quorum answer").
	WithDetail("With --etcd, most of them must record each change of the control data.")

// Notaries has most notaries run AnswerAsNotary, and returns the highest of their answers. It finds out who they are
// from etcd, with the given context.
type Notaries func(ctx context.Context, mark int64) (highest int64, err error)

// A Sighting is how far some calls have seen etcd get. It is nil if etcd is not guarded.
type Sighting struct {
	pin      etcdclient.Pin
	revision int64
}

// notarization is a node's progress with the notaries.
type notarization struct {
	notaries atomic.Pointer[Notaries]
	turn     chan struct{} // has a token while a round is under way; those who wait share the next
	last     atomic.Pointer[mark]
}

// A mark is a revision of markKey that most notaries have, and the connection through which it was read.
type mark struct {
	connection uint64
	revision   int64
}

// SetNotaries makes writes wait for the notaries. The writes before it only register the node, and found the cluster.
func (p *Plane) SetNotaries(notaries Notaries) { p.notarization.notaries.Store(&notaries) }

// Sight returns the context for calls to etcd whose results the node will rely on, as it does on its landmarks so far.
func (p *Plane) Sight(ctx context.Context) (context.Context, *Sighting) {
	if !p.GuardsEtcd() {
		return ctx, nil
	}
	s := &Sighting{revision: p.memory.lastLandmark()}
	return s.pin.On(ctx), s
}

// Notarize waits until no copy of etcd that lacks what a sighting's calls have seen can pass for the present one.
// One of them must have succeeded. It returns etcdclient.ErrReconnected if it is too late to tell.
func (p *Plane) Notarize(ctx context.Context, s *Sighting) error {
	n := &p.notarization
	if s == nil || n.notaries.Load() == nil || n.covers(s) {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(s.pin.On(ctx), notaryTimeout, ErrNoNotaries)
	defer cancel()
	for {
		select {
		case n.turn <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		err := p.notarizeInTurn(ctx, s)
		if _, refused := err.(refusal); refused {
			p.refuse(err)
			return pgerr.New(pgerr.CannotConnectNow, "%v", err)
		}
		if err == nil || errors.Is(err, etcdclient.ErrReconnected) {
			return err
		}
		if !async.Sleep(ctx, retryInterval) {
			return context.Cause(ctx)
		}
	}
}

func (n *notarization) covers(s *Sighting) bool {
	last := n.last.Load()
	return last != nil && last.connection == s.pin.Connection() && last.revision >= s.revision
}

func (p *Plane) notarizeInTurn(ctx context.Context, s *Sighting) error {
	n := &p.notarization
	defer func() { <-n.turn }()
	if n.covers(s) {
		return nil
	}
	ask := *n.notaries.Load()
	if last := n.last.Load(); last == nil || last.connection != s.pin.Connection() {
		highest, err := ask(ctx, 0)
		if err == nil {
			err = p.checkLandmark(ctx, markKey, highest, "the time quorum")
		}
		if err != nil {
			return err
		}
	}
	older, read := clientv3.Compare(clientv3.ModRevision(markKey), "<", max(s.revision, 1)), clientv3.OpGet(markKey)
	reply, err := p.IdempotentTxn(Unnotarized(ctx)).If(older).Then(clientv3.OpPut(markKey, ""), read).Else(read).Commit()
	if err != nil {
		return err
	}
	revision := reply.Responses[len(reply.Responses)-1].GetResponseRange().Kvs[0].ModRevision
	if _, err := ask(ctx, revision); err != nil {
		return err
	}
	p.NoteLandmark(markKey, revision)
	n.last.Store(&mark{s.pin.Connection(), revision})
	return nil
}

// AnswerAsNotary returns the highest mark that this node knows of, once it has the given one on disk.
// It does not call etcd, which the node may not reach.
func (p *Plane) AnswerAsNotary(ctx context.Context, mark int64) (highest int64, err error) {
	if !p.GuardsEtcd() {
		return 0, nil
	}
	p.NoteLandmark(markKey, mark)
	return p.memory.awaitMark(ctx, mark)
}

// KeepMarking has all of etcd notarized at intervals, until ctx ends. One node runs it. That also
// brings a notary up to date which has been down, or has lost its disk.
func (p *Plane) KeepMarking(ctx context.Context) {
	for p.GuardsEtcd() && async.Sleep(ctx, markInterval) {
		calls, s := p.Sight(ctx)
		if reply, err := p.Get(calls, markKey); err == nil {
			s.revision = reply.Header.Revision
			_ = p.Notarize(ctx, s) // or the next turn does
		}
	}
}

type unnotarizedKey struct{}

// Unnotarized returns the context for a write that must succeed while most notaries are down.
func Unnotarized(ctx context.Context) context.Context {
	return context.WithValue(ctx, unnotarizedKey{}, true)
}

// A notarizingConn is a connection to the operator's etcd whose writes return once they are notarized.
type notarizingConn struct {
	grpc.ClientConnInterface
	plane *Plane
}

func (c notarizingConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if !needsNotaries(request) || ctx.Value(unnotarizedKey{}) != nil {
		return c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
	}
	s := new(Sighting)
	if err := c.ClientConnInterface.Invoke(s.pin.On(ctx), method, request, reply, options...); err != nil {
		return err
	}
	s.revision = reply.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetRevision()
	return c.plane.Notarize(ctx, s)
}

// needsNotaries counts both branches of a transaction: one that finds its work done is a retry, and confirms the first attempt.
func needsNotaries(request any) bool {
	var key []byte
	switch r := request.(type) {
	case *pb.PutRequest:
		key = r.GetKey()
	case *pb.DeleteRangeRequest:
		key = r.GetKey()
	case *pb.TxnRequest:
		return slices.ContainsFunc(slices.Concat(r.GetSuccess(), r.GetFailure()), func(op *pb.RequestOp) bool {
			return needsNotaries(op.GetRequestPut()) || needsNotaries(op.GetRequestDeleteRange()) || needsNotaries(op.GetRequestTxn())
		})
	}
	return key != nil && !slices.ContainsFunc(unnotarized, func(prefix string) bool { return bytes.HasPrefix(key, []byte(keyPrefix+prefix)) })
}
