package shard

import (
	"crypto/sha256"
	"maps"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
)

const (
	// maxValidations bounds the validations of one shard. Every write looks at all of them.
	maxValidations = maxIntents
	// validationTimeout is how long a validation is kept unused, in case its gateway has died.
	validationTimeout = time.Minute
	// queuedWriteOverhead is about what a queued write keeps in memory beside its bytes.
	queuedWriteOverhead = 256
)

// validationPageKeys bounds the keys that one page of a validation scans, and those that it takes
// from the queue. It also bounds the queue with which an attempt may latch the index.
func validationPageKeys() int {
	if fault.On("shard.small-validations") {
		return 4
	}
	return 16 << 10
}

// maxQueuedBytes bounds the writes that a validation's queue keeps in memory. The queues of
// one shard refer to the same writes.
func maxQueuedBytes() int {
	if fault.On("shard.small-validations") {
		return 16 << 10
	}
	return 32 << 20
}

// A readValidation is a leader's progress in checking that a SERIALIZABLE transaction's filtered
// read has not changed since its snapshot. This is what validation means in this package; the
// uniqueness validation of a new index is in package change.
//
// Each key of the index has been checked since it last changed, or is still to be scanned, or is
// in the queue, or belongs to the page that is being checked.
type readValidation struct {
	id      readValidationID
	scanned bool   // the scan is complete
	resume  []byte // otherwise, where it goes on
	busy    bool   // a page is being checked
	used    time.Time

	queue                   []prefixList // the keys of each write that has ended since the start
	queuedKeys, queuedBytes int
}

type readValidationID struct {
	txn      shardapi.ID
	index    base.IndexID
	pushdown [sha256.Size]byte
}

func validationOf(txn shardapi.ID, read shardapi.FilteredRead) readValidationID {
	return readValidationID{txn, read.Index, sha256.Sum256(read.Pushdown)}
}

// dequeue removes up to n keys from the queue.
func (v *readValidation) dequeue(n int) (taken []prefixList) {
	for n > 0 && len(v.queue) > 0 {
		first := &v.queue[0]
		count := min(n, first.len())
		taken = append(taken, prefixList{first.bytes, first.prefixes[:count]})
		first.prefixes = first.prefixes[count:]
		n, v.queuedKeys = n-count, v.queuedKeys-count
		if first.len() == 0 {
			v.queuedBytes -= len(first.bytes) + queuedWriteOverhead
			*first, v.queue = prefixList{}, v.queue[1:]
		}
	}
	return taken
}

// A readValidationSet holds a leader's validations. Any of them may be dropped at any time, and a
// new leader has none: the attempt is then refused, and its gateway has the scan done again.
type readValidationSet map[readValidationID]*readValidation

// find returns the validation of a transaction's read, or nil. It counts as a use.
func (s readValidationSet) find(txn shardapi.ID, read shardapi.FilteredRead) *readValidation {
	v := s[validationOf(txn, read)]
	if v != nil {
		v.used = time.Now()
	}
	return v
}

// start adds a validation. It returns nil if there are too many.
func (s readValidationSet) start(txn shardapi.ID, read shardapi.FilteredRead) *readValidation {
	if len(s) >= maxValidations {
		return nil
	}
	v := &readValidation{id: validationOf(txn, read), used: time.Now()}
	s[v.id] = v
	return v
}

// enqueue records the keys of an intent that has ended. Its versions are stored by then, so a
// page that begins later sees them. Recording at the end also covers the intents that were in
// flight when a validation started.
func (s readValidationSet) enqueue(changes prefixList) {
	for id, v := range s {
		keys := changes.from(shardapi.Span{Index: id.index})
		keys.prefixes = keys.prefixes[:keys.len()-keys.from(shardapi.Span{Index: id.index + 1}).len()]
		if keys.len() == 0 {
			continue
		}
		v.queue = append(v.queue, keys)
		v.queuedKeys += keys.len()
		v.queuedBytes += len(keys.bytes) + queuedWriteOverhead
		if v.queuedBytes > maxQueuedBytes() {
			s.drop(v)
		}
	}
}

func (s readValidationSet) drop(v *readValidation) {
	if s[v.id] == v {
		delete(s, v.id)
	}
}

// release drops the validations of a transaction that has ended.
func (s readValidationSet) release(txn shardapi.ID) {
	maps.DeleteFunc(s, func(id readValidationID, _ *readValidation) bool { return id.txn == txn })
}

func (s readValidationSet) dropUnused() {
	maps.DeleteFunc(s, func(_ readValidationID, v *readValidation) bool {
		return !v.busy && time.Since(v.used) > validationTimeout
	})
}
