package shard

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
)

// A command is one entry of the shard's log. Its parts apply in the order of
// the fields, and any of them may be missing.
type command struct {
	Term uint64 // of the leader that proposed it, and is waiting for it

	// Outcomes are piggybacked on whatever is proposed next. A prepare result that anybody has
	// relied on never changes, so an outcome that is lost with its leader can be decided again.
	Outcomes []shardapi.Outcome

	Logged       *loggedAttempt // a prepare, or a single-shard commit
	Irrevocable  *shardapi.ID   // a prepare that can no longer be withdrawn
	Renewal      *renewal
	RefuseBefore base.Timestamp
	Fence        uint64
	Index        *indexTransition
	SSTSet       *sstSet // which every replica ingests before it logs this command
	Replay       *Replay
	Split        *SplitState
	Activation   *Inheritance
	Part         *Part // what SSTSet is, if it is from a parent
	Feed         *feedState
}

func (m *command) Wire(c *wire.Codec) {
	wire.Uint(c, &m.Term)
	wire.Messages(c, &m.Outcomes)
	wire.Optional(c, &m.Logged)
	wire.Optional(c, &m.Irrevocable)
	wire.Optional(c, &m.Renewal)
	wire.Int(c, &m.RefuseBefore)
	wire.Uint(c, &m.Fence)
	wire.Optional(c, &m.Index)
	wire.Optional(c, &m.SSTSet)
	if c.Since(wire.V3, m.Replay != nil || m.Split != nil || m.Activation != nil) {
		wire.Optional(c, &m.Replay)
		wire.Optional(c, &m.Split)
		wire.Optional(c, &m.Activation)
	}
	if c.Since(wire.V6, m.Feed != nil || m.Part != nil) {
		wire.Optional(c, &m.Feed)
		wire.Optional(c, &m.Part)
	}
}

// A renewal sets the end of the leader's read lease, and brings the shard the cluster's
// GCLimits.
type renewal struct {
	ReadLeaseEnd   base.Timestamp
	OldestAccepted base.Timestamp
	GCLimits
	Locks []locktable.Held[shardapi.ID] // the lock transfer of a leader that is about to step down
}

func (r *renewal) Wire(c *wire.Codec) {
	wire.Int(c, &r.ReadLeaseEnd)
	wire.Int(c, &r.OldestAccepted)
	r.GCLimits.Wire(c)
	wire.Messages(c, &r.Locks)
}

// GCLimits say which versions and outcomes no node of the cluster needs any more.
type GCLimits struct {
	SafePoint      base.Timestamp // no open snapshot is older
	ResolvedBefore base.Timestamp // no shard has, or will accept, an unresolved attempt made before it
}

// Wire implements wire.Message.
func (l *GCLimits) Wire(c *wire.Codec) {
	wire.Int(c, &l.SafePoint)
	wire.Int(c, &l.ResolvedBefore)
}

type indexTransition struct {
	Index base.IndexID
	To    indexState
}

func (s *indexTransition) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	s.To.Wire(c)
}
