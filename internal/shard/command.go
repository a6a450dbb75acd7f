package shard

import (
	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// A command is one entry of the shard's log. Its parts apply in the order of
// the fields, and any of them may be missing.
type command struct {
	Term uint64 // of the leader that proposed it, and is waiting for it

	// Outcomes ride on whatever is proposed next. A counted vote never changes, so an
	// outcome that is lost with its leader can be worked out again.
	Outcomes []Outcome

	Record       *record // a prepare, or a commit in one round
	Renewal      *renewal
	RefuseBefore clock.Timestamp
	Fence        uint64
	Index        *indexStep
	Piece        *piece // that a majority has ingested
}

func (m *command) Wire(c *wire.Codec) {
	wire.Uint(c, &m.Term)
	wire.Messages(c, &m.Outcomes)
	wire.Optional(c, &m.Record)
	wire.Optional(c, &m.Renewal)
	wire.Int(c, &m.RefuseBefore)
	wire.Uint(c, &m.Fence)
	wire.Optional(c, &m.Index)
	wire.Optional(c, &m.Piece)
}

// An Outcome ends an attempt that was prepared on several shards.
type Outcome struct {
	ID ID
	Vote
}

// Wire implements wire.Message.
func (o *Outcome) Wire(c *wire.Codec) {
	o.ID.Wire(c)
	o.Vote.Wire(c)
}

// A renewal moves the leader's lease, and brings the shard the cluster's Limits.
type renewal struct {
	Ceiling clock.Timestamp
	Floor   clock.Timestamp
	Limits
	Bequests []bequest // of a leader that yields
}

func (r *renewal) Wire(c *wire.Codec) {
	wire.Int(c, &r.Ceiling)
	wire.Int(c, &r.Floor)
	r.Limits.Wire(c)
	wire.Messages(c, &r.Bequests)
}

// Limits say what the whole cluster can do without.
type Limits struct {
	Horizon  clock.Timestamp // no open snapshot is older
	Resolved clock.Timestamp // no shard has, or will accept, an unresolved attempt made before it
}

// Wire implements wire.Message.
func (l *Limits) Wire(c *wire.Codec) {
	wire.Int(c, &l.Horizon)
	wire.Int(c, &l.Resolved)
}

type indexStep struct {
	Index store.IndexID
	To    indexState
}

func (s *indexStep) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	s.To.Wire(c)
}
