package advisory

import (
	"context"
	"slices"
	"time"

	"ledgerline/internal/sql/activity"
)

// This file finds the deadlocks that have both advisory locks and row locks. Going on from a wait for a row,
// such a cycle comes to a session that holds a row and waits for an advisory lock. So it is those that look,
// and again and again, since it may be a wait for a row that closes the cycle.

// surveyTimeout is how long a shard without a leader holds up the search for a deadlock on the others.
const surveyTimeout = time.Second

// A Wait is one session's wait for another.
type Wait struct {
	Waiter, Holder activity.PID
	// Transactions tells apart the waits for rows of the same two sessions.
	Transactions [2]uint64

	since int64 // the revision at which an advisory lock was asked for, or 0 for a row
}

// A survey is the waits of the whole cluster. It is not read at one instant, so it may show a cycle that never was.
type survey struct {
	began, ended time.Time
	waits        map[Wait]bool
}

// survey returns one that began after the given time. A node's waiters share them.
func (s *Service) survey(ctx context.Context, after time.Time) survey {
	select {
	case s.surveying <- struct{}{}:
		defer func() { <-s.surveying }()
	case <-ctx.Done():
		return survey{}
	}
	if !s.surveyed.began.After(after) {
		began, waits := time.Now(), map[Wait]bool{}
		entries, _ := s.List(ctx) // what is missed now is found the next time
		for _, entry := range entries {
			for _, holder := range entry.Blockers {
				waits[Wait{Waiter: entry.PID, Holder: holder, since: entry.since}] = true
			}
		}
		limited, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		for _, wait := range s.RowWaits(limited) {
			waits[wait] = true
		}
		s.surveyed = survey{began, time.Now(), waits}
	}
	return s.surveyed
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
	var lasting []Wait
	for wait := range f.last.waits {
		if previous.waits[wait] {
			lasting = append(lasting, wait)
		}
	}
	return closesRowCycle(lasting, f.pid)
}

// closesRowCycle reports whether a session that waits for an advisory lock holds a row that another in a cycle waits for.
// If several in the cycle do, only the one that asked last gives up.
func closesRowCycle(waits []Wait, pid activity.PID) bool {
	byWaiter, asked := map[activity.PID][]Wait{}, map[activity.PID]int64{}
	for _, wait := range waits {
		byWaiter[wait.Waiter], asked[wait.Waiter] = append(byWaiter[wait.Waiter], wait), max(asked[wait.Waiter], wait.since)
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
