package tablelock

import (
	"context"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/stage"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
)

// releaseTimeout is how long the end of a transaction waits for etcd to delete its records. After that, tidy does.
const releaseTimeout = time.Second

var errLost = pgerr.New(pgerr.SerializationFailure, "could not serialize access: the transaction has lost its table locks").
	WithDetail("This node's schema lease expired while another session was waiting for a table lock.").WithHint("The transaction might succeed if retried.")

// A Session is the table locks of one connection, which all belong to its present transaction. It serves one goroutine at a time.
type Session struct {
	service *Service
	pid     activity.PID
	needed  base.Timestamp // see KeepUntil

	mu      sync.Mutex // is held to change entries, and by other goroutines to read them
	entries []held     // in the order in which they were asked for; only the last can be waiting
}

type held struct {
	Entry
	key      string // of its record, if it may have one
	reliedOn bool   // see Rely
}

// Session returns a session without locks, which must be closed.
func (s *Service) Session(pid activity.PID) *Session {
	session := &Session{service: s, pid: pid}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sessions == nil {
		s.sessions = map[*Session]bool{}
	}
	s.sessions[session] = true
	return session
}

// Close releases the session's locks.
func (s *Session) Close() {
	s.RollbackTo(0)
	s.service.mu.Lock()
	defer s.service.mu.Unlock()
	delete(s.service.sessions, s)
}

// Holds reports whether the session has a lock, or one like it on more columns.
func (s *Session) Holds(l Lock) bool {
	for i := len(s.entries) - 1; i >= 0; i-- {
		if e := &s.entries[i]; e.Table == l.Table && e.Mode == l.Mode && e.Kind == l.Kind && e.Columns.covers(l.Columns) {
			return true
		}
	}
	return false
}

// Revision changes whenever another's lock may have come or gone. A snapshot that is older than a
// lock is as good as a newer one, if this was the same before the snapshot as it is after the grant.
func (s *Session) Revision() int64 { return s.service.mirror.Load().revision }

// A Patience says how long a request may wait for other sessions: a positive time, or one of the constants.
type Patience = time.Duration

// The special kinds of patience.
const (
	Forever Patience = 0
	NoWait  Patience = -1
)

// ErrNotAvailable refuses a request with NoWait.
var ErrNotAvailable = pgerr.New(pgerr.LockNotAvailable, "could not obtain lock on relation")

// Lock takes a lock, unless the session has it.
func (s *Session) Lock(ctx context.Context, l Lock, patience Patience) error {
	if l.Columns != "" && s.service.Plane.Version() < wire.V7 { // an older node could not read the entry
		l.Columns = ""
	}
	if s.Holds(l) || l.Kind == Implicit && s.tryLocally(l) {
		return nil
	}
	if l.Kind == Explicit && !l.isAnnounced() {
		if err := s.Lock(ctx, presence, patience); err != nil {
			return err
		}
		if s.tryLocally(l) {
			return nil
		}
	}
	defer stage.NamedLock.Begin(ctx).End()
	before := s.Savepoint()
	err := s.acquire(ctx, l, patience)
	if err != nil {
		s.RollbackTo(before)
	}
	return err
}

// tryLocally grants a lock that is not announced, if no record is in its way. This is all that an ordinary statement does.
func (s *Session) tryLocally(l Lock) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	tenure, m := s.service.Leases.Tenure(), s.service.mirror.Load()
	e := Entry{Lock: l, PID: s.pid, tenure: tenure, place: 2*m.revision + 1}
	if m.revision < tenure || len(m.tables) > 0 && m.blocks(&e) {
		return false
	}
	e.Granted = true
	s.entries = append(s.entries, held{Entry: e})
	return true
}

// TryWrite takes the lock for writing a table, unless the session has that for some columns, or would have to wait.
func (s *Session) TryWrite(table catalog.TableID) bool {
	l := Lock{Table: table, Mode: RowExclusive, Columns: ColumnsOf(nil)}
	return s.Holds(l) || s.tryLocally(Lock{Table: table, Mode: RowExclusive})
}

// AwaitWrite takes the lock for writing a table.
func (s *Session) AwaitWrite(ctx context.Context, table catalog.TableID, timeout time.Duration) error {
	return s.Lock(ctx, Lock{Table: table, Mode: RowExclusive}, timeout)
}

// Due returns the locks that DDL has made due, and that have not been taken, as they are to be asked for.
func (s *Session) Due() []Lock { return slices.DeleteFunc(s.OfDDL(), s.Holds) }

// OfDDL is Due with those that have been taken.
func (s *Session) OfDDL() []Lock { return locksOfDDL(s.entries) }

func locksOfDDL(entries []held) (locks []Lock) {
	for i := range entries {
		if l := entries[i].Lock; l.Kind.IsDue() {
			l.Kind = Explicit
			locks = append(locks, l)
		}
	}
	return locks
}

// Rely says that the transaction now works under the locks that it has. Until then, RollbackTo keeps none of them.
func (s *Session) Rely() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.entries {
		s.entries[i].reliedOn = true
	}
}

// Fenced returns the tables whose writers the session keeps out.
func (s *Session) Fenced() (tables []catalog.TableID) {
	for i := range s.entries {
		if e := &s.entries[i]; e.isFence() && !slices.Contains(tables, e.Table) {
			tables = append(tables, e.Table)
		}
	}
	return tables
}

// Check fails if the session may have lost a lock. Otherwise it keeps them all until the end of any schema lease that the
// caller had a hold on before the call.
func (s *Session) Check() error {
	tenure := s.service.Leases.Tenure()
	for i := range s.entries {
		if e := &s.entries[i]; e.tenure != tenure && !e.outlastsTenure() {
			return errLost
		}
	}
	return nil
}

// Confirm is Check for a transaction that ends without a write, whose client may have relied on the locks that it asked for.
func (s *Session) Confirm(ctx context.Context) error {
	if !slices.ContainsFunc(s.entries, func(h held) bool { return h.Kind == Explicit }) {
		return nil
	}
	if err := s.service.Leases.Confirm(ctx, false); err != nil {
		return err
	}
	// If that has put the node beyond its lease, only the next grant shows whether its tenure has ended.
	if err := s.service.requireLease(ctx); err != nil {
		return err
	}
	return s.Check()
}

// ForgetLost lets a statement that is a transaction by itself start again after it has lost its locks.
func (s *Session) ForgetLost() {
	if s.Check() != nil && !slices.ContainsFunc(s.entries, func(h held) bool { return h.Kind != Implicit }) {
		s.RollbackTo(0)
	}
}

// KeepUntil is called after a commit whose outcome is unknown. It may still be on its way to a shard,
// so the transaction's locks outlast it until the shard would refuse it.
func (s *Session) KeepUntil(deadline base.Timestamp) { s.needed = max(s.needed, deadline) }

// Savepoint returns what to give RollbackTo. The transaction's beginning is 0.
func (s *Session) Savepoint() int { return len(s.entries) }

// RollbackTo releases the locks that the transaction has taken since a savepoint. Those that were due
// before it stay: their DDL stands, and the client may remember what it has read under them.
func (s *Session) RollbackTo(savepoint int) {
	if s.needed != 0 {
		s.linger()
	}
	if savepoint >= len(s.entries) {
		return
	}
	var keys []string
	var kept []held
	dueBefore := locksOfDDL(s.entries[:savepoint])
	for _, h := range s.entries[savepoint:] {
		if h.reliedOn && slices.Contains(dueBefore, h.Lock) {
			kept = append(kept, h)
		} else if h.key != "" {
			keys = append(keys, h.key)
		}
	}
	s.mu.Lock()
	s.entries = append(s.entries[:savepoint], kept...)
	s.mu.Unlock()
	if len(keys) > 0 {
		s.service.release(keys)
	}
}

func (s *Service) release(keys []string) {
	ctx, cancel := context.WithTimeout(s.open, releaseTimeout)
	defer cancel()
	_ = s.remove(ctx, keys) // or tidy does
	s.mu.Lock()
	for _, key := range keys {
		delete(s.owned, key)
	}
	s.mu.Unlock()
	s.slots.Release(int64(len(keys)))
	s.wakeTidy()
}

// linger hands the session's locks to another, which releases them once they are no longer needed.
func (s *Session) linger() {
	service, needed := s.service, s.needed
	heir := &Session{service: service, entries: slices.Clone(s.entries)}
	for i := range heir.entries {
		heir.entries[i].PID = 0
	}
	service.mu.Lock()
	defer service.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries, s.needed, service.sessions[heir] = nil, 0, true
	service.lingering++
	service.running.Go(func() {
		for service.Clock.WaitPast(service.open, needed) != nil {
			if !async.Sleep(service.open, retryDelay) {
				return // the node's lease is left to expire
			}
		}
		heir.Close()
		service.mu.Lock()
		defer service.mu.Unlock()
		service.lingering--
	})
}
