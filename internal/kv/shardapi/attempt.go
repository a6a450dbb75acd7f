package shardapi

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// An ID names a transaction, or one attempt to commit it.
type ID struct {
	Time     base.Timestamp // the upper end of the gateway's uncertainty interval when the ID was made
	Gateway  base.NodeID    // the node that can say whether it is still going on
	Sequence uint64
}

// Wire implements wire.Message.
func (id *ID) Wire(c *wire.Codec) {
	wire.Int(c, &id.Time)
	wire.Uint(c, &id.Gateway)
	wire.Uint(c, &id.Sequence)
}

// Compare orders IDs by age, oldest first.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Time, other.Time), cmp.Compare(id.Gateway, other.Gateway), cmp.Compare(id.Sequence, other.Sequence))
}

// AppendTo appends id in a form that sorts by age.
func (id ID) AppendTo(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(id.Time))
	dst = binary.BigEndian.AppendUint32(dst, uint32(id.Gateway))
	return binary.BigEndian.AppendUint64(dst, id.Sequence)
}

// A SchemaLease is the gateway's F1 schema lease, under which it derived the writes. It has
// nothing to do with the read lease of a shard's leader.
type SchemaLease struct {
	Version uint64
	End     base.Timestamp
}

// Wire implements wire.Message.
func (l *SchemaLease) Wire(c *wire.Codec) {
	wire.Uint(c, &l.Version)
	wire.Int(c, &l.End)
}

// A Key places bytes in an index on a shard. Within an index, no key is a
// prefix of another.
type Key struct {
	Shard base.ShardID
	Index base.IndexID
	Bytes []byte
	Hash  uint64 // that picked the shard; it stays at the gateway, which needs it again after a split
}

// An Op is what a Write does to its key.
type Op uint8

const (
	Put    Op = iota
	Delete    // leaves a tombstone whether or not the key exists: a backfill may yet add it
	Check     // changes nothing, but holds the key to its expectation
)

// Absent, as an expectation, demands that the key does not exist.
const Absent base.Timestamp = -1

// Present, as the expectation of a Check, demands that some live key begins with the write's bytes.
// No version has this timestamp.
const Present base.Timestamp = 1

// Tentative stands for the timestamp of a row whose last writer may yet abort. No version has it.
// As an expectation, it demands that the row's latest version has the value that a RowDigest gives.
const Tentative base.Timestamp = 2

// A RowDigest identifies the value of a tentative row.
type RowDigest struct {
	Key
	Sum []byte
}

// DigestOf returns the digest of a row's value.
func DigestOf(key Key, value []byte) RowDigest {
	sum := sha256.Sum256(value)
	return RowDigest{key, sum[:]}
}

// Wire implements wire.Message.
func (d *RowDigest) Wire(c *wire.Codec) {
	d.Key.Wire(c)
	c.Bytes(&d.Sum)
}

// A Write is one key's part in a commit.
type Write struct {
	Key
	Value []byte

	// Expect is the timestamp of the live version that must still be the newest, Absent, Present or Tentative. It
	// is 0 for a write that another key's expectation protects, as a row protects its index
	// entries. A row's write always has one: that is how the side log comes to list it.
	Expect base.Timestamp

	// UniqueLen, if not 0, forbids any other live key to share that many
	// leading bytes.
	UniqueLen int
	// RefuseIfPending applies to a unique value that another attempt in flight also writes. The
	// shard then refuses this write as a Duplicate, and does not wait for the other's outcome. The
	// write does not latch its value, so it makes no other write of the value wait.
	RefuseIfPending bool

	Op Op
	// Replaces says that a Put with no expectation overwrites a live version,
	// which will have to be collected.
	Replaces bool
	// Unchanged turns a Check's expectation into this: the key has no version, not even a tombstone,
	// that is newer than Expect.
	Unchanged bool
}

// IsUniquePut reports whether w puts a key whose leading bytes must be unique.
func (w *Write) IsUniquePut() bool { return w.Op == Put && w.UniqueLen > 0 }

// ExpectsStored reports whether w has an expectation that the stored versions decide.
func (w *Write) ExpectsStored() bool { return w.Expect != 0 && w.Expect != Tentative }

// ChecksRow reports whether w stands for a row that its transaction has locked, and has not written.
func (w *Write) ChecksRow() bool { return w.Op == Check && w.Expect > Present && !w.Unchanged }

// ChecksFreeKey reports whether w stands for a key or a unique value that its transaction has taken, and given up again.
func (w *Write) ChecksFreeKey() bool {
	return w.Op == Check && w.Expect == Absent && w.Index != store.GateIndex
}

// An attempt is one try at committing a transaction, on all of its shards. An Attempt value is
// what one of those shards is sent: it has the ID and Participants of the whole attempt, but only
// that shard's Writes and Reads. A leader accepts it at most once, so a gateway that tries again
// makes a new attempt with a new ID.
type Attempt struct {
	ID          ID
	Txn         ID // holds the row locks, and gives the attempt its age in a conflict
	SchemaLease SchemaLease

	// Participants lists every shard of the attempt in order, if there are several.
	// It is committed once all of them have prepared it.
	Participants []base.ShardID

	Writes Writes

	// Reads must not have changed since Snapshot. SERIALIZABLE sets them.
	Reads    []Span
	Snapshot base.Timestamp

	// Spacing is logged, since a later leader must raise a dependent attempt to the same timestamp. It is new in wire.V8.
	Spacing Spacing
}

// Wire implements wire.Message.
func (a *Attempt) Wire(c *wire.Codec) {
	c.Reserve(a.Size() + attemptOverhead + len(a.Participants))
	a.ID.Wire(c)
	a.Txn.Wire(c)
	a.SchemaLease.Wire(c)
	wireParticipants(c, &a.Participants)
	a.Writes.Wire(c)
	wire.Messages(c, &a.Reads)
	wire.Int(c, &a.Snapshot)
	if c.Since(wire.V8, a.Spacing != 0) {
		wire.Uint(c, &a.Spacing)
	}
}

// attemptOverhead is what an attempt adds to a log entry beside its writes, usually at most.
const attemptOverhead = 128

// Size returns how many bytes the attempt's writes take in a log entry.
func (a *Attempt) Size() int { return len(a.Writes) }

// IsSingleShard reports whether no other shard takes part in the attempt.
func (a *Attempt) IsSingleShard() bool { return len(a.Participants) == 0 }

// MaxNarrow is the most participants that an attempt can have without being wide.
const MaxNarrow = 16

// IsWide reports whether the attempt has too many participants for all to check on it at once,
// or for each to recover it by itself.
func (a *Attempt) IsWide() bool { return len(a.Participants) > MaxNarrow }

// A Status is what a shard knows of an attempt.
type Status uint8

const (
	Unknown Status = iota // it may have been logged, or its record is forgotten
	Prepared
	Committed
	Aborted // it wrote nothing, and never will; this need not be a failure: see PrepareReply
)

// A PrepareResult is what a shard answers about an attempt. If it is Committed or Aborted, it is
// also the attempt's outcome.
type PrepareResult struct {
	Status Status
	Time   base.Timestamp // the least that it may commit at, if Prepared; its commit's, if Committed
	Result []byte         // of a pushed-down update
}

// Wire implements wire.Message.
func (v *PrepareResult) Wire(c *wire.Codec) {
	wire.Uint(c, &v.Status)
	wire.Int(c, &v.Time)
	c.Bytes(&v.Result)
}

// IsOutcome reports whether the result tells how the attempt ended.
func (v PrepareResult) IsOutcome() bool { return v.Status == Committed || v.Status == Aborted }

// An Outcome ends an attempt that was logged as prepared. In the log it may also have the status
// Prepared, and then only raises the timestamp of a prepare whose dependency has committed.
type Outcome struct {
	ID ID
	PrepareResult
}

// Wire implements wire.Message.
func (o *Outcome) Wire(c *wire.Codec) {
	o.ID.Wire(c)
	o.PrepareResult.Wire(c)
}

// DecideOutcome is the rule of parallel commits: an attempt is committed, at the highest of
// their timestamps, once all its participants have prepared it. It takes their results, and
// returns Unknown if those do not decide the attempt. A gateway and any number of recovering
// shards reach the same outcome, since no shard withdraws a prepare that one of them may rely
// on.
func DecideOutcome(results []PrepareResult) PrepareResult {
	outcome := PrepareResult{Status: Committed}
	for _, result := range results {
		switch result.Status {
		case Committed, Aborted:
			return result
		case Unknown:
			outcome.Status = Unknown
		}
		outcome.Time = max(outcome.Time, result.Time)
	}
	return outcome
}

// A Reason says why a shard refused an attempt.
type Reason uint8

const (
	StaleLease  Reason = iota + 1 // its schema version is fenced off, or its schema lease ends too soon
	Changed                       // a key's newest version is not the one expected
	Exists                        // a key that was expected absent is there
	Duplicate                     // another key has the same unique value, or with RefuseIfPending may come to have it
	ReadChanged                   // something that it read has changed since its snapshot
	LockHeld                      // another transaction has locked a key; lock it and try again
	Busy                          // it timed out behind another attempt, or came too late; try again
	Leaderless                    // its gateway could not reach the key's shard; try again once it can
	Unvalidated                   // too much of a filtered read is unchecked; send ValidateRequests and try again
	Missing                       // a key that was expected Present is not there
	LocksLost                     // its transaction has lost its locks, and another may have had one of them
)

// A Refusal says why a shard did not log an attempt, and never will.
type Refusal struct {
	Reason Reason
	Key    Key
	Other  []byte // for Duplicate, the key that has the value; for LockHeld, the value, if that is what is locked

	// Seen is the timestamp of the version that caused the refusal. The gateway does a commit
	// wait for it before the client learns of the refusal.
	Seen base.Timestamp
}

// Wire implements wire.Message.
func (r *Refusal) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Reason)
	wire.Uint(c, &r.Key.Shard)
	wire.Uint(c, &r.Key.Index)
	c.Bytes(&r.Key.Bytes)
	c.Bytes(&r.Other)
	wire.Int(c, &r.Seen)
}

func (r *Refusal) Error() string { return "commit refused: " + r.Reason.String() }

func (r Reason) String() string {
	names := [...]string{"", "stale_lease", "changed", "exists", "duplicate", "read_changed", "locked", "busy", "leaderless", "unvalidated", "missing", "locks_lost"}
	if int(r) >= len(names) {
		return "unknown"
	}
	return names[r]
}
