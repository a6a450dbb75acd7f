package shard

import (
	"cmp"
	"encoding/binary"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// An ID names a transaction, or one attempt to commit it.
type ID struct {
	Time     clock.Timestamp  // the gateway's latest when the ID was made
	Gateway  transport.NodeID // the node that can say whether it is still going on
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

// appendTo appends id in a form that sorts by age.
func (id ID) appendTo(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(id.Time))
	dst = binary.BigEndian.AppendUint32(dst, uint32(id.Gateway))
	return binary.BigEndian.AppendUint64(dst, id.Sequence)
}

// A Lease is the schema lease under which writes were derived.
type Lease struct {
	Version uint64
	End     clock.Timestamp
}

// Wire implements wire.Message.
func (l *Lease) Wire(c *wire.Codec) {
	wire.Uint(c, &l.Version)
	wire.Int(c, &l.End)
}

// A Key places bytes in an index on a shard. Within an index, no key is a
// prefix of another.
type Key struct {
	Shard store.ShardID
	Index store.IndexID
	Bytes []byte
}

// An Op is what a Write does to its key.
type Op uint8

const (
	Put    Op = iota
	Delete    // leaves a tombstone whether or not the key exists: a backfill may yet add it
	Check     // changes nothing, but holds the key to its expectation
)

// Absent, as an expectation, demands that the key does not exist.
const Absent clock.Timestamp = -1

// A Write is one key's part in a commit.
type Write struct {
	Key
	Value []byte

	// Expect is the time of the live version that must still be the newest,
	// or Absent, or 0 for a write that some other key's expectation guards.
	Expect clock.Timestamp

	// UniqueLen, if not 0, forbids any other live key to share that many
	// leading bytes, unless the check is Waived.
	UniqueLen int
	Waived    bool

	Op Op
	// Replaces says that a Put with no expectation overwrites a live version,
	// which will have to be collected.
	Replaces bool
	// Early marks every write to an index that has not been published yet.
	Early bool
}

// claimsValue reports whether w puts a key whose leading bytes must be unique.
func (w *Write) claimsValue() bool { return w.Op == Put && w.UniqueLen > 0 }

// guard returns the keys that nobody else may change while w is in flight.
// For a unique entry that is its value without the primary key, or two rows
// with one value would each guard a key of their own.
func (w *Write) guard() (Span, bool) {
	if w.claimsValue() {
		return Under(w.Index, w.Bytes[:w.UniqueLen]), true
	}
	return Under(w.Index, w.Bytes), w.Expect != 0
}

// appendStoredKey appends the key of the version that a Put or a Delete makes.
func (w *Write) appendStoredKey(dst []byte, shard store.ShardID, at clock.Timestamp) []byte {
	if w.Op == Delete {
		return store.TombstoneKey(dst, shard, w.Index, w.Bytes, at)
	}
	return store.VersionKey(dst, shard, w.Index, w.Bytes, at)
}

// leavesGarbage reports whether w makes a stored version collectable.
func (w *Write) leavesGarbage() bool {
	return w.Op == Delete || w.Op == Put && (w.Expect > 0 || w.Replaces)
}

// An Attempt is one shard's part of one try at committing a transaction. A
// gateway sends it to a leader that may accept it at most once; to try again
// it makes a new one.
type Attempt struct {
	ID    ID
	Txn   ID // holds the row locks, and gives the attempt its seniority
	Lease Lease

	// Participants lists every shard of the attempt in order, if there are several.
	// It is committed once all of them have prepared it.
	Participants []store.ShardID

	Writes Writes

	// Reads must not have changed since Snapshot. SERIALIZABLE sets them.
	Reads    []Span
	Snapshot clock.Timestamp
}

// Wire implements wire.Message.
func (a *Attempt) Wire(c *wire.Codec) {
	c.Reserve(a.Size() + attemptOverhead + len(a.Participants))
	a.ID.Wire(c)
	a.Txn.Wire(c)
	a.Lease.Wire(c)
	wireParticipants(c, &a.Participants)
	a.Writes.Wire(c)
	wire.Messages(c, &a.Reads)
	wire.Int(c, &a.Snapshot)
}

// attemptOverhead is what an attempt adds to a log entry beside its writes, as a rule at most.
const attemptOverhead = 128

// Size returns how many bytes the attempt's writes take in a log entry.
func (a *Attempt) Size() int { return len(a.Writes) }

// alone reports whether the attempt commits in one round, on this shard only.
func (a *Attempt) alone() bool { return len(a.Participants) == 0 }

// IsWide reports whether the attempt has too many participants for all to look into
// it at once, or for each to recover it by itself.
func (a *Attempt) IsWide() bool { return len(a.Participants) > watchersPerTurn }

// A Status is what a shard knows of an attempt.
type Status uint8

const (
	Unknown Status = iota // it may have been logged, or its record is forgotten
	Prepared
	Committed
	Aborted
)

// A Vote is a shard's word on an attempt.
type Vote struct {
	Status Status
	Time   clock.Timestamp // the least that it may commit at, if Prepared; its commit's, if Committed
	Result []byte          // of a Rewrite
}

// Wire implements wire.Message.
func (v *Vote) Wire(c *wire.Codec) {
	wire.Uint(c, &v.Status)
	wire.Int(c, &v.Time)
	c.Bytes(&v.Result)
}

// IsOutcome reports whether the vote tells how the attempt ended.
func (v Vote) IsOutcome() bool { return v.Status == Committed || v.Status == Aborted }

// Tally is the commit rule: it returns the outcome that follows from the votes
// of all the participants, which is Unknown if they do not settle it. A
// gateway and any number of recovering shards reach the same outcome, since no
// shard takes back a vote that one of them may count.
func Tally(votes []Vote) Vote {
	outcome := Vote{Status: Committed}
	for _, vote := range votes {
		switch vote.Status {
		case Committed, Aborted:
			return vote
		case Unknown:
			outcome.Status = Unknown
		}
		outcome.Time = max(outcome.Time, vote.Time)
	}
	return outcome
}

// A Reason says why a shard refused an attempt.
type Reason uint8

const (
	StaleLease  Reason = iota + 1 // its schema version is fenced off, or its lease ends too soon
	Changed                       // a key's newest version is not the one expected
	Exists                        // a key that was expected absent is there
	Duplicate                     // another key has the same unique value
	ReadChanged                   // something that it read has changed since its snapshot
	Locked                        // another transaction has locked a key; lock it and try again
	Busy                          // it gave way to another attempt, or came too late; try again
	Leaderless                    // its gateway could not reach the key's shard; try again once it can
)

// A Refusal is a shard's final answer to an attempt that it did not log.
type Refusal struct {
	Reason Reason
	Key    Key
	Other  []byte // for Duplicate, the key that has the value; for Locked, the value, if that is what is locked

	// Seen is the time of the version that caused the refusal. The client may
	// learn of it only once that time has passed everywhere.
	Seen clock.Timestamp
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
	names := [...]string{"", "stale_lease", "changed", "exists", "duplicate", "read_changed", "locked", "busy", "leaderless"}
	if int(r) >= len(names) {
		return "unknown"
	}
	return names[r]
}
