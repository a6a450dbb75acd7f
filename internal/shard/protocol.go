package shard

import (
	"slices"

	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// What gateways send to shards' leaders.
var (
	GetMethod      = transport.NewMethod[ReadRequest[Key], ReadReply[Entry]](29, "shard.get")
	ScanMethod     = transport.NewMethod[ReadRequest[Scan], ReadReply[Page]](30, "shard.scan")
	LockMethod     = transport.NewMethod[LockRequest, LockReply](31, "shard.lock")
	PrepareMethod  = transport.NewMethod[Prepares, Votes](32, "shard.prepare")
	RewriteMethod  = transport.NewMethod[RewriteRequest, VoteReply](33, "shard.rewrite")
	CastMethod     = transport.NewMethod[CastRequest, VoteReply](48, "shard.cast")
	InquireMethod  = transport.NewMethod[Reference, VoteReply](34, "shard.inquire")
	WithdrawMethod = transport.NewMethod[Reference, VoteReply](47, "shard.withdraw")
	StepMethod     = transport.NewMethod[StepRequest, StepReply](35, "shard.step")
	ReportMethod   = transport.NewMethod[ReportRequest, Report](36, "shard.report")
	LeadsMethod    = transport.NewMethod[Reference, Redirect](81, "shard.leads")
	resolveMessage = transport.NewOneWay[resolution](37, "shard.resolve")
	releaseMessage = transport.NewOneWay[Reference](38, "shard.release")
)

// A Redirect is part of every reply. If it is Needed, the request had no
// effect that matters, the rest of the reply is empty, and the gateway should
// ask again: at Leader, unless that is 0.
type Redirect struct {
	Needed bool
	Leader transport.NodeID
}

// Redirection returns the Redirect of the reply that embeds it.
func (r *Redirect) Redirection() *Redirect { return r }

// Wire implements wire.Message.
func (r *Redirect) Wire(c *wire.Codec) {
	c.Bool(&r.Needed)
	wire.Uint(c, &r.Leader)
}

// An Entry is a live version of a key, or with Time 0 the lack of one.
type Entry struct {
	Key, Value []byte
	Time       clock.Timestamp
}

// entryOverhead is the memory that an Entry takes beside its bytes.
const entryOverhead = 56

// Wire implements wire.Message.
func (e *Entry) Wire(c *wire.Codec) {
	c.Bytes(&e.Key)
	c.Bytes(&e.Value)
	wire.Int(c, &e.Time)
}

// A Page is a part of a scan. It may be empty without being the last.
type Page struct {
	Entries []Entry
	Resume  []byte // the Start of what is left, or in reverse its End; nil after the last page
}

// Wire implements wire.Message.
func (p *Page) Wire(c *wire.Codec) {
	wire.Messages(c, &p.Entries)
	c.Bytes(&p.Resume)
}

// A Scan asks for one page of an index's keys in [Start, End) on one shard.
// An empty bound is open.
type Scan struct {
	Shard                store.ShardID
	Index                store.IndexID
	Start, End           []byte
	Reverse              bool
	MaxEntries, MaxBytes int // of what is returned; 0 leaves it to the shard
	Program              []byte
}

// Span returns the keys that the scan is over.
func (s *Scan) Span() Span { return Span{Index: s.Index, Start: s.Start, End: s.End} }

// Wire implements wire.Message.
func (s *Scan) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Shard)
	wire.Uint(c, &s.Index)
	c.Bytes(&s.Start)
	c.Bytes(&s.End)
	c.Bool(&s.Reverse)
	wire.Int(c, &s.MaxEntries)
	wire.Int(c, &s.MaxBytes)
	c.Bytes(&s.Program)
}

// Wire implements wire.Message.
func (k *Key) Wire(c *wire.Codec) {
	wire.Uint(c, &k.Shard)
	wire.Uint(c, &k.Index)
	c.Bytes(&k.Bytes)
}

// A ReadRequest puts questions, all Keys or all Scans, to shards that one node
// leads. Those to one shard are served together if they are adjacent.
type ReadRequest[Q any] struct {
	At        clock.Timestamp
	Questions []Q
	one       [1]Q // most requests have no more, and decode in one allocation
}

// Wire implements wire.Message.
func (r *ReadRequest[Q]) Wire(c *wire.Codec) {
	if wire.Int(c, &r.At); c.Decoding() {
		r.Questions = r.one[:0]
	}
	wire.Slice(c, &r.Questions, func(c *wire.Codec, q *Q) { any(q).(wire.Message).Wire(c) })
}

// A ReadReply answers the first so many questions of its request, and at least one.
type ReadReply[T any] struct {
	Answers []Answer[T]
	one     [1]Answer[T]
}

// newReadReply returns a reply with no answers, and room for n.
func newReadReply[T any](n int) *ReadReply[T] {
	r := new(ReadReply[T])
	r.Answers = slices.Grow(r.one[:0], n)
	return r
}

// Wire implements wire.Message.
func (r *ReadReply[T]) Wire(c *wire.Codec) {
	if c.Decoding() {
		r.Answers = r.one[:0]
	}
	wire.Messages(c, &r.Answers)
}

// An Answer holds the Page of a Scan, or the Entry of a Key without the key.
type Answer[T any] struct {
	Redirect
	Found T
	// Seen is the time of the newest version that shaped the answer. The
	// client may see the answer only once that time has passed everywhere.
	Seen clock.Timestamp
}

// Wire implements wire.Message.
func (a *Answer[T]) Wire(c *wire.Codec) {
	a.Redirect.Wire(c)
	any(&a.Found).(wire.Message).Wire(c)
	wire.Int(c, &a.Seen)
}

// A Lock names a row, or with Prefix a unique value.
type Lock struct {
	Key
	Prefix bool
	// Existing asks for the lock only if something is committed under it. An
	// UPDATE neither waits for an INSERT that it cannot see, nor holds one up.
	Existing bool
}

// Wire implements wire.Message.
func (l *Lock) Wire(c *wire.Codec) {
	wire.Uint(c, &l.Index)
	c.Bytes(&l.Bytes)
	c.Bool(&l.Prefix)
	c.Bool(&l.Existing)
}

// Wait says what to do about a lock that another transaction holds.
type Wait uint8

const (
	Block Wait = iota
	NoWait
	SkipLocked
)

// A LockRequest takes locks on one shard, in order.
type LockRequest struct {
	Shard store.ShardID
	Txn   ID
	At    clock.Timestamp // now: the versions returned are no older than a read at this time
	Since clock.Timestamp // when the transaction first asked, which decides its turn
	Wait  Wait
	Locks []Lock
	// Program, if any, is the rewrite that the transaction means to make of its one row.
	Program []byte
}

// Wire implements wire.Message.
func (r *LockRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Txn.Wire(c)
	wire.Int(c, &r.At)
	wire.Int(c, &r.Since)
	wire.Uint(c, &r.Wait)
	wire.Messages(c, &r.Locks)
	c.Bytes(&r.Program)
}

// A LockReply answers the first so many locks of its request.
type LockReply struct {
	Redirect
	Locked []LockedEntry
	Holder ID // of the next lock, if that is why the reply stops short
}

// Wire implements wire.Message.
func (r *LockReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Messages(c, &r.Locked)
	r.Holder.Wire(c)
}

// A LockedEntry is the newest committed entry under a lock.
type LockedEntry struct {
	Entry
	Changed clock.Timestamp // when it was put or, if there is none, last deleted
	Skipped bool
}

// Wire implements wire.Message.
func (e *LockedEntry) Wire(c *wire.Codec) {
	e.Entry.Wire(c)
	wire.Int(c, &e.Changed)
	c.Bool(&e.Skipped)
}

// A PrepareRequest asks a shard to vote on an attempt.
type PrepareRequest struct {
	Shard store.ShardID
	Attempt
}

// Wire implements wire.Message.
func (r *PrepareRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Attempt.Wire(c)
}

// Prepares are the parts of one attempt for the shards that one node leads.
type Prepares []PrepareRequest

// Wire implements wire.Message.
func (p *Prepares) Wire(c *wire.Codec) { wire.Messages(c, (*[]PrepareRequest)(p)) }

// Votes answer Prepares, one for one.
type Votes []VoteReply

// Wire implements wire.Message.
func (v *Votes) Wire(c *wire.Codec) {
	if wire.Messages(c, (*[]VoteReply)(v)); len(*v) == 0 {
		c.Fail()
	}
}

// Redirection returns that of the first vote, for a caller that asked for only one.
func (v *Votes) Redirection() *Redirect { return &(*v)[0].Redirect }

// A RewriteRequest is an attempt whose one write the shard computes itself.
type RewriteRequest struct {
	ID      ID
	Lease   Lease
	Key     Key
	Program []byte
}

// Wire implements wire.Message.
func (r *RewriteRequest) Wire(c *wire.Codec) {
	r.ID.Wire(c)
	r.Lease.Wire(c)
	r.Key.Wire(c)
	c.Bytes(&r.Program)
}

// A CastRequest asks for the last vote on an attempt, all of whose other shards
// have prepared. It lists no participants, and one write expects Foreseen.
type CastRequest struct {
	PrepareRequest
	Forecast  []byte          // the value that this write must replace
	NotBefore clock.Timestamp // the latest of the other votes
}

// Wire implements wire.Message.
func (r *CastRequest) Wire(c *wire.Codec) {
	r.PrepareRequest.Wire(c)
	c.Bytes(&r.Forecast)
	wire.Int(c, &r.NotBefore)
}

// A VoteReply carries a shard's vote. A rewrite that left its row alone is
// Aborted with no Refusal or Error, and has its Result and the Time of the row.
type VoteReply struct {
	Redirect
	Vote
	Refusal *Refusal
	Error   *pgerr.Error // unlike the error of a call, this says that the vote is Aborted
}

// Wire implements wire.Message.
func (r *VoteReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	r.Vote.Wire(c)
	wire.Optional(c, &r.Refusal)
	wire.Optional(c, &r.Error)
}

// A Reference names an attempt to inquire about, a transaction whose locks to release,
// or only a shard.
type Reference struct {
	Shard store.ShardID
	ID    ID
}

// Wire implements wire.Message.
func (r *Reference) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.ID.Wire(c)
}

// A resolution tells some participants an attempt's outcome.
type resolution struct {
	Shards []store.ShardID
	Outcome
}

// Wire implements wire.Message.
func (r *resolution) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Shards, wire.Uint)
	r.Outcome.Wire(c)
}

// A StepRequest carries a Step, and those of the other fields that it needs.
type StepRequest struct {
	Shard    store.ShardID
	Step     Step
	Version  uint64
	Index    store.IndexID
	Snapshot clock.Timestamp
	Piece    uint32
	Holders  []transport.NodeID // of the piece
}

// Wire implements wire.Message.
func (r *StepRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Uint(c, &r.Step)
	wire.Uint(c, &r.Version)
	wire.Uint(c, &r.Index)
	wire.Int(c, &r.Snapshot)
	wire.Uint(c, &r.Piece)
	wire.Slice(c, &r.Holders, wire.Uint)
}

// A StepReply answers a StepRequest.
type StepReply struct {
	Redirect
	Refused bool            // the pin has ended or moved on, or the leader or too many others lack the piece
	High    clock.Timestamp // no commit so far is later
}

// Wire implements wire.Message.
func (r *StepReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	c.Bool(&r.Refused)
	wire.Int(c, &r.High)
}
