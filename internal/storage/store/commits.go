package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base/fault"
)

// Commits counts the calls of CommitBatch. If more have begun than ended, and none ends, the store has stalled.
// Pebble reports only some of the reasons for that: an excise that waits for a flush holds up all writes unannounced.
type Commits struct{ Begun, Ended uint64 }

type commitCounter struct{ begun, ended atomic.Uint64 }

// CommitBatch commits what a replica has applied. It does not sync, because the Raft log is the write-ahead log.
func (s *Store) CommitBatch(batch *pebble.Batch) error {
	if batch.Empty() { // it would end at once, stalled or not
		return nil
	}
	s.commits.begun.Add(1)
	defer s.commits.ended.Add(1)
	fault.Reach("store.committing")
	return batch.Commit(pebble.NoSync)
}

// Commits returns the counts so far, without blocking.
func (s *Store) Commits() Commits {
	ended := s.commits.ended.Load()
	return Commits{s.commits.begun.Load(), ended}
}
