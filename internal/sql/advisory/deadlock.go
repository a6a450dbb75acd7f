package advisory

import (
	"context"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/sql/activity"
)

// This file finds deadlocks. As in PostgreSQL, a cycle that only the order of a queue makes costs nobody an error:
// its shared request passes the waiters ahead of it. An exclusive request would gain nothing by that, since it
// conflicts with all whom they wait for.
//
// Some deadlocks have both advisory locks and row locks. Going on from a wait for a row,
// such a cycle comes to a session that holds a row and waits for an advisory lock. So it is those that look,
// and again and again, since it may be a wait for a row that closes the cycle.
//
// A cycle can also pass through a job, which waits for a row while a session waits for the job: see AwaitsJob.
// If that session holds rows, the cycle may have no advisory lock at all, so it looks too: see WaitForJob.

// jobLockClass is the first half of the lock that AwaitsJob takes. It is the OID of pg_index.
const jobLockClass = 2610

func jobKey(primary base.IndexID) Key {
	return Key{Value: jobLockClass<<32 | int64(primary), Pair: true, job: true}
}

func jobRequest(primary base.IndexID) Request {
	return Request{Key: jobKey(primary), Mode: Shared, Transaction: true, Try: true}
}

// AwaitsJob says, until done is called, that the session waits for a job which may wait for the rows in a primary index.
// It does so by a shared lock, which every node can see and which ends with the session. Only a session
// with other locks needs that, since it holds no row of that table, and nobody else could be waiting for it.
func (s *Session) AwaitsJob(ctx context.Context, primary base.IndexID) (done func()) {
	before := s.Savepoint()
	if s.HoldsAny() {
		_, _ = s.Lock(ctx, jobRequest(primary)) // the job can do without
	}
	return func() { s.RollbackTo(before) }
}

// WaitForJob returns what wait returns, or ErrDeadlock. It is for a session that may hold rows which the job needs.
// lockedIndex returns the primary index whose rows the job is now locking, or 0.
func (s *Session) WaitForJob(ctx context.Context, wait func(context.Context) error, lockedIndex func(context.Context) base.IndexID) error {
	mayHoldRows := s.MayHoldRows != nil && s.MayHoldRows()
	if !mayHoldRows && !s.HoldsAny() {
		return wait(ctx)
	}
	defer s.RollbackTo(s.Savepoint())
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	outcome := make(chan error, 1)
	go func() {
		outcome <- contain.Run(func() error { return wait(waiting) })
		cancel()
	}()
	rows := rowDeadlockFinder{service: s.service, pid: s.pid}
	for announced := false; waiting.Err() == nil; async.Sleep(waiting, pollInterval) {
		if !announced {
			primary := lockedIndex(waiting)
			if primary == 0 {
				continue
			}
			if _, err := s.Lock(ctx, jobRequest(primary)); err != nil { // without it the wait might never end
				return err
			}
			announced = true
		}
		if mayHoldRows && rows.isDeadlocked(waiting) {
			return ErrDeadlock
		}
	}
	return <-outcome
}

// recentWaits returns the entry of each session that waits and cannot pass. A node's waiters share one reading of them.
func (s *Service) recentWaits(ctx context.Context) (map[activity.PID]Entry, error) {
	return s.waits.Since(ctx, time.Now().Add(-deadlockTimeout/4), func(ctx context.Context) (map[activity.PID]Entry, error) {
		entries, err := s.list(ctx, true)
		waits := map[activity.PID]Entry{}
		for _, entry := range entries {
			// An older node's upgrade makes a holder seem to wait, but a real wait is the later one.
			if len(entry.Blockers) > 0 && !entry.mayPass && entry.since > waits[entry.PID].since {
				waits[entry.PID] = entry
			}
		}
		return waits, err
	})
}

// closesCycle reports whether a session's wait is the latest in a cycle of waits. Of the sessions in
// a deadlock only that one gives up. With anyPlace it need not be the latest.
func closesCycle(waits map[activity.PID]Entry, pid activity.PID, anyPlace bool) bool {
	own, seen := waits[pid], map[activity.PID]bool{}
	for next := slices.Clone(own.Blockers); len(next) > 0; next = next[1:] {
		if next[0] == pid {
			return true
		}
		if wait := waits[next[0]]; !seen[next[0]] && (anyPlace || wait.since < own.since) {
			seen[next[0]], next = true, append(next, wait.Blockers...)
		}
	}
	return false
}

// surveyTimeout is how long a shard without a leader holds up the search for a deadlock on the others.
const surveyTimeout = time.Second

// A Wait is one session's wait for another.
type Wait struct {
	Waiter, Holder activity.PID
	// Transactions tells apart the waits for rows of the same two sessions.
	Transactions [2]uint64
	// Index is that of the row. If it is a job that waits for the row, Waiter is 0.
	Index base.IndexID

	since    int64 // the revision at which an advisory lock was asked for, or 0 for a row
	jobSince int64 // if Waiter waits for the row through a job: the revision at which it said so
	mayPass  bool  // see Entry
}

// ID tells apart the waits of the same two sessions.
func (w Wait) ID() [3]uint64 {
	return [3]uint64{w.Transactions[0], w.Transactions[1], uint64(w.since + w.jobSince)}
}

// Waits returns the waits for advisory locks and rows, for the search of a deadlock that has other waits too.
func (s *Service) Waits(ctx context.Context) []Wait {
	return slices.Collect(maps.Keys(s.survey(ctx, time.Now()).waits))
}

// A survey is the waits of the whole cluster. It is not read at one instant, so it may show a cycle that never was.
type survey struct {
	ended      time.Time
	waits      map[Wait]bool
	rowHolders map[activity.PID]bool // the sessions for whose rows someone waits
}

// survey returns one that began after the given time. A node's waiters share them.
func (s *Service) survey(ctx context.Context, after time.Time) survey {
	result, _ := s.surveys.Since(ctx, after, s.takeSurvey) // it fails only with ctx
	return result
}

func (s *Service) takeSurvey(ctx context.Context) (survey, error) {
	waits, rowHolders := map[Wait]bool{}, map[activity.PID]bool{}
	entries, _ := s.list(ctx, true) // what is missed now is found the next time
	byKey := map[Key][]Entry{}
	for _, entry := range entries {
		byKey[entry.Key] = append(byKey[entry.Key], entry)
		for _, holder := range entry.Blockers {
			waits[Wait{Waiter: entry.PID, Holder: holder, since: entry.since, mayPass: entry.mayPass}] = true
		}
	}
	limited, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	throughJob := false
	for _, wait := range s.RowWaits(limited) {
		waits[wait], rowHolders[wait.Holder] = true, true
		if wait.Waiter != 0 {
			continue
		}
		for _, entry := range byKey[jobKey(wait.Index)] {
			wait.Waiter, wait.jobSince = entry.PID, entry.since
			waits[wait], throughJob = true, true
		}
	}
	if throughJob { // nobody else clears a dead session's job lock, and after a restart its PID is another's
		s.sweep(ctx)
	}
	return survey{time.Now(), waits, rowHolders}, context.Cause(ctx)
}

// mustPass reports whether a session may pass those whom it waits for, and they wait for it in turn.
// It does no harm if that cycle never was.
func (s survey) mustPass(pid activity.PID) bool {
	holders := map[activity.PID][]activity.PID{}
	for wait := range s.waits {
		if wait.Waiter != pid || wait.mayPass {
			holders[wait.Waiter] = append(holders[wait.Waiter], wait.Holder)
		}
	}
	seen := map[activity.PID]bool{}
	for next := holders[pid]; len(next) > 0 && !seen[pid]; next = next[1:] {
		if !seen[next[0]] {
			seen[next[0]], next = true, append(next, holders[next[0]]...)
		}
	}
	return seen[pid]
}

// A rowDeadlockFinder serves one wait of a session that may hold row locks.
type rowDeadlockFinder struct {
	service *Service
	pid     activity.PID
	last    survey
}

// isDeadlocked is called all through the wait. It believes only the waits that two surveys in a row have shown.
func (f *rowDeadlockFinder) isDeadlocked(ctx context.Context) bool {
	if time.Since(f.last.ended) < pollInterval {
		return false
	}
	previous := f.last
	f.last = f.service.survey(ctx, previous.ended)
	if !f.last.rowHolders[f.pid] {
		return false
	}
	var lasting []Wait
	for wait := range f.last.waits {
		if previous.waits[wait] && !wait.mayPass {
			lasting = append(lasting, wait)
		}
	}
	return closesRowCycle(lasting, f.pid)
}

// closesRowCycle reports whether a session that waits for an advisory lock or a job holds a row that another in a cycle waits for.
// If several in the cycle do, only the one that asked last gives up.
func closesRowCycle(waits []Wait, pid activity.PID) bool {
	byWaiter, asked := map[activity.PID][]Wait{}, map[activity.PID]int64{}
	for _, wait := range waits {
		byWaiter[wait.Waiter], asked[wait.Waiter] = append(byWaiter[wait.Waiter], wait), max(asked[wait.Waiter], wait.since, wait.jobSince)
	}
	seen := map[activity.PID]bool{pid: true}
	for next := slices.Clone(byWaiter[pid]); len(next) > 0; next = next[1:] {
		switch holder, forRow := next[0].Holder, next[0].since == 0; {
		case forRow && holder == pid:
			return true
		case !seen[holder] && (!forRow || asked[holder] < asked[pid]):
			seen[holder], next = true, append(next, byWaiter[holder]...)
		}
	}
	return false
}
