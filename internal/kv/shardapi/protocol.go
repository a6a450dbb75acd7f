package shardapi

import (
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/net/transport"
)

// These are the calls that transactions make to shards' leaders. The quoted names are those that
// metrics and logs show, and stay as they are when an identifier is renamed.
var (
	GetMethod             = transport.NewMethod[ReadRequest[Key], ReadReply[Entry]](29, "shard.get").FailFast()
	ScanMethod            = transport.NewMethod[ReadRequest[Scan], ReadReply[Page]](30, "shard.scan").FailFast()
	LockMethod            = transport.NewMethod[LockRequest, LockReply](31, "shard.lock").FailFast()
	WaitMethod            = transport.NewMethod[WaitRequest, WaitReply](93, "shard.wait").FailFast()
	PrepareMethod         = transport.NewMethod[PrepareRequests, PrepareReplies](32, "shard.prepare").FailFast()
	PushedUpdateMethod    = transport.NewMethod[PushedUpdateRequest, PrepareReply](33, "shard.pushed-update").FailFast()
	ValidateMethod        = transport.NewMethod[ValidateRequest, ValidateReply](94, "shard.validate").FailFast()
	StatusOrAbortMethod   = transport.NewMethod[Reference, PrepareReply](46, "shard.peek").FailFast()
	FinalizeOrAbortMethod = transport.NewMethod[Reference, PrepareReply](34, "shard.inquire").FailFast()
	WithdrawMethod        = transport.NewMethod[Reference, PrepareReply](47, "shard.withdraw").FailFast()
	IsLeaderMethod        = transport.NewMethod[Reference, Redirect](81, "shard.is-leader").FailFast()
)

// A Redirect is part of every reply. If Redirected is set, the request had no effect that matters,
// the rest of the reply answers nothing, and the gateway should ask again: at Leader, unless that is 0.
type Redirect struct {
	Redirected bool
	Leader     base.NodeID
}

// Redirection returns the Redirect of the reply that embeds it.
func (r *Redirect) Redirection() *Redirect { return r }

// Wire implements wire.Message.
func (r *Redirect) Wire(c *wire.Codec) {
	c.Bool(&r.Redirected)
	wire.Uint(c, &r.Leader)
}

// A Reply is a pointer to a reply that embeds a Redirect.
type Reply[R any] interface {
	*R
	Redirection() *Redirect
}

// An Entry is a live version of a key, or with Time 0 the lack of one.
type Entry struct {
	Key, Value []byte
	Time       base.Timestamp
}

// Wire implements wire.Message.
func (e *Entry) Wire(c *wire.Codec) {
	c.Bytes(&e.Key)
	c.Bytes(&e.Value)
	wire.Int(c, &e.Time)
}

// A Page is a part of a scan. It may be empty without being the last.
type Page struct {
	Entries  []Entry
	Resume   []byte // the Start of what is left, or in reverse its End; nil after the last page
	Examined int    // the keys that the shard looked at, if the scan asked for a Count
	Withheld int    // if not 0, the size of a page that passed the scan's Ceiling; the rest is then zero
}

// Size returns the bytes of the page's keys and values.
func (p *Page) Size() (bytes int) {
	for i := range p.Entries {
		bytes += len(p.Entries[i].Key) + len(p.Entries[i].Value)
	}
	return bytes
}

// Wire implements wire.Message.
func (p *Page) Wire(c *wire.Codec) {
	const entryOverhead = 12 // two lengths and a timestamp
	c.Reserve(p.Size() + entryOverhead*len(p.Entries))
	wire.Messages(c, &p.Entries)
	c.Bytes(&p.Resume)
	if c.Since(wire.V3, p.Examined != 0 || p.Withheld != 0) {
		wire.Int(c, &p.Examined)
		wire.Int(c, &p.Withheld)
	}
}

// A Scan asks for one page of an index's keys in [Start, End) on one shard.
// An empty bound is open.
type Scan struct {
	Shard                base.ShardID
	Index                base.IndexID
	Start, End           []byte
	Reverse              bool
	MaxEntries, MaxBytes int // of what is returned; 0 leaves it to the shard
	Pushdown             []byte
	Count                bool // asks for Page.Examined
	MaxExamined          int  // ends the page early, whatever Pushdown has let through; only with Count
	Ceiling              int  // if not 0, a larger page is withheld; without it, a page may pass MaxBytes by a row
	Search               *Search
	// Keys, unless there are none, are all that the span can have on this shard, in ascending order. They are new in wire.V6.
	Keys [][]byte
	// OnlyTrims says that Pushdown may be left out, since it only makes values shorter. It is new in wire.V6.
	OnlyTrims bool
	// SkipsOverdue lets the leader leave out the keys of a commit whose outcome is overdue, and not wait for that. It is new in wire.V6.
	SkipsOverdue bool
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
	c.Bytes(&s.Pushdown)
	if c.Since(wire.V3, s.Count || s.Ceiling != 0) {
		c.Bool(&s.Count)
		wire.Int(c, &s.MaxExamined)
		wire.Int(c, &s.Ceiling)
	}
	if c.Since(wire.V6, s.Search != nil || len(s.Keys) > 0 || s.OnlyTrims || s.SkipsOverdue) {
		wire.Optional(c, &s.Search)
		wire.Slice(c, &s.Keys, (*wire.Codec).Bytes)
		c.Flags(&s.OnlyTrims, &s.SkipsOverdue)
	}
}

// Wire implements wire.Message.
func (k *Key) Wire(c *wire.Codec) {
	wire.Uint(c, &k.Shard)
	wire.Uint(c, &k.Index)
	c.Bytes(&k.Bytes)
}

// A ReadRequest holds point reads (Keys) or Scans, for shards that one node leads. Adjacent keys
// of one shard are served together.
type ReadRequest[Q any] struct {
	At        base.Timestamp
	Questions []Q
	WantsVote bool // see clock.Vote
	// Advances has the leader read at its vote's Floor, if that is above At.
	Advances bool
	// TimeLeft, if not 0, is how long the statement of a scan has until its timeout. It is new in wire.V7.
	TimeLeft time.Duration
	one      [1]Q // most requests have no more, and decode in one allocation
}

// Wire implements wire.Message.
func (r *ReadRequest[Q]) Wire(c *wire.Codec) {
	wire.Int(c, &r.At)
	if c.Decoding() {
		r.Questions = r.one[:0]
	}
	wire.Slice(c, &r.Questions, func(c *wire.Codec, q *Q) { any(q).(wire.Message).Wire(c) })
	if c.Since(wire.V6, r.WantsVote || r.Advances) {
		c.Flags(&r.WantsVote, &r.Advances)
	}
	if c.Since(wire.V7, r.TimeLeft != 0) {
		wire.Int(c, &r.TimeLeft)
	}
}

// Snapshot returns the timestamp at which a leader that casts a vote answers the request.
func (r *ReadRequest[Q]) Snapshot(vote clock.Vote) base.Timestamp {
	if r.Advances {
		return max(r.At, vote.Floor())
	}
	return r.At
}

// A ReadReply answers a prefix of its request's questions, and at least one.
type ReadReply[T any] struct {
	Answers []Answer[T]
	Vote    clock.Vote // if the request wants one
	Values  Arena      // is not sent: it holds the bytes of the answers
	one     [1]Answer[T]
}

// NewReadReply returns a reply with no answers, and capacity for n.
func NewReadReply[T any](n int) *ReadReply[T] {
	withRoom := new(struct {
		ReadReply[T]
		room [usualRowBytes]byte
	})
	r := &withRoom.ReadReply
	r.Values = withRoom.room[:0]
	r.Answers = slices.Grow(r.one[:0], n)
	return r
}

// Wire implements wire.Message.
func (r *ReadReply[T]) Wire(c *wire.Codec) {
	if c.Decoding() {
		r.Answers = r.one[:0]
	}
	wire.Messages(c, &r.Answers)
	if c.Since(wire.V6, r.Vote != clock.Vote{}) {
		r.Vote.Wire(c)
	}
}

// An Answer holds the Page of a Scan, or the Entry of a Key without the key.
type Answer[T any] struct {
	Redirect
	Found T
	// Seen is the timestamp of the newest version that affected the answer. The gateway does a
	// commit wait for it before the client sees the answer.
	// With a redirect it is 0, unless a commit whose outcome is overdue has held the read up.
	Seen base.Timestamp
}

// Wire implements wire.Message.
func (a *Answer[T]) Wire(c *wire.Codec) {
	a.Redirect.Wire(c)
	any(&a.Found).(wire.Message).Wire(c)
	wire.Int(c, &a.Seen)
}

// A LockMode says what a Lock keeps out.
type LockMode uint8

const (
	Exclusive LockMode = iota // of a row, it is FOR NO KEY UPDATE

	_ // these two were for the locks on reference marks, before wire.V6
	_
	Peek   // takes no lock, and returns the entry without its value; under a prefix of marks, the key of one
	IfFree // of a unique value: Exclusive, unless a row has the value, whose lock then stands for it

	// These are a row's other modes, and are new in wire.V6. See locktable.Mode.
	ForUpdate
	ForShare
	ForKeyShare
)

// IsOfRows reports whether the mode is one of the four that a row's lock can have.
func (m LockMode) IsOfRows() bool { return m == Exclusive || m >= ForUpdate }

// A Lock names a row, or with Prefix a unique value.
type Lock struct {
	Key
	Prefix bool
	// Existing asks for the lock only if something is committed under it. An
	// UPDATE neither waits for an INSERT that it cannot see, nor holds one up.
	Existing bool
	Mode     LockMode
	// Unread asks for no entry, so that the lock may be in an index that has been removed. It is new in wire.V6.
	Unread bool
	// LockedAs, unless it is 0, is an index that REINDEX has replaced by this one. The value is locked under
	// that id too, since an open transaction may have it there. It is new in wire.V6.
	LockedAs base.IndexID
}

// IsOfRow reports whether the lock is a row's.
func (l *Lock) IsOfRow() bool { return l.Mode.IsOfRows() && !l.Prefix }

// Wire implements wire.Message.
func (l *Lock) Wire(c *wire.Codec) {
	wire.Uint(c, &l.Index)
	c.Bytes(&l.Bytes)
	c.Bool(&l.Prefix)
	c.Bool(&l.Existing)
	if c.Since(wire.V3, l.Mode != Exclusive) {
		wire.Uint(c, &l.Mode)
	}
	if c.Since(wire.V6, l.Unread || l.LockedAs != 0) {
		c.Bool(&l.Unread)
		wire.Uint(c, &l.LockedAs)
	}
}

// NeedsConfirming reports whether a lock, which was answered with an entry, is one that its transaction's commit
// must confirm. That of a free key or a unique value is confirmed in another way: see KeyIndex,
// and Write.ChecksFreeKey for one that the transaction has given up by then.
func (l *Lock) NeedsConfirming(entry *LockedEntry) bool {
	return !entry.Skipped && l.IsOfRow() && entry.Time != 0
}

// TookFreeKey reports whether a lock, which was answered with an entry, is now held on a key or a unique value that no row has.
func (l *Lock) TookFreeKey(entry *LockedEntry) bool {
	return !entry.Skipped && entry.Time == 0 && (l.Mode == Exclusive && !l.Existing || l.Mode == IfFree)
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
	Shard base.ShardID
	Txn   ID
	At    base.Timestamp // now: the versions returned are no older than a read at this time
	Since base.Timestamp // when the transaction first asked, which decides its position in a lock's queue
	Wait  Wait
	Locks []Lock
	// Pushdown, in an Early request, is the update of the row that is all the transaction does.
	Pushdown []byte
	// MayDeadlock says that the transaction holds locks, and that its gateway has
	// yet to rule out a deadlock in the wait for the first of Locks.
	MayDeadlock bool
	// Early takes one existing row from its earlier holders without waiting for their outcomes.
	// The entry in the reply may then be Tentative: see shard/dependency.go.
	Early bool
	// Timeout, if not 0, is the longest that the request should wait for one lock.
	Timeout time.Duration
	// TimeLeft, if not 0, is how long the statement has until its timeout. It is new in wire.V7.
	TimeLeft time.Duration
	// Interactive asks for the reply's Term.
	Interactive bool
	Tenure      Tenure
	// Confirm takes no lock, but asks whether the transaction can still rely on those that it names.
	Confirm bool
	// Unconfirmed says that At may be behind the time quorum, and asks for the reply's LeaseEnd and Vote. It is new in wire.V7.
	Unconfirmed bool
	// Stamped asks for the reply's Stamp. It is new in wire.V8.
	Stamped bool
}

// A Tenure is what a transaction knows of the locks that a shard has granted it. It is zero if it relies on none.
type Tenure struct {
	Term uint64 // the last in which it is known to have had them all
	Lost bool   // a leader has since said that it does not have them
	// ForUpdate says that some were granted in that mode. It is new in wire.V6.
	ForUpdate bool
	// Stamp, unless it is 0, tells these locks from any that a late copy of a request has taken since their loss. It is new in wire.V8.
	Stamp uint32
}

// IsHeld reports whether the transaction relies on locks, and does not know them to be lost.
func (t Tenure) IsHeld() bool { return t.Term != 0 && !t.Lost }

// Wire implements wire.Message.
func (t *Tenure) Wire(c *wire.Codec) {
	wire.Uint(c, &t.Term)
	c.Bool(&t.Lost)
	if c.Since(wire.V6, t.ForUpdate) {
		c.Bool(&t.ForUpdate)
	}
	if c.Since(wire.V8, t.Stamp != 0) {
		wire.Uint(c, &t.Stamp)
	}
}

// Wire implements wire.Message.
func (r *LockRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Txn.Wire(c)
	wire.Int(c, &r.At)
	wire.Int(c, &r.Since)
	wire.Uint(c, &r.Wait)
	wire.Messages(c, &r.Locks)
	c.Bytes(&r.Pushdown)
	c.Bool(&r.MayDeadlock)
	if c.Since(wire.V3, r.Early || r.Timeout != 0 || r.Interactive || r.Tenure != Tenure{} || r.Confirm) {
		c.Bool(&r.Early)
		wire.Int(c, &r.Timeout)
		c.Bool(&r.Interactive)
		r.Tenure.Wire(c)
		c.Bool(&r.Confirm)
	}
	if c.Since(wire.V7, r.TimeLeft != 0 || r.Unconfirmed) {
		wire.Int(c, &r.TimeLeft)
		c.Bool(&r.Unconfirmed)
	}
	if c.Since(wire.V8, r.Stamped) {
		c.Bool(&r.Stamped)
	}
}

// A LockReply answers a prefix of its request's locks.
type LockReply struct {
	Redirect
	Locked []LockedEntry
	Holder ID     // of the next lock, if that is why the reply stops short; with a redirect, one whose commit is overdue
	Lost   bool   // the transaction has lost the locks of its Tenure, and nothing is answered
	Term   uint64 // the leader's
	Stamp  uint32 // for the Tenure; new in wire.V8

	// These answer an Unconfirmed request, and are new in wire.V7.
	LeaseEnd base.Timestamp // of the leader's read lease: no successor had committed at or below it
	Vote     clock.Vote
}

// Wire implements wire.Message.
func (r *LockReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	wire.Messages(c, &r.Locked)
	r.Holder.Wire(c)
	if c.Since(wire.V3, r.Lost || r.Term != 0) {
		c.Bool(&r.Lost)
		wire.Uint(c, &r.Term)
	}
	if c.Since(wire.V7, r.LeaseEnd != 0 || r.Vote != clock.Vote{}) {
		wire.Int(c, &r.LeaseEnd)
		r.Vote.Wire(c)
	}
	if c.Since(wire.V8, r.Stamp != 0) {
		wire.Uint(c, &r.Stamp)
	}
}

// A contended row takes one transaction at a time, from the grant of its lock until that holder's prepare
// arrives. Every message in between is one of these three, so their delays add up to the row's limit.
var _ = []transport.Urgent{(*LockRequest)(nil), (*LockReply)(nil), (*PrepareRequests)(nil)}

// Urgent implements transport.Urgent.
func (*LockRequest) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (*LockReply) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (p *PrepareRequests) Urgent() bool {
	return slices.ContainsFunc(*p, func(r PrepareRequest) bool { return r.ReleaseEarly })
}

// A WaitRequest asks a leader whom a transaction is waiting for in a lock queue.
type WaitRequest struct {
	Reference
	// Interrupt also ends that wait, so that the transaction's gateway looks for a deadlock.
	Interrupt bool
	// Break instead takes all its locks away, because its gateway cannot be reached.
	Break bool
}

// Wire implements wire.Message.
func (r *WaitRequest) Wire(c *wire.Codec) {
	r.Reference.Wire(c)
	c.Bool(&r.Interrupt)
	if c.Since(wire.V3, r.Break) {
		c.Bool(&r.Break)
	}
}

// A WaitReply answers a WaitRequest.
type WaitReply struct {
	Redirect
	Holder ID // zero if the transaction is in no queue here, and itself if it has just been granted the lock
}

// Wire implements wire.Message.
func (r *WaitReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	r.Holder.Wire(c)
}

// A LockedEntry is the newest committed entry under a lock.
type LockedEntry struct {
	Entry
	Changed base.Timestamp // when it was put or, if there is none, last deleted
	Skipped bool
	Ahead   int // of a Tentative entry: how many earlier holders of the lock have not ended
}

// Wire implements wire.Message.
func (e *LockedEntry) Wire(c *wire.Codec) {
	e.Entry.Wire(c)
	wire.Int(c, &e.Changed)
	c.Bool(&e.Skipped)
	if c.Since(wire.V3, e.Ahead != 0) {
		wire.Int(c, &e.Ahead)
	}
}

// A FilteredRead records that a serializable transaction has scanned an index through a
// pushdown. An entry that has changed since the snapshot is a conflict only if the pushdown's
// result for that entry has changed too.
type FilteredRead struct {
	Index    base.IndexID
	Pushdown []byte
}

// Wire implements wire.Message.
func (r *FilteredRead) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Index)
	c.Bytes(&r.Pushdown)
}

// A ValidateRequest asks a leader for the next part of the validation of a transaction's
// filtered reads, ahead of its commit. See shard/filtered.go.
type ValidateRequest struct {
	Shard    base.ShardID
	Txn      ID
	Snapshot base.Timestamp
	Reads    []FilteredRead
}

// Wire implements wire.Message.
func (r *ValidateRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Txn.Wire(c)
	wire.Int(c, &r.Snapshot)
	wire.Messages(c, &r.Reads)
}

// A ValidateReply answers a ValidateRequest. Unless it is Scanning or Behind, the shard is
// ready for the attempt.
type ValidateReply struct {
	Redirect
	Started  bool     // a scan began with this request
	Scanning bool     // a scan is not complete
	Behind   bool     // many changed keys are still to be checked
	Refusal  *Refusal // ReadChanged, or Busy if the shard has too many validations
}

// Wire implements wire.Message.
func (r *ValidateReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	c.Bool(&r.Started)
	c.Bool(&r.Scanning)
	c.Bool(&r.Behind)
	wire.Optional(c, &r.Refusal)
}

// A PrepareRequest asks a shard to prepare an attempt, or to commit it if no other shard takes part.
type PrepareRequest struct {
	Shard base.ShardID
	Attempt
	Filtered []FilteredRead
	// Tentative has a digest for each write that expects Tentative.
	Tentative []RowDigest
	// ReleaseEarly lets others take the transaction's locks once the attempt is proposed.
	ReleaseEarly bool
	// Tenure, unless it is zero, has the attempt refused if another transaction may have had one of its locks.
	Tenure Tenure
	// FreeKeys is the Tenure of its locks on the free keys that it takes in KeyIndexes. Both are new in wire.V6.
	FreeKeys   Tenure
	KeyIndexes []KeyIndex
}

// Wire implements wire.Message.
func (r *PrepareRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Attempt.Wire(c)
	wire.Messages(c, &r.Filtered)
	if c.Since(wire.V3, r.ReleaseEarly || len(r.Tentative) > 0 || r.Tenure != Tenure{}) {
		wire.Messages(c, &r.Tentative)
		c.Bool(&r.ReleaseEarly)
		r.Tenure.Wire(c)
	}
	if c.Since(wire.V6, r.FreeKeys != Tenure{} || len(r.KeyIndexes) > 0) {
		r.FreeKeys.Wire(c)
		wire.Messages(c, &r.KeyIndexes)
	}
}

// PrepareRequests are the parts of one attempt for the shards that one node leads.
type PrepareRequests []PrepareRequest

// Wire implements wire.Message.
func (p *PrepareRequests) Wire(c *wire.Codec) { wire.Messages(c, (*[]PrepareRequest)(p)) }

// PrepareReplies answer PrepareRequests, one for one.
type PrepareReplies []PrepareReply

// Wire implements wire.Message.
func (v *PrepareReplies) Wire(c *wire.Codec) {
	wire.Messages(c, (*[]PrepareReply)(v))
	if len(*v) == 0 {
		c.Fail()
	}
}

// Redirection returns that of the first reply, for a caller that asked for only one.
func (v *PrepareReplies) Redirection() *Redirect { return &(*v)[0].Redirect }

// A PushedUpdateRequest is an attempt whose one write the shard computes itself.
type PushedUpdateRequest struct {
	ID          ID
	SchemaLease SchemaLease
	Key         Key
	Pushdown    []byte
	Spacing     Spacing // new in wire.V8
}

// Wire implements wire.Message.
func (r *PushedUpdateRequest) Wire(c *wire.Codec) {
	r.ID.Wire(c)
	r.SchemaLease.Wire(c)
	r.Key.Wire(c)
	c.Bytes(&r.Pushdown)
	if c.Since(wire.V8, r.Spacing != 0) {
		wire.Uint(c, &r.Spacing)
	}
}

// A PrepareReply carries a shard's prepare result.
//
// Aborted means only that nothing was written. A pushed-down update that leaves its row alone, as
// when its WHERE does not match, succeeds as a no-op: its reply is Aborted with neither Refusal
// nor Error, and has the update's Result and the Time of the row.
type PrepareReply struct {
	Redirect
	PrepareResult
	Refusal *Refusal
	Error   *pgerr.Error // unlike the error of a call, this says that the attempt is Aborted
	// Receipt is for the gateway's replica.Witness. Only a reply that says Prepared or Committed has one.
	Receipt replica.Receipt
	Vote    clock.Vote // likewise, for its commit wait
}

// Wire implements wire.Message.
func (r *PrepareReply) Wire(c *wire.Codec) {
	r.Redirect.Wire(c)
	r.PrepareResult.Wire(c)
	wire.Optional(c, &r.Refusal)
	wire.Optional(c, &r.Error)
	if c.Since(wire.V3, r.Receipt != replica.Receipt{}) {
		r.Receipt.Wire(c)
	}
	if c.Since(wire.V6, r.Vote != clock.Vote{}) {
		r.Vote.Wire(c)
	}
}

// A Reference names an attempt to ask about, a transaction whose locks to release,
// or only a shard.
type Reference struct {
	Shard base.ShardID
	ID    ID
}

// Wire implements wire.Message.
func (r *Reference) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.ID.Wire(c)
}
