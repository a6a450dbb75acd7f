package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
)

// A statement that got no answer may still lie in the socket of a paused node, and run when that wakes: after its
// rows have been deleted again, or after the application has drawn from the sequence that it sets. So a restore goes on
// only when the session that had such a statement has ended. Advisory locks prove that, since a session that has lost
// its locks can change nothing, even if its node does not know yet.
//
//   - Every session shares the lock of the restore. A run begins when it can have that lock alone, and so after every
//     session of an earlier run has ended.
//   - Every session has a lock of its own too. If a step fails without a clear refusal, no step begins until that lock is free.
//   - A job outlives the session that has recorded it, so both then wait for the restore's jobs too.
//   - A run that begins writes its number into the marker, and each of its new sessions checks that. So a run that had
//     lost all its connections cannot come back beside the next one, or after it.

// The first halves of the locks' keys.
const restoreLocks, sessionLocks = 0x6c6c7273, 0x6c6c7274

// runPart is the Part under which the marker has the number of the run.
const runPart = math.MinInt32

var (
	errOtherRun    = errors.New("another run of the restore is still connected")
	errOvertaken   = permanent{errors.New("another run has taken the restore over")}
	errMarkerGone  = permanent{errors.New("the restore has been finished by another run, or its tables have been dropped")}
	errLockIsTaken = errors.New("another session has an advisory lock that the restore needs")
)

// A fence keeps the earlier tries of a restore from acting. A nil fence does nothing, as is right for a backup.
type fence struct {
	key    int32 // the second half of the key of the restore's lock
	marker string
	run    int32
	jobs   string // a pattern for the statements of the jobs that may be the restore's

	mu      sync.Mutex
	claimed bool           // the marker has the number of this run
	doubts  map[int32]bool // the keys of the sessions that may still be at a step which has failed
}

// A session is a connection, with the second half of the key of its own lock once it has one.
type session struct {
	*pgx.Conn
	key int32
}

// claim begins a run. It calls prepare, which must make the marker unless that exists, once no earlier run can act.
// Restores with different keys can run side by side.
func (r *restore) claim(ctx context.Context, key int32, jobs string, prepare step) error {
	f := &fence{key: key, marker: r.marker, run: rand.Int32(), jobs: jobs, doubts: map[int32]bool{}}
	r.fence = f
	var waiting sync.Once
	return r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		alone, err := tryLock(ctx, conn, "pg_try_advisory_lock", restoreLocks, key)
		if err == nil && !alone {
			waiting.Do(func() { r.say("Waiting for the connections of another run to end.") })
			// The node may never learn that a client is gone. A run that lives makes new connections in place of its idle ones.
			endHolders(ctx, conn, restoreLocks, key, fmt.Sprintf(`AND pid IN (SELECT pid FROM pg_catalog.pg_stat_activity
				WHERE state <> 'active' AND state_change < pg_catalog.now() - interval '%d ms')`, silenceTimeout.Milliseconds()))
			err = errOtherRun
		}
		if err == nil {
			err = awaitJobs(ctx, conn, jobs)
		}
		if err == nil {
			err = prepare(ctx, conn)
		}
		if err == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf("DELETE FROM %s WHERE part = %d; %s", r.marker, runPart, r.mark(batchID{runPart, int(f.run)})))
		}
		if err == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf("SELECT pg_catalog.pg_advisory_lock_shared(%d, %d); SELECT pg_catalog.pg_advisory_unlock(%[1]d, %[2]d)", restoreLocks, key))
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.claimed = err == nil
		return err
	})
}

// admit comes before each step of a session.
func (f *fence) admit(ctx context.Context, s *session) error {
	if f == nil {
		return nil
	}
	f.mu.Lock()
	claimed, doubts := f.claimed, slices.Collect(maps.Keys(f.doubts))
	f.mu.Unlock()
	if s.key == 0 {
		if err := f.join(ctx, s, claimed); err != nil {
			return err
		}
	}
	for _, key := range doubts {
		if err := awaitEnd(ctx, s.Conn, key); err != nil {
			return fmt.Errorf("waiting for the end of a statement that got no answer: %w", err)
		}
		if err := awaitJobs(ctx, s.Conn, f.jobs); err != nil {
			return err
		}
		f.mu.Lock()
		delete(f.doubts, key)
		f.mu.Unlock()
	}
	return nil
}

// awaitEnd returns nil once the session with some key has ended. It soon fails otherwise, so that the next try asks for that end again.
func awaitEnd(ctx context.Context, conn *pgx.Conn, key int32) error {
	if ended, err := tryLock(ctx, conn, "pg_try_advisory_xact_lock_shared", sessionLocks, key); ended || err != nil {
		return err
	}
	endHolders(ctx, conn, sessionLocks, key, "AND mode = 'ExclusiveLock'")
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	_, err := conn.Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = 0; SELECT pg_catalog.pg_advisory_xact_lock_shared(%d, %d)", sessionLocks, key))
	return err
}

// join gives a session its locks. Before the run has begun, claim takes that of the restore.
func (f *fence) join(ctx context.Context, s *session, claimed bool) error {
	s.key = 1 + rand.Int32N(math.MaxInt32)
	locked, err := tryLock(ctx, s.Conn, "pg_try_advisory_lock", sessionLocks, s.key)
	if locked && claimed {
		locked, err = tryLock(ctx, s.Conn, "pg_try_advisory_lock_shared", restoreLocks, f.key)
	}
	switch {
	case err != nil:
		return err
	case !locked:
		return errLockIsTaken
	case !claimed:
		return nil
	}
	var own bool
	err = s.QueryRow(ctx, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s WHERE part = %d AND batch = %d)", f.marker, runPart, f.run), pgx.QueryExecModeSimpleProtocol).Scan(&own)
	switch {
	case hasCode(err, pgerr.UndefinedTable):
		return errMarkerGone
	case err == nil && !own:
		return errOvertaken
	}
	return err
}

// noteFailure comes after a step has failed, and its session has been closed.
func (f *fence) noteFailure(s *session, err error) {
	if f == nil || !isTransient(err) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.doubts[s.key] = true
}

func tryLock(ctx context.Context, conn *pgx.Conn, function string, class, key int32) (locked bool, err error) {
	err = conn.QueryRow(ctx, fmt.Sprintf("SELECT pg_catalog.%s(%d, %d)", function, class, key), pgx.QueryExecModeSimpleProtocol).Scan(&locked)
	return locked, err
}

// endHolders asks for the end of the sessions that have a lock and meet a further condition. That only shortens a wait,
// so it may fail: a session on a node that does not answer loses its locks with the node's lease.
func endHolders(ctx context.Context, conn *pgx.Conn, class, key int32, condition string) {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	_, _ = conn.Exec(ctx, fmt.Sprintf(`SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_locks
		WHERE locktype = 'advisory' AND classid = %d AND objid = %d AND objsubid = 2 %s`, class, key, condition))
}

// end runs the step that drops the marker. If a try gets no answer, a marker that is gone shows that it has committed.
func (r *restore) end(ctx context.Context, s step) (sent int, err error) {
	err = r.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error {
		sent++
		return s(ctx, conn)
	})
	if sent > 0 && errors.Is(err, errMarkerGone) {
		return sent, nil
	}
	return sent, err
}
