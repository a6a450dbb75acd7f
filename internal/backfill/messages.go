package backfill

import (
	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

var (
	taskMethod    = transport.NewMethod[taskRequest, result](60, "backfill.task")
	steerMethod   = transport.NewMethod[order, tally](61, "backfill.steer")
	discardMethod = transport.NewMethod[discardRequest, wire.Empty](62, "backfill.discard")
	roomMethod    = transport.NewMethod[roomRequest, wire.Empty](63, "backfill.room")
	holdsMethod   = transport.NewMethod[piece, holdsReply](64, "backfill.holds")
	pullStream    = transport.NewStream(65, "backfill.pull")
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

// An order tells a node all that it needs to take part in a job. Every call
// from the owner carries one, so a node that has restarted needs no catching up.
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

// A taskRequest asks for one step on one shard, and waits for its result.
type taskRequest struct {
	Order order
	Step  step
	Shard store.ShardID
	earlier
}

// earlier is what a task needs to know of the phases before its own.
type earlier struct {
	Scans     scans // for the steps that gather entries
	Installed bool  // for a verification: the shard has a piece
}

func (r *taskRequest) Wire(c *wire.Codec) {
	r.Order.Wire(c)
	wire.Uint(c, &r.Step)
	wire.Uint(c, &r.Shard)
	c.Bool(&r.Installed)
	c.Bool(&r.Scans.Empty)
	wire.Messages(c, &r.Scans.Moved)
}

// scans says where the scanned entries are. It lists only the exceptions, so
// that its size does not grow with the cluster.
type scans struct {
	Empty bool   // there are no entries anywhere
	Moved []move // the shards that their first candidate did not scan
}

type move struct {
	Shard store.ShardID
	Node  transport.NodeID
}

func (m *move) Wire(c *wire.Codec) {
	wire.Uint(c, &m.Shard)
	wire.Uint(c, &m.Node)
}

// A result is what a task found. Each step fills in its own fields.
type result struct {
	Rows           int64  // scan, sample: of the table
	Digest         digest // scan: of the entries derived; verify: of those stored
	Installed      bool   // load: there were entries, and so there is a piece
	Missing, Extra int64  // compare
	Clashes        []Clash
	Sample         sample
}

func (r *result) Wire(c *wire.Codec) {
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
}

func (t *tally) Wire(c *wire.Codec) {
	wire.Int(c, &t.Scanned)
	wire.Int(c, &t.Handled)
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

// A roomRequest fails unless the node has Bytes of disk to spare.
type roomRequest struct{ Bytes int64 }

func (r *roomRequest) Wire(c *wire.Codec) { wire.Int(c, &r.Bytes) }
