package sql

import (
	"fmt"
	"strings"

	"ledgerline/internal/base/pgerr"
)

// DDL and a batched COPY commit in the middle of a transaction block. A client that
// later rolls the block back must not be left to believe that this was undone. So
// the block, and each of its savepoints, lists what was committed since it began,
// and a rollback whose list is not empty does what it can and then fails.

const (
	// maxListed and maxListedRunes keep the error short, and bound a savepoint's memory.
	maxListed      = 8
	maxListedRunes = 80
)

// committedWork describes, for the client, what a rollback cannot undo.
type committedWork struct {
	listed []string
	more   int
}

func (w *committedWork) add(description string) {
	if len(w.listed) == maxListed {
		w.more++
		return
	}
	w.listed = append(w.listed, description)
}

func (w committedWork) String() string {
	work := strings.Join(w.listed, "; ")
	if w.more > 0 {
		work += fmt.Sprintf("; and %d more", w.more)
	}
	return work
}

// rollbackError returns the error to report once everything but w has been rolled
// back. cause is the failure that led to the rollback, or nil if the client asked
// for it. If w is empty, the result is cause.
func (w committedWork) rollbackError(cause error) error {
	if len(w.listed) == 0 {
		return cause
	}
	err := pgerr.New(pgerr.InvalidTransactionTermination, "the rollback could not undo what was already committed: %s", w).
		WithDetail("Everything else was rolled back.")
	if cause == nil {
		return err
	}
	failure := *pgerr.From(cause)
	failure.Message += ", and " + err.Message
	if invitesRetry(cause) {
		failure.Code = err.Code
	}
	return &failure
}

// invitesRetry reports whether an error would have a client run its whole transaction again, with any part that is committed.
func invitesRetry(err error) bool {
	return pgerr.Is(err, pgerr.SerializationFailure) || pgerr.Is(err, pgerr.DeadlockDetected) || pgerr.Is(err, pgerr.CannotConnectNow)
}

// forbidRetry returns the error for a statement that needs a job, and has failed with err, which may be nil.
// In an implicit block, rollbackError does the same.
func (b *txnBlock) forbidRetry(err error) error {
	if b.kind != explicit || len(b.committed.listed) == 0 || !invitesRetry(err) {
		return err
	}
	failure := *pgerr.From(err)
	failure.Code = pgerr.InvalidTransactionTermination
	failure.Message += ", and a part of the transaction is already committed: " + b.committed.String()
	return &failure
}

// noteCommitted records that a statement has taken effect and cannot be rolled back.
// If failure is not nil, its outcome is unknown.
func (b *txnBlock) noteCommitted(text string, failure error) {
	description := fmt.Sprintf("%.*s", maxListedRunes, text)
	if len(description) < len(text) {
		description += "..."
	}
	description = strings.Join(strings.Fields(description), " ")
	if failure != nil {
		description = "possibly " + description
	}
	b.committed.add(description)
	for i := range b.savepoints {
		b.savepoints[i].committed.add(description)
	}
}
