// Package activity lists the sessions of all nodes, and cancels or ends one on whichever node it is.
// It keeps no state: each node's wire-protocol server answers for its own sessions.
//
// A session's PID, which stands in for PostgreSQL's process id, is unique in the cluster and names
// its node. So a signal goes straight there, and so does a cancel request that a load balancer has
// given to another node.
package activity

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/relay"
	"ledgerline/internal/net/transport"
)

const (
	// MaxNumber is the highest number of a session on its node. They count from 1, and are reused.
	MaxNumber = pidsPerNode - 1
	// pidsPerNode is decimal, so that people can read the node off a PID: 300017 is on node 3.
	pidsPerNode = 100_000

	// askTimeout is how long a silent node may hold up a list or a signal.
	askTimeout = 3 * time.Second
)

// A PID identifies a session in the cluster.
type PID int32

// PIDOf returns the PID of a node's session with some number.
func PIDOf(node base.NodeID, number uint32) PID { return PID(uint32(node)*pidsPerNode + number) }

// Node returns the session's node.
func (p PID) Node() base.NodeID { return base.NodeID(p / pidsPerNode) }

// Number returns the session's number on its node.
func (p PID) Number() uint32 { return uint32(p % pidsPerNode) }

// A Session is a row of pg_stat_activity. Its times are microseconds of its node's wall clock, or 0.
type Session struct {
	PID                                                PID
	User, Application, Client                          string
	Database                                           string // empty for the main one
	State, Query                                       string
	Started, TransactionStarted, QueryStarted, Changed int64
}

// Wire implements wire.Message.
func (s *Session) Wire(c *wire.Codec) {
	wire.Int(c, &s.PID)
	for _, text := range []*string{&s.User, &s.Application, &s.Client, &s.State, &s.Query} {
		c.String(text)
	}
	for _, at := range []*int64{&s.Started, &s.TransactionStarted, &s.QueryStarted, &s.Changed} {
		wire.Int(c, at)
	}
	if c.Since(wire.V6, s.Database != "") {
		c.String(&s.Database)
	}
}

// A Signal cancels a session's statement, or ends the session. Its sender must be a superuser, or
// be the session's user, or know the session's secret key.
type Signal struct {
	PID       PID
	Terminate bool

	Superuser bool
	User      string
	Secret    []byte
}

// Wire implements wire.Message.
func (s *Signal) Wire(c *wire.Codec) {
	wire.Int(c, &s.PID)
	c.Bool(&s.Terminate)
	c.Bool(&s.Superuser)
	c.String(&s.User)
	c.Bytes(&s.Secret)
}

type listReply struct{ sessions []Session }

func (r *listReply) Wire(c *wire.Codec) { wire.Messages(c, &r.sessions) }

type signalReply struct{ found bool }

func (r *signalReply) Wire(c *wire.Codec) { c.Bool(&r.found) }

var (
	listMethod   = relay.NewMethod[wire.Empty, listReply](180, "activity.list")
	signalMethod = transport.NewMethod[Signal, signalReply](181, "activity.signal")
)

// Local is what a node knows of its own sessions.
type Local interface {
	Sessions() []Session
	// Signal reports whether there is such a session. It fails if the sender may not signal it.
	Signal(*Signal) (found bool, err error)
}

// A Service is one node's access to the sessions of all.
type Service struct {
	Plane     *control.Plane
	Transport *transport.Transport
}

// Serve answers all nodes' questions about this one's sessions.
func (s Service) Serve(local Local) {
	listMethod.Handle(s.Transport, func(context.Context, *wire.Empty) (*listReply, error) { return &listReply{local.Sessions()}, nil })
	signalMethod.Handle(s.Transport, func(_ context.Context, _ base.NodeID, signal *Signal) (*signalReply, error) {
		found, err := local.Signal(signal)
		return &signalReply{found}, err
	})
}

// List returns the sessions of the nodes that answer in time.
func (s Service) List(ctx context.Context) (sessions []Session, err error) {
	nodes, err := s.Plane.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	var live []base.NodeID
	for _, node := range nodes {
		if node.Live || node.ID == s.Plane.Self() {
			live = append(live, node.ID)
		}
	}
	limited, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	for _, answer := range listMethod.CallAll(limited, s.Transport, live, new(wire.Empty)) {
		if answer.Err == nil {
			sessions = append(sessions, answer.Reply.sessions...)
		}
	}
	return sessions, context.Cause(ctx)
}

// Send delivers a signal, and reports whether there is such a session.
func (s Service) Send(ctx context.Context, signal *Signal) (found bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	node := signal.PID.Node()
	// The transport keeps a connection for each ID that it is given, so a made-up one must not reach it.
	if _, err := s.Plane.Address(ctx, node); err != nil {
		return false, nil
	}
	reply, err := signalMethod.Call(ctx, s.Transport, node, signal)
	if err != nil && !pgerr.Is(err, pgerr.InsufficientPrivilege) {
		err = pgerr.New(pgerr.CannotConnectNow, "node %d, which has the session %d, does not answer", node, signal.PID)
	}
	return err == nil && reply.found, err
}
