package shard

import (
	"bytes"
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// The side log lets an index be backfilled while no write maintains it. It says which rows of the
// shard have changed since the backfill's snapshot, and when, so that the job can derive the missed
// entries afterwards (package catchup).
//
// It is the change log (changelog.go), which a pin holds. The pin keeps the rows' versions too. A write gains
// no participant, no message and no bytes in the Raft log.
//
// The log also lists the new entries of a pinned index. A search for duplicates need look only at those,
// on a shard whose backfill had none.

const (
	// These bound one read of the side log, which holds a replica open and cannot yield.
	maxLoggedKeysPerRead = 256
	maxLookUpsPerRead    = 32
)

// openSideLog pins an index before its snapshot is chosen. That holds the GC safe point where it
// is. When it returns, every commit that the side log lacks is at or below l.highest.
func (l *leader) openSideLog(ctx context.Context, index base.IndexID) error {
	if err := l.proposeAndWait(ctx, &command{Index: &indexTransition{index, indexState{Phase: pinned}}}); err != nil {
		return err
	}
	// A deposed leader, which has not seen the pin, may yet store an earlier prepare ahead of the log.
	return l.awaitIntents(ctx, func(*intent) bool { return true })
}

// everyIndex, as the Index of a SideLogRange, stands for all of them. It is for a split, which needs no pin.
const everyIndex base.IndexID = 0

// A SideLogRange names the commits to one index in (After, Through], for the build that has pinned
// Pinned at Snapshot. After must not be below Snapshot.
type SideLogRange struct {
	Index, Pinned            base.IndexID
	Snapshot, After, Through base.Timestamp
}

// A RowChange is what one commit did to one row.
type RowChange struct {
	Key           []byte
	Time          base.Timestamp
	Before, After store.Version // not Live where there was, or is, no row
}

// ReadSideLog shows visit the changes to a shard's part of a table, in order of time. The range
// names the table's primary index. It returns ErrRedirected unless this node leads the shard when
// it begins. visit may take any time.
func (h *Host) ReadSideLog(ctx context.Context, shard base.ShardID, r SideLogRange, visit func(*RowChange) error) error {
	var changes []RowChange
	lookUp := func(reader *store.Reader, logged loggedKey) (size int, err error) {
		keep := func(v store.Version, err error) (store.Version, error) {
			v.Key, v.Value = logged.Key, bytes.Clone(v.Value)
			return v, err
		}
		c := RowChange{Key: logged.Key, Time: logged.time}
		c.After, err = keep(reader.Get(r.Index, logged.Key, c.Time))
		switch {
		case err != nil || logged.isInsert():
		case c.After.Time == c.Time:
			c.Before, err = keep(reader.Older()) // which is far cheaper than a second search
		default:
			c.Before, err = keep(reader.Get(r.Index, logged.Key, c.Time-1))
		}
		changes = append(changes, c)
		return len(c.Before.Value) + len(c.After.Value), err
	}
	return h.walkSideLog(ctx, shard, r, lookUp, func() error {
		for i := range changes {
			if err := visit(&changes[i]); err != nil {
				return err
			}
		}
		changes = changes[:0]
		return nil
	})
}

// ReadWrittenKeys shows inspect each key that was written in a range, perhaps more than once, with
// a Reader that has every version up to the range's end. It is for the pinned index itself. inspect
// must be quick, and says how many bytes it has read. yield may take any time. Unless the result
// is nil, what was read must be discarded.
func (h *Host) ReadWrittenKeys(ctx context.Context, shard base.ShardID, r SideLogRange, inspect func(*store.Reader, []byte) (int, error), yield func() error) error {
	return h.walkSideLog(ctx, shard, r, func(reader *store.Reader, logged loggedKey) (int, error) { return inspect(reader, logged.Key) }, yield)
}

// walkSideLog calls lookUp for a few keys at a time, and then between, while it holds nothing.
func (h *Host) walkSideLog(ctx context.Context, shard base.ShardID, r SideLogRange, lookUp keyVisitor, between func() error) error {
	log := sideLogReader{SideLogRange: r, next: changesFrom(shard, r.After+1)}
	err := h.withReplica(shard, func(m *machine) error {
		log.machine = m
		return m.admitReadAsLeader(ctx, r.Through, []shardapi.Span{shardapi.PrefixSpan(r.Index, nil)})
	})
	for err == nil && !log.done() {
		err = log.read(lookUp)
		if err == nil {
			err = between()
		}
	}
	return err
}

// A keyVisitor returns how many bytes it has read.
type keyVisitor func(*store.Reader, loggedKey) (size int, err error)

// A sideLogReader is a position in one replica's side log.
type sideLogReader struct {
	*machine
	SideLogRange
	keys []loggedKey // taken from the log, and not yet looked up
	next []byte      // where the rest of the range starts in the log; nil if there is none
}

type loggedKey struct {
	change
	time base.Timestamp
}

func (r *sideLogReader) done() bool { return r.next == nil && len(r.keys) == 0 }

// read visits the next few keys, which may be none.
func (r *sideLogReader) read(visit keyVisitor) (err error) {
	if !r.enter() {
		return ErrNoReplica
	}
	defer r.workers.Done()
	if len(r.keys) == 0 {
		err = r.readKeys()
	}
	if err == nil {
		err = r.visitKeys(visit)
	}
	// A pin that is still in force has kept GC from all that was read.
	if state := r.current(); err == nil && r.Index != everyIndex && !state.isPinned(r.Pinned, r.Snapshot) {
		return ErrNotPinned
	}
	return err
}

func (r *sideLogReader) readKeys() error {
	start, passed := r.next, 0
	r.next = nil
	return scanRecords(r.host.store, start, changesFrom(r.id, r.Through+1), func(key, value []byte) (bool, error) {
		if passed >= maxLoggedKeysPerRead {
			r.next = bytes.Clone(key)
			return false, nil
		}
		var written changes
		err := wire.Unmarshal(bytes.Clone(value), &written)
		for _, o := range written {
			if o.Index == r.Index || r.Index == everyIndex {
				r.keys = append(r.keys, loggedKey{o, changesTime(key)})
			}
		}
		passed += len(written)
		return true, err
	})
}

func (r *sideLogReader) visitKeys(visit keyVisitor) error {
	reader, err := r.host.store.NewReader(r.id)
	if err != nil {
		return err
	}
	defer reader.Close()
	for n, total := 0, 0; len(r.keys) > 0 && n < maxLookUpsPerRead && total < maxReplyBytes; n++ {
		size, err := visit(reader, r.keys[0])
		if err != nil {
			return err
		}
		r.keys, total = r.keys[1:], total+size
	}
	return nil
}
