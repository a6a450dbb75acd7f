package backfill

import (
	"errors"
	"time"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/relay"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

var (
	pollMethod    = relay.NewMethod[poll, news](60, "backfill.poll")
	discardMethod = relay.NewMethod[discardRequest, wire.Empty](62, "backfill.discard")
	roomMethod    = relay.NewMethod[roomRequest, wire.Empty](63, "backfill.room")
	pullMethod    = transport.NewMethod[pullRequest, pullReply](65, "backfill.pull")
	copyStream    = transport.NewStream(66, "backfill.copy")
)

// A jobID names a job on every node.
type jobID struct {
	Index    store.IndexID
	Snapshot clock.Timestamp
	// Query is 0 for a build, which its next owner must be able to name. Jobs
	// that only read end with their caller, and get a random number.
	Query uint64
}

func (id *jobID) isBuild() bool { return id.Query == 0 }

func (id *jobID) Wire(c *wire.Codec) {
	wire.Uint(c, &id.Index)
	wire.Int(c, &id.Snapshot)
	wire.Uint(c, &id.Query)
}

// An order tells a node all that it needs to take part in a job. Every poll
// carries one, so a node that has restarted needs no catching up.
type order struct {
	ID       jobID
	Table    *catalog.Table
	Steering Steering
}

func (o *order) Wire(c *wire.Codec) {
	o.ID.Wire(c)
	wire.Optional(c, &o.Table)
	c.Bool(&o.Steering.Paused)
	c.Bool(&o.Steering.FullPace)
}

// A step is a kind of task.
type step uint8

const (
	scanStep step = iota
	loadStep
	verifyStep
	compareStep
	duplicatesStep
	sampleStep
)

func (s step) String() string {
	return [...]string{"scan", "load", "verify", "compare", "duplicates", "sample"}[s]
}

// gathers reports whether the step pulls its shard's entries from the scans.
func (s step) gathers() bool { return s == loadStep || s == compareStep }

// A poll tells a group of nodes which tasks they should be doing, and asks for news.
type poll struct {
	Order order
	Step  step
	Tasks []assignment
	// Scanners says which node holds each shard's entries, for a step that gathers
	// them. It is empty if there are none anywhere.
	Scanners []transport.NodeID
	Silent   []transport.NodeID // those whose last poll failed
	Beaten   []uint64           // tries whose task another node has finished
	Patience time.Duration      // how long a node waits for its tasks before it answers
}

func (p *poll) Wire(c *wire.Codec) {
	p.Order.Wire(c)
	wire.Uint(c, &p.Step)
	wire.Messages(c, &p.Tasks)
	wire.Slice(c, &p.Scanners, wire.Uint[transport.NodeID])
	wire.Slice(c, &p.Silent, wire.Uint[transport.NodeID])
	wire.Slice(c, &p.Beaten, wire.Uint[uint64])
	wire.Int(c, &p.Patience)
}

// An assignment gives a shard's task to a node.
type assignment struct {
	Node  transport.NodeID
	Shard store.ShardID
	// Try tells a task that is asked about from one that is asked for again.
	// It is 0 if the one who asks does not poll, but waits.
	Try       uint64
	Installed bool // for a verification: the shard has a piece
}

func (a *assignment) Wire(c *wire.Codec) {
	wire.Uint(c, &a.Node)
	wire.Uint(c, &a.Shard)
	wire.Uint(c, &a.Try)
	c.Bool(&a.Installed)
}

// news is a node's answer to a poll.
type news struct {
	Tally tally
	Ended []ending
}

func (n *news) Wire(c *wire.Codec) {
	n.Tally.Wire(c)
	wire.Messages(c, &n.Ended)
}

// An ending says how a try went. It has a result, a final error, or neither.
type ending struct {
	Shard   store.ShardID
	Try     uint64
	Result  *result
	Final   *pgerr.Error
	Trouble string
}

func (e *ending) Wire(c *wire.Codec) {
	wire.Uint(c, &e.Shard)
	wire.Uint(c, &e.Try)
	wire.Optional(c, &e.Result)
	wire.Optional(c, &e.Final)
	c.String(&e.Trouble)
}

func (e *ending) err() error {
	switch {
	case e.Result != nil:
		return nil
	case e.Final != nil:
		return e.Final
	}
	return errors.New(e.Trouble)
}

// A result is what a task found. Each step fills in its own fields.
type result struct {
	Rows           int64  // scan, sample: of the table
	Digest         digest // scan: of the entries derived; verify: of those stored
	Installed      bool   // load: there were entries, and so there is a piece
	Missing, Extra int64  // compare
	Clashes        []Clash
	Sample         sample
	Spent          spent
}

func (r *result) Wire(c *wire.Codec) {
	r.Spent.Wire(c)
	wire.Int(c, &r.Rows)
	wire.Int(c, &r.Digest.Count)
	wire.Uint(c, &r.Digest.Sum)
	c.Bool(&r.Installed)
	wire.Int(c, &r.Missing)
	wire.Int(c, &r.Extra)
	wire.Slice(c, &r.Clashes, func(c *wire.Codec, clash *Clash) {
		c.Bytes(&clash.First)
		c.Bytes(&clash.Second)
	})
	wire.Int(c, &r.Sample.Rows)
	wire.Int(c, &r.Sample.Bytes)
	wire.Slice(c, &r.Sample.Hashes, wire.Uint[uint64])
}

// A tally is how much of a job one node has done.
type tally struct {
	Scanned int64 // rows of the table
	Handled int64 // entries, counted once in each of the loadPasses

	// What that has cost.
	Worked                   time.Duration // all background work since the job began, flushes too
	Polls, Pulls             int64
	PulledBytes, CopiedBytes int64
}

func (t *tally) counts() [7]*int64 {
	return [...]*int64{&t.Scanned, &t.Handled, (*int64)(&t.Worked), &t.Polls, &t.Pulls, &t.PulledBytes, &t.CopiedBytes}
}

func (t *tally) Wire(c *wire.Codec) {
	for _, count := range t.counts() {
		wire.Int(c, count)
	}
}

func (t *tally) add(other tally) {
	sums := t.counts()
	for i, count := range other.counts() {
		*sums[i] += *count
	}
}

// A discardRequest ends the query that it names, or every build of its index.
type discardRequest struct {
	Index store.IndexID
	Query uint64
}

func (r *discardRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Index)
	wire.Uint(c, &r.Query)
}
