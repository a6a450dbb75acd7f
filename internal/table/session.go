package table

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/writeset"
)

// A session is what a transaction knows of the client's session: how long it may wait, and the locks that it holds outside the shards.
type session struct {
	number      uint32
	lockTimeout time.Duration
	fencing     Fencing    // may be nil
	tableLocks  TableLocks // likewise
}

// SetLockTimeout bounds each wait for a lock from now on, at the commit too, unless it is 0.
func (t *Txn) SetLockTimeout(timeout time.Duration) {
	t.session.lockTimeout = timeout
	if t.kv != nil {
		t.kv.SetLockTimeout(timeout)
	}
}

// SetSession is txn.Txn.SetSession. It must come before the first statement.
func (t *Txn) SetSession(number uint32) { t.session.number = number }

// Fencing stands for locks that a session holds under a lease. Its transactions must not commit once
// another session may have those locks.
type Fencing interface {
	HoldsAny() bool
	// Deadline returns the latest timestamp that a commit may have, or 0 for any. needed is how long the
	// commit expects to take, or 0 if that is short.
	Deadline(ctx context.Context, needed time.Duration) (base.Timestamp, error)
}

// A RefusalWatcher is a Fencing that is also told when an attempt has certainly failed. Until its next Deadline the
// transaction then cannot commit, and may wait for another session.
type RefusalWatcher interface{ NoteRefusal() }

func (s *session) noteRefusal(failure error) {
	if watcher, watches := s.fencing.(RefusalWatcher); watches && !pgerr.Is(failure, pgerr.CompletionUnknown) {
		watcher.NoteRefusal()
	}
}

// SetFencing gives the transaction its session's Fencing.
func (t *Txn) SetFencing(fencing Fencing) { t.session.fencing = fencing }

func (s *session) isFenced() bool { return s.fencing != nil && s.fencing.HoldsAny() }

// TableLocks are those of a transaction's session. Its statements take them, and its commit sees that they still hold.
type TableLocks interface {
	// Check fails unless the locks last until the end of any hold on the schema lease that the caller has.
	Check() error
	// TryWrite takes the lock for writing a table, unless that would have to wait. AwaitWrite does wait.
	TryWrite(catalog.TableID) bool
	AwaitWrite(ctx context.Context, table catalog.TableID, timeout time.Duration) error
	// KeepUntil has the locks outlast the transaction.
	KeepUntil(base.Timestamp)
}

// SetTableLocks gives the transaction its session's TableLocks. A job's transactions have none.
func (t *Txn) SetTableLocks(locks TableLocks) { t.session.tableLocks = locks }

// A lockedTable is the error of an attempt that has to wait for a table's lock.
type lockedTable catalog.TableID

func (lockedTable) Error() string { return "table: another session has locked a table" }

// checkTableLocks is called under the hold of an attempt. Statements take these locks, and this makes sure
// that no row commits without one.
func (s *session) checkTableLocks(written *writeset.Buffer) error {
	if s.tableLocks == nil {
		return nil
	}
	for _, buffered := range written.Tables() {
		if buffered.Rows() > 0 && !s.tableLocks.TryWrite(buffered.ID) {
			return lockedTable(buffered.ID)
		}
	}
	return s.lostTableLocks()
}

func (s *session) lostTableLocks() error {
	if s.tableLocks == nil {
		return nil
	}
	return s.tableLocks.Check()
}

// keepTableLocks follows an attempt, which the shards accept until deadline.
func (s *session) keepTableLocks(outcome error, deadline base.Timestamp) {
	if outcome != nil && s.tableLocks != nil && pgerr.Is(outcome, pgerr.CompletionUnknown) {
		s.tableLocks.KeepUntil(deadline)
	}
}
