package catchup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/relay"
)

// While the backfill runs, the nodes read the side logs ahead, and hold the writes that they derive
// in memory. To send them would put keys in the way of the backfill's files. The first pass then has
// only the last moments to read. Nothing depends on this: a pass reads whatever its node does not hold.

const (
	// heldOverhead is about what a write that is held takes beside its bytes.
	heldOverhead = 160
	// holdTimeout is how long a node holds the writes of a build of which it hears nothing.
	holdTimeout = 30 * time.Second
)

var errHoldingEnough = errors.New("there is no room to hold more writes")

// ReadAhead has the nodes derive the writes of a pass that begins at the snapshot, and keep them for Run.
// It may be repeated as time goes on, until it reports false because a write can have no entry. It needs wire.V6.
func (s *Service) ReadAhead(ctx context.Context, pass Pass) bool {
	shards := s.Txns.Layout().Live()
	answers := passMethod.CallAll(ctx, s.Transport, s.hostsOf(shards), &passRequest{Pass: pass.trimmed(), Shards: shards, Ahead: true})
	return !slices.ContainsFunc(answers, func(a relay.Answer[passReply]) bool { return a.Err == nil && a.Reply.Failure != nil })
}

// A derivedWrite is what one commit does to one entry of the index.
type derivedWrite struct {
	shardapi.Write
	hash uint64
	at   base.Timestamp
}

// A logID names one shard's side log for one build.
type logID struct {
	shard    base.ShardID
	index    base.IndexID
	snapshot base.Timestamp
}

// A logPrefix is all the writes that a side log yields, from the snapshot up to some time.
type logPrefix struct {
	through    base.Timestamp
	writes     []derivedWrite
	bytes      int
	overflowed bool // what follows did not fit, and is not tried again
	expiry     *time.Timer
}

// heldLogs is what a node has read ahead.
type heldLogs struct {
	limit int // of bytes, for all builds

	mu    sync.Mutex
	logs  map[logID]logPrefix
	bytes int
}

// position returns how far a log has been read, and how many more bytes may be held. It keeps the log from expiring.
func (h *heldLogs) position(id logID) (through base.Timestamp, room int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held, ok := h.logs[id]
	if ok {
		held.expiry.Reset(holdTimeout)
	}
	if !held.overflowed {
		room = h.limit - h.bytes
	}
	return max(held.through, id.snapshot), room
}

// extend adds what was read from a position on, unless that is no longer the log's position, or there is no room.
func (h *heldLogs) extend(id logID, from base.Timestamp, more logPrefix) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held, ok := h.logs[id]
	if max(held.through, id.snapshot) != from || h.bytes+more.bytes > h.limit {
		return
	}
	if !ok {
		held.expiry = time.AfterFunc(holdTimeout, func() { h.take(id) })
	}
	held.through, held.writes, held.bytes = more.through, append(held.writes, more.writes...), held.bytes+more.bytes
	held.overflowed = more.overflowed
	h.logs[id], h.bytes = held, h.bytes+more.bytes
}

// take returns what is held of a log, which may be nothing, and forgets it.
func (h *heldLogs) take(id logID) logPrefix {
	h.mu.Lock()
	defer h.mu.Unlock()
	held, ok := h.logs[id]
	if ok {
		held.expiry.Stop()
		delete(h.logs, id)
		h.bytes -= held.bytes
	}
	return held
}

// readAhead holds the writes of some more of a shard's side log. It does not begin once half of the
// room is taken, since the work is wasted if they do not fit.
func (r *replayer) readAhead(id logID) error {
	from, room := r.held.position(id)
	if from >= r.Through || room < r.held.limit/2 {
		return nil
	}
	more := logPrefix{through: r.Through}
	err := r.readLog(id.shard, from, func(w derivedWrite) error {
		w.Bytes, w.Value = bytes.Clone(w.Bytes), bytes.Clone(w.Value)
		more.writes, more.bytes = append(more.writes, w), more.bytes+w.Size()+heldOverhead
		if more.bytes > room/maxReaders {
			return errHoldingEnough
		}
		return nil
	})
	if errors.Is(err, errHoldingEnough) {
		r.held.extend(id, from, logPrefix{through: from, overflowed: true})
		return nil
	} else if err == nil {
		r.held.extend(id, from, more)
		fault.Reach("catchup.read-ahead")
	}
	return err
}
