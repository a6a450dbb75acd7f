package tablelock

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/activity"
)

// This file finds the deadlocks in which a session waits for a table. It looks at the waits of every kind:
// for tables, rows, advisory locks and jobs. A cycle is broken at one of its waits for a table.

// ErrDeadlock ends a wait that is part of a cycle. To run the statement again would not help,
// since the session keeps the locks that it has.
var ErrDeadlock = pgerr.New(pgerr.DeadlockDetected, "deadlock detected").WithDetail("Sessions wait for each other, and at least one of them for a table.")

// A Wait is one session's wait for another.
type Wait struct {
	Waiter, Holder activity.PID
	// Job is the table of a job that waits for a row. Waiter is then 0, and stands for the sessions whose DDL is about that table.
	Job catalog.TableID
	// ID tells apart the waits of the same two sessions.
	ID [3]uint64

	queued bool // Holder is only ahead in a table's queue
	rank   rank // zero unless the wait is for a table
}

// A rank orders the waits for tables. The greatest in a cycle gives up: a statement's rather
// than that of LOCK TABLE or DDL, since migration tools do not retry, and otherwise the latest.
type rank struct {
	class int
	began base.Timestamp
	pid   activity.PID
}

func rankOf(e *Entry) rank {
	if e.Kind == Implicit {
		return rank{2, e.Began, e.PID}
	}
	return rank{1, e.Began, e.PID}
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.class, other.class), cmp.Compare(r.began, other.began), cmp.Compare(r.pid, other.pid))
}

// survey returns the waits of the whole cluster. They are not read at one instant, so they may show a cycle that never was.
func (s *Service) survey(ctx context.Context) (map[Wait]bool, error) {
	entries, waits := s.List(ctx)
	all := map[Wait]bool{}
	for _, wait := range append(waits, s.OtherWaits(ctx)...) {
		if wait.Waiter != 0 {
			all[wait] = true
			continue
		}
		for _, e := range entries {
			if e.Table == wait.Job && e.Kind == Due && e.Granted {
				wait.Waiter = e.PID
				all[wait] = true
			}
		}
	}
	return all, context.Cause(ctx)
}

// A verdict is what a waiter does about a deadlock.
type verdict uint8

const (
	waitsOn verdict = iota
	jumpsQueue
	givesUp
)

// A deadlockFinder serves one wait for a table.
type deadlockFinder struct {
	*Service
	pid    activity.PID
	looked time.Time
	last   map[Wait]bool
}

// look is called all through the wait. It believes only the waits that two surveys in a row have shown.
func (f *deadlockFinder) look(ctx context.Context) verdict {
	previous := f.last
	f.last, _ = f.surveys.Since(ctx, f.looked, f.survey) // it fails only with ctx
	f.looked = time.Now()
	lasting := map[activity.PID][]Wait{}
	for wait := range f.last {
		if previous[wait] {
			lasting[wait.Waiter] = append(lasting[wait.Waiter], wait)
		}
	}
	return judge(lasting, f.pid)
}

// judge breaks a cycle by the order of a queue if it can, as PostgreSQL does. The waits are by waiter.
func judge(waits map[activity.PID][]Wait, pid activity.PID) verdict {
	for _, own := range waits[pid] {
		switch {
		case own.rank == rank{}:
		case own.queued && leadsTo(waits, own.Holder, pid, func(Wait) bool { return true }):
			return jumpsQueue
		case !own.queued && leadsTo(waits, own.Holder, pid, func(w Wait) bool { return !w.queued && w.rank.compare(own.rank) < 0 }):
			return givesUp
		}
	}
	return waitsOn
}

// leadsTo reports whether one session waits for another, through the waits that pass a test.
func leadsTo(waits map[activity.PID][]Wait, from, to activity.PID, passes func(Wait) bool) bool {
	seen := map[activity.PID]bool{from: true}
	for next := slices.Clone(waits[from]); len(next) > 0; next = next[1:] {
		switch wait := next[0]; {
		case !passes(wait):
		case wait.Holder == to:
			return true
		case !seen[wait.Holder]:
			seen[wait.Holder], next = true, append(next, waits[wait.Holder]...)
		}
	}
	return false
}
