package sql

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/sql/plpgsql"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/table"
)

// An attempt at a statement returns the reason why the statement must run again, and Session.start is the loop that
// obeys. This file lists the reasons, and says what each undoes. The client learns of none of them.

const (
	// maxAttempts bounds the retries of an autocommit statement. Under READ COMMITTED
	// only a deadlock or a lost lock causes one, so the bound is never approached.
	maxAttempts = 200
	// maxRetryTime bounds them too, after minConflicts serialization failures, since one attempt of a large statement
	// may take seconds. Deadlocks do not count: their time is spent in waiting, and even a small statement can lose many.
	minConflicts, maxRetryTime = 16, 10 * time.Second

	// maxBackoff bounds the random pause before a retry.
	maxBackoff = 20 * time.Millisecond
)

// A restart is the reason why a statement must run again.
type restart uint8

const (
	noRestart restart = iota
	// Before the plan ran, the attempt has waited for a lock or a table, or has done work that the statement must see.
	restartWaited
	// A new plan reads tables where the last did not, since a view has been replaced.
	restartNeedsTime
	// A write has had to read while its transaction had commit dependencies, has lost a definition that it
	// relied on, or has missed the rows of a writer from before an ALTER TABLE.
	restartWrite
	// A statement has had the time confirmed beside its reads or locks, and its snapshot has proved too old.
	restartStale
	// Such a statement has got no confirmation, or has taken its table locks under a lease that had ended.
	restartUnconfirmed
	// An autocommit statement has failed to serialize.
	restartConflict
	// An autocommit statement has lost a deadlock.
	restartDeadlock
)

// An undo says how much of an attempt is taken back.
type undo uint8

const (
	undoNothing     undo = iota
	undoSnapshot         // the snapshot, if the attempt has taken it
	undoWrites           // what the statement has written, and done to its session
	undoQuery            // the statement's writes, and the transaction if the statement has begun it and locked nothing
	undoAllButLocks      // the transaction but for its row locks, and what the statement has done to its session
	undoAll              // the same with the locks; the statement then waits for its retryTurn
)

// restarts says what each reason undoes, and at which step the next attempt begins.
var restarts = [...]struct {
	undoes       undo
	resumesAt    step
	confirmation table.Confirmation // of the next attempt, after undoQuery
}{
	restartWaited:      {undoes: undoNothing, resumesAt: stepSnapshot},
	restartNeedsTime:   {undoes: undoSnapshot, resumesAt: stepTransaction},
	restartWrite:       {undoes: undoWrites, resumesAt: stepDependencies},
	restartStale:       {undoes: undoQuery, resumesAt: stepFirst, confirmation: table.Confirmed},
	restartUnconfirmed: {undoes: undoQuery, resumesAt: stepFirst, confirmation: table.ConfirmFirst},
	restartConflict:    {undoes: undoAllButLocks, resumesAt: stepFirst},
	restartDeadlock:    {undoes: undoAll, resumesAt: stepFirst},
}

// retryState is what a statement keeps for the attempts that may follow.
type retryState struct {
	before attemptMark // the session before the first attempt
	query  rerun       // see confirm.go
	write  writeMark

	reruns        int    // the attempts that have begun again at stepFirst
	conflicts     int    // the serialization failures so far
	afterConflict bool   // the last failure was one of them
	endTurn       func() // nil until the statement has taken the retryTurn
}

// A writeMark is the state that undoWrites goes back to.
type writeMark struct {
	isSet    bool
	session  attemptMark
	writes   table.Savepoint
	channels int
}

// markWrite comes before a write runs. After restartWrite the earlier mark still holds.
func (s *Session) markWrite(mark *writeMark) {
	if !mark.isSet {
		*mark = writeMark{true, s.markAttempt(), s.block.txn.Savepoint(), len(s.block.channels.list)}
	}
}

// mayWriteAgain reports whether the failure of a write is a reason for restartWrite. It is none for a COPY FROM,
// which has consumed its rows: only its copyLoader can supply them again.
func (s *Session) mayWriteAgain(r *statementRun, failure error) bool {
	isReason := errors.Is(failure, table.ErrDependent) || errors.Is(failure, table.ErrIndexDropped) ||
		errors.Is(failure, table.ErrKeyReplaced) || errors.Is(failure, table.ErrRedefined) || errors.Is(failure, table.ErrMissedStraggler)
	return isReason && r.until == stepAnswer && s.canReturnTo(&r.write.session)
}

// judge is given the outcome of an attempt to answer the client, since an error is an answer too. It returns why the
// statement must run again, or else the outcome that the client gets.
func (s *Session) judge(ctx context.Context, r *statementRun, outcome error) (restart, error) {
	// An autocommit write may lose its table locks after it has had effects. The rules for conflicts deal with that.
	why, err := s.unconfirmed(ctx, &r.query, r.portal.sent || r.writes && r.autocommit, outcome)
	if why != noRestart || err == nil {
		return why, nil
	}
	// An attempt after a conflict gives way in any deadlock, which its kept locks may have caused. So that is never the last.
	counted := r.reruns + 1
	if r.afterConflict && pgerr.Is(err, pgerr.DeadlockDetected) {
		counted = 0
	}
	if !r.autocommit || r.portal.sent || s.calls.noticed || !retryable(err, counted) || !s.canReturnTo(&r.before) {
		return noRestart, err
	}
	r.afterConflict = pgerr.Is(err, pgerr.SerializationFailure)
	if !r.afterConflict {
		return restartDeadlock, nil
	}
	r.conflicts++
	if r.conflicts >= minConflicts && time.Since(r.began) > maxRetryTime {
		return noRestart, err
	}
	return restartConflict, nil
}

// undo readies a statement for its next attempt, as the table of restarts says.
func (s *Session) undo(ctx context.Context, r *statementRun, why restart) {
	b, rule := &s.block, restarts[why]
	r.from = rule.resumesAt
	if r.from == stepFirst {
		r.reruns, r.write = r.reruns+1, writeMark{}
	}
	switch rule.undoes {
	case undoSnapshot:
		if r.takesSnapshot {
			b.txn.ForgetSnapshot()
		}
	case undoWrites:
		s.returnTo(&r.write.session)
		b.txn.RollbackTo(r.write.writes)
		b.keepChannelActions(r.write.channels)
	case undoQuery:
		r.query.begun = true
		if r.query.first && (b.txn == nil || !b.txn.MayHoldLocks()) {
			b.rollbackWrites()
		} else { // it keeps its place at a row, whose next writers may have built on its update
			b.txn.RollbackTo(r.query.writes)
		}
		s.variables.drawn.Remembered = r.before.drawn
		b.transaction(r.autocommit).SetConfirmation(rule.confirmation)
	case undoAllButLocks:
		b.restartWithLocks()
		s.beginRetry(ctx, r)
	case undoAll:
		b.rollbackWrites()
		r.leaveTurn()
		r.endTurn = s.engine.retryTurn.take(ctx)
		s.beginRetry(ctx, r)
	}
}

// beginRetry follows the rollback of an autocommit statement's transaction.
func (s *Session) beginRetry(ctx context.Context, r *statementRun) {
	s.returnTo(&r.before)
	s.block.transaction(true).SetRetry(r.began)
	backOff(ctx, r.reruns)
}

func (r *retryState) leaveTurn() {
	if r.endTurn != nil {
		r.endTurn()
	}
}

// retryable reports whether an autocommit statement that has failed should run again.
func retryable(failure error, attempt int) bool {
	deadlock := pgerr.Is(failure, pgerr.DeadlockDetected) && !errors.Is(failure, advisory.ErrDeadlock) && !errors.Is(failure, tablelock.ErrDeadlock)
	return attempt < maxAttempts && failure != errRetyped && !errors.Is(failure, plpgsql.ErrRaised) && (deadlock || pgerr.Is(failure, pgerr.SerializationFailure))
}

// backOff pauses before a retry. If ctx ends meanwhile, the retry reports that.
func backOff(ctx context.Context, attempt int) {
	retries.Inc()
	if attempt > 1 {
		async.Sleep(ctx, rand.N(min(time.Duration(attempt)*time.Millisecond, maxBackoff)))
	}
}
