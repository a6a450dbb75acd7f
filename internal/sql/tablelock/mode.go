package tablelock

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
)

// A Mode is one of PostgreSQL's, with its number there. The numbers are stored.
type Mode uint8

// The modes.
const (
	AccessShare Mode = iota + 1
	RowShare
	RowExclusive
	ShareUpdateExclusive
	Share
	ShareRowExclusive
	Exclusive
	AccessExclusive
)

// modes has each mode's name in pg_locks, and its row of PostgreSQL's table of conflicts.
var modes = [...]struct{ name, conflicts string }{
	AccessShare:          {"AccessShareLock", ".......X"},
	RowShare:             {"RowShareLock", "......XX"},
	RowExclusive:         {"RowExclusiveLock", "....XXXX"},
	ShareUpdateExclusive: {"ShareUpdateExclusiveLock", "...XXXXX"},
	Share:                {"ShareLock", "..XX.XXX"},
	ShareRowExclusive:    {"ShareRowExclusiveLock", "..XXXXXX"},
	Exclusive:            {"ExclusiveLock", ".XXXXXXX"},
	AccessExclusive:      {"AccessExclusiveLock", "XXXXXXXX"},
}

// String returns the mode's name in pg_locks.
func (m Mode) String() string { return modes[m].name }

func (m Mode) conflicts(other Mode) bool { return modes[m].conflicts[other-1] == 'X' }

// BlocksWrites reports whether the mode conflicts with that of INSERT, UPDATE and DELETE.
func (m Mode) BlocksWrites() bool { return m.conflicts(RowExclusive) }

// A Kind says who has asked for a lock, and so whom its mode applies to. The numbers are stored.
type Kind uint8

// The kinds.
const (
	// Implicit is the lock of a statement that reads or writes the table. Its mode is RowExclusive at most.
	Implicit Kind = iota
	// Explicit is that of LOCK TABLE, or a Due one that has been taken. It applies to everybody.
	Explicit
	// Due is that of DDL. It lets readers and writers be, and keeps out all other DDL, whatever the modes.
	Due
	// IndexJob is Due, for a change of one index that is a transaction by itself. Those also let each other be.
	IndexJob
	// Detached is Due, for a statement that only submits a job. It waits for no other DDL: its job does, or is refused.
	Detached
)

// IsDue reports whether the kind is that of DDL.
func (k Kind) IsDue() bool { return k >= Due }

// A Lock is what a session asks for.
type Lock struct {
	Table   catalog.TableID
	Mode    Mode
	Kind    Kind
	Columns Columns // is used only from wire.V7 on
}

// presence is announced by a session before its first Explicit lock that is not. It tells DDL to ask that session's node.
var presence = Lock{Mode: AccessShare, Kind: Explicit}

func (l Lock) conflicts(other Lock) bool {
	switch lesser, greater := min(l.Kind, other.Kind), max(l.Kind, other.Kind); {
	case l.Table != other.Table, !l.Columns.meets(other.Columns):
		return false
	case lesser == Implicit && greater.IsDue(), lesser == IndexJob, lesser.IsDue() && greater == Detached:
		return false
	case lesser == Due:
		return true
	}
	return l.Mode.conflicts(other.Mode)
}

// isAnnounced reports whether the lock has a record in etcd. No two of the other locks conflict.
func (l Lock) isAnnounced() bool { return l.Mode > RowExclusive || l == presence }

// outlastsTenure reports whether a transaction may go on that has perhaps lost the lock. A reader may: its snapshot protects it.
func (l Lock) outlastsTenure() bool { return l.Kind == Implicit && l.Mode == AccessShare }

// isFence reports whether the lock keeps all the table's writers out.
func (l Lock) isFence() bool { return l.Kind == Explicit && l.Mode.BlocksWrites() && l.Columns == "" }

// An Entry is a session's hold on a lock, or its wait for one: a row of pg_locks.
type Entry struct {
	Lock
	PID     activity.PID   // 0 if only a commit with an unknown outcome still needs it
	Granted bool           // in a record: it is firm
	Began   base.Timestamp // of the wait

	tenure int64 // of its node, when it was asked for
	// place orders a table's queue. For a lock that is announced it is twice the revision of its first record. For another
	// it is one more than twice the revision that its node had seen. A request that jumps the queue lowers it.
	place int64
}

// Wire implements wire.Message.
func (e *Entry) Wire(c *wire.Codec) {
	wire.Uint(c, &e.Table)
	wire.Uint(c, &e.Mode)
	wire.Uint(c, &e.Kind)
	wire.Int(c, &e.PID)
	c.Bool(&e.Granted)
	wire.Int(c, &e.Began)
	wire.Int(c, &e.tenure)
	wire.Int(c, &e.place)
	if c.Since(wire.V7, e.Columns != "") {
		c.String((*string)(&e.Columns))
	}
	if e.Mode < AccessShare || e.Mode > AccessExclusive {
		c.Fail()
	}
}

// sameSession also tells a session from one that had its PID before its node restarted.
func (e *Entry) sameSession(other *Entry) bool { return e.PID == other.PID && e.tenure == other.tenure }

// waitsFor reports whether a request has to wait for another entry, which holds the lock or is ahead in its queue.
func (e *Entry) waitsFor(other *Entry) bool {
	return !e.sameSession(other) && e.conflicts(other.Lock) && (other.Granted || other.place < e.place)
}
