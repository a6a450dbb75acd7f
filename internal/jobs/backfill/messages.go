package backfill

import (
	"errors"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/net/relay"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/catalog"
)

var (
	pollMethod      = relay.NewMethod[pollRequest, pollReply](60, "backfill.poll")
	discardMethod   = relay.NewMethod[discardRequest, wire.Empty](62, "backfill.discard")
	diskSpaceMethod = relay.NewMethod[diskSpaceRequest, wire.Empty](63, "backfill.disk-space")
	scansMethod     = relay.NewMethod[jobID, scansReply](68, "backfill.scans")
	pullMethod      = transport.NewMethod[pullRequest, pullReply](65, "backfill.pull")
	copyStream      = transport.NewStream(66, "backfill.copy")
	feedStream      = transport.NewStream(120, "backfill.feed")
)

// A jobID names a job on every node.
type jobID struct {
	Index    base.IndexID
	Snapshot base.Timestamp
	// ReadOnlyID is 0 for a build, so that a new dispatcher computes the same id. A read-only job
	// ends with its caller, and gets a random number.
	ReadOnlyID uint64
}

func (id *jobID) isBuild() bool { return id.ReadOnlyID == 0 }

func (id *jobID) Wire(c *wire.Codec) {
	wire.Uint(c, &id.Index)
	wire.Int(c, &id.Snapshot)
	wire.Uint(c, &id.ReadOnlyID)
}

// A jobSpec tells a node all that it needs to take part in a job. Every poll carries one, so a
// node that has restarted can rejoin at once.
type jobSpec struct {
	ID       jobID
	Table    *catalog.Table
	Controls Controls
	Unique   *Uniqueness       // for a search for duplicates: what the build has shown, or nil
	Layout   *hashspace.Layout // nil if no shard has been split
	Hashing  bulk.Hashing
}

func (o *jobSpec) Wire(c *wire.Codec) {
	o.ID.Wire(c)
	wire.Optional(c, &o.Table)
	c.Bool(&o.Controls.Paused)
	c.Bool(&o.Controls.FullPace)
	if c.Since(wire.V3, o.Unique != nil || o.Layout != nil) {
		wire.Optional(c, &o.Unique)
		wire.Optional(c, &o.Layout)
	}
	if c.Since(wire.V6, o.Hashing.ByWords) {
		c.Bool(&o.Hashing.ByWords)
	}
}

// A taskKind says what a task does. All the tasks of a phase are of one kind.
type taskKind uint8

const (
	scanTask taskKind = iota
	loadTask
	verifyTask
	compareTask
	duplicatesTask
	sampleTask
)

func (s taskKind) String() string {
	return [...]string{"scan", "load", "verify", "compare", "duplicates", "sample"}[s]
}

// gathers reports whether such a task pulls its shard's entries from the scans.
func (s taskKind) gathers() bool { return s == loadTask || s == compareTask }

// A pollRequest tells a group of nodes which tasks they should be running, and asks how far they are.
type pollRequest struct {
	Spec  jobSpec
	Kind  taskKind
	Tasks []assignment
	// Scanners says, by shard ID, which node holds each shard's entries, for a task that gathers
	// them. It is empty if there are none anywhere.
	Scanners    []base.NodeID
	Unreachable []base.NodeID // those whose last poll failed
	Superseded  []uint64      // tries whose task another node has finished
	MaxWait     time.Duration // how long a node waits for its tasks before it answers

	V3         bool      // always set: without it a node of version 5 leaves fields out of its reply
	Companions []jobSpec // builds for which the scans derive entries too: see shared_scan.go
}

func (p *pollRequest) Wire(c *wire.Codec) {
	p.Spec.Wire(c)
	wire.Uint(c, &p.Kind)
	wire.Messages(c, &p.Tasks)
	wire.Slice(c, &p.Scanners, wire.Uint[base.NodeID])
	wire.Slice(c, &p.Unreachable, wire.Uint[base.NodeID])
	wire.Slice(c, &p.Superseded, wire.Uint[uint64])
	wire.Int(c, &p.MaxWait)
	if c.Since(wire.V3, p.V3 || len(p.Companions) > 0) {
		c.Bool(&p.V3)
		wire.Messages(c, &p.Companions)
	}
}

// An assignment gives a shard's task to a node.
type assignment struct {
	Node  base.NodeID
	Shard base.ShardID
	// Try numbers the assignment. A node starts a failed task again only for a new number, since
	// the same number only asks for its result. It is 0 for a task that a node starts by itself.
	Try       uint64
	HasSSTSet bool // for a verification: the shard has an SST set
}

func (a *assignment) Wire(c *wire.Codec) {
	wire.Uint(c, &a.Node)
	wire.Uint(c, &a.Shard)
	wire.Uint(c, &a.Try)
	c.Bool(&a.HasSSTSet)
}

// A pollReply is a node's answer to a poll.
type pollReply struct {
	Counters   counters
	Ended      []taskReport
	Queued     []uint64 // the tries that wait for their first slot
	Delivering []uint64 // the loads that only wait for the replicas to have their files
}

func (n *pollReply) Wire(c *wire.Codec) {
	n.Counters.Wire(c)
	wire.Messages(c, &n.Ended)
	if c.Since(wire.V3, len(n.Queued)+len(n.Delivering) > 0) {
		wire.Slice(c, &n.Queued, wire.Uint[uint64])
		wire.Slice(c, &n.Delivering, wire.Uint[uint64])
	}
}

// A taskReport says how a try has ended: with a result, a permanent error, or a problem that is
// worth another try.
type taskReport struct {
	Shard   base.ShardID
	Try     uint64
	Result  *result
	Final   *pgerr.Error
	Problem string
}

func (e *taskReport) Wire(c *wire.Codec) {
	wire.Uint(c, &e.Shard)
	wire.Uint(c, &e.Try)
	wire.Optional(c, &e.Result)
	wire.Optional(c, &e.Final)
	c.String(&e.Problem)
}

func (e *taskReport) err() error {
	switch {
	case e.Result != nil:
		return nil
	case e.Final != nil:
		return e.Final
	}
	return errors.New(e.Problem)
}

// A result is what a task found. Each kind of task fills in its own fields.
type result struct {
	Rows           int64           // scan, sample: of the table
	Digest         bulk.Digest     // scan: of the entries derived; verify: of those stored
	HasSSTSet      bool            // load: there were entries, and so there is an SST set
	Missing, Extra int64           // compare
	Duplicates     []DuplicatePair // duplicates; verify: one at most
	Sample         sample
	Times          taskTimes
}

func (r *result) Wire(c *wire.Codec) {
	r.Times.Wire(c)
	wire.Int(c, &r.Rows)
	wire.Int(c, &r.Digest.Count)
	wire.Uint(c, &r.Digest.Sum)
	c.Bool(&r.HasSSTSet)
	wire.Int(c, &r.Missing)
	wire.Int(c, &r.Extra)
	wire.Slice(c, &r.Duplicates, func(c *wire.Codec, pair *DuplicatePair) {
		c.Bytes(&pair.First)
		c.Bytes(&pair.Second)
	})
	wire.Int(c, &r.Sample.Rows)
	wire.Int(c, &r.Sample.Bytes)
	wire.Slice(c, &r.Sample.Hashes, wire.Uint[uint64])
}

// counters say how much of a job one node has done.
type counters struct {
	Scanned int64 // rows of the table
	Handled int64 // entries, counted once in each of the loadPasses

	ScanTime, LoadTime time.Duration // as in bulk.Progress; since wire.V6

	// These say what that has cost, for the profile.
	Worked                   time.Duration // all background work since the job began, flushes too
	Polls, Pulls             int64
	PulledBytes, CopiedBytes int64
}

func (t *counters) counts() [7]*int64 {
	return [...]*int64{&t.Scanned, &t.Handled, (*int64)(&t.Worked), &t.Polls, &t.Pulls, &t.PulledBytes, &t.CopiedBytes}
}

func (t *counters) Wire(c *wire.Codec) {
	for _, count := range t.counts() {
		wire.Int(c, count)
	}
	if c.Since(wire.V6, t.ScanTime != 0 || t.LoadTime != 0) {
		wire.Int(c, &t.ScanTime)
		wire.Int(c, &t.LoadTime)
	}
}

func (t *counters) add(other counters) {
	t.ScanTime, t.LoadTime = t.ScanTime+other.ScanTime, t.LoadTime+other.LoadTime
	sums := t.counts()
	for i, count := range other.counts() {
		*sums[i] += *count
	}
}

// A discardRequest ends the read-only job that it names, or every build of its index.
type discardRequest struct {
	Index      base.IndexID
	ReadOnlyID uint64
}

func (r *discardRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Index)
	wire.Uint(c, &r.ReadOnlyID)
}
