package store

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

const (
	// StepBytes of a value cost a sweep one step, as the version itself does.
	StepBytes = 1 << 10
	// sliceSteps bounds one slice of a sweep to about half a millisecond.
	sliceSteps = 1024
	// minSliceSteps cost about as much as the seek with which a slice begins.
	minSliceSteps = 64
	// maxPointDeletions is how many of a key's versions are deleted one by one. A
	// hot row whose history was pinned for hours has millions, and the rest of
	// those go by one range deletion.
	maxPointDeletions = 4096

	// Costs and gains are counted in bytes that a compaction would rewrite. A byte that is freed is worth freedWorth of those.
	// A deletion that a scan steps over costs it skipCost. A flush costs flushCost, with the compactions that it brings forward.
	freedWorth, skipCost, flushCost = 4, 32, 16 << 20
	// maxHollowBytes bounds one compaction, which holds others up, and needs space for its result.
	maxHollowBytes = 64 << 20
	maxHollows     = 32
)

// A Sweep is a pass of MVCC garbage collection over a span of an index, in key order.
type Sweep struct {
	Index    base.IndexID
	From, To []byte // what is left of the span; a nil bound is open
	Done     bool
	// Credit is how many more steps it may take over versions that stay.
	Credit int
	// Scans is how many scans the span's garbage has slowed.
	Scans int
	// Thorough asks for all the space to be freed, whatever that costs.
	Thorough bool
}

// A Sweeper sweeps one shard. A deletion frees no space, and slows a scan as much as the version did,
// until a compaction brings the two together. So it remembers where its sweeps have left little else.
type Sweeper struct {
	store   *Store
	shard   base.ShardID
	hollows []hollow
}

// A hollow is a span of the store that is much smaller once it is compacted.
type hollow struct {
	lo, hi      []byte
	bytes, gain int
	cost        int // when it was last measured
}

// NewSweeper returns a Sweeper, which needs no closing.
func (s *Store) NewSweeper(shard base.ShardID) *Sweeper { return &Sweeper{store: s, shard: shard} }

// Advance takes a sweep one slice further. It deletes the versions that no read at or above
// safePoint can see, and returns how many deletions that took.
func (w *Sweeper) Advance(ctx context.Context, sweep *Sweep, safePoint base.Timestamp) (deletions int, err error) {
	reader, err := w.store.AwaitReader(ctx, w.shard, BlocksPerScan)
	if err != nil {
		return 0, err
	}
	lo, hi := appendKeySpan(nil, nil, w.shard, sweep.Index, sweep.From, sweep.To)
	reader.iter.SetBounds(lo, hi)
	s := sweepSlice{iter: reader.iter, batch: w.store.NewBatch(), safePoint: safePoint}
	defer s.batch.Close()
	more := s.iter.First()
	for more && s.err == nil && s.kept.steps() < max(sweep.Credit, minSliceSteps) && s.kept.steps()+s.deleted.steps() < sliceSteps {
		more = s.sweepKey()
	}
	var next []byte
	if more {
		hi = bytes.Clone(bareOf(s.iter.Key()))
		next = keyOfBare(hi)
	}
	passed := s.iter.Stats().InternalStats
	if err := errors.Join(s.err, reader.Close()); err != nil {
		return 0, err
	}
	deletions = int(s.batch.Count())
	if err := w.store.commitDeletions(s.batch, s.tombstones); err != nil {
		return 0, err
	}
	sweep.From, sweep.Done, sweep.Credit = next, !more, sweep.Credit-s.kept.steps()

	// The iterator has also passed what earlier sweeps deleted, and their deletions.
	h := hollow{lo: lo, hi: hi, bytes: int(passed.KeyBytes + passed.ValueBytes)}
	if freed := h.bytes - s.kept.bytes; freed*freedWorth > h.bytes {
		h.gain = freed * freedWorth
	}
	if skipped := int(passed.PointCount) + deletions - s.kept.versions; skipped > s.kept.versions {
		h.gain += sweep.Scans * skipped * skipCost
	}
	if sweep.Thorough {
		h.gain = math.MaxInt32
	}
	w.remember(h)
	return deletions, nil
}

// A sweepSlice fills one batch, which must be committed whole: deleting a tombstone before the versions
// under it would make them visible again.
type sweepSlice struct {
	iter          *pebble.Iterator
	batch         *pebble.Batch
	safePoint     base.Timestamp
	bare          []byte
	tombstones    [][]byte // those that were visible at the safe point
	kept, deleted passage
	err           error
}

type passage struct{ versions, bytes int }

func (p *passage) add(iter *pebble.Iterator) {
	value := iter.LazyValue()
	p.versions, p.bytes = p.versions+1, p.bytes+len(iter.Key())+value.Len()
}

func (p *passage) steps() int { return p.versions + p.bytes/StepBytes }

func (s *sweepSlice) onKey() bool { return s.iter.Valid() && bytes.Equal(bareOf(s.iter.Key()), s.bare) }

// sweepKey begins at a key's newest version, and reports whether there is another key.
func (s *sweepSlice) sweepKey() bool {
	iter := s.iter
	s.bare = append(s.bare[:0], bareOf(iter.Key())...)
	for steps := 0; s.onKey() && timeOf(iter.Key()) > s.safePoint; steps++ {
		s.kept.add(iter)
		if steps < maxSteps {
			iter.Next()
		} else {
			iter.SeekGE(appendSuffix(s.bare, s.safePoint, liveMarker))
		}
	}
	if s.onKey() && isLive(iter.Key()) {
		s.kept.add(iter)
		iter.Next()
	} else if s.onKey() {
		s.tombstones = append(s.tombstones, bytes.Clone(iter.Key()))
	}
	for n := 0; s.err == nil && s.onKey(); n++ {
		s.deleted.add(iter)
		if n < maxPointDeletions {
			s.err = s.batch.Delete(iter.Key(), nil)
			iter.Next()
		} else {
			s.err = s.batch.DeleteRange(iter.Key(), append(s.bare, endOfKey), nil)
			iter.NextPrefix()
		}
	}
	return iter.Valid()
}

// remember joins a hollow to one that it touches, or else adds it, in place of the least if there are too many.
func (w *Sweeper) remember(h hollow) {
	if h.gain == 0 {
		return
	}
	for i, other := range w.hollows {
		if bytes.Compare(h.lo, other.hi) <= 0 && bytes.Compare(other.lo, h.hi) <= 0 {
			joined := hollow{minKey(h.lo, other.lo), maxKey(h.hi, other.hi), other.bytes, h.gain + other.gain, other.cost}
			if !bytes.Equal(joined.lo, other.lo) || !bytes.Equal(joined.hi, other.hi) {
				joined.bytes += h.bytes
			}
			if joined.bytes <= maxHollowBytes {
				w.hollows[i] = joined
				return
			}
		}
	}
	w.hollows = append(w.hollows, h)
	if len(w.hollows) > maxHollows {
		slices.SortFunc(w.hollows, func(a, b hollow) int { return b.gain - a.gain })
		w.hollows = w.hollows[:maxHollows]
	}
}

func minKey(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }
func maxKey(a, b []byte) []byte { return slices.MaxFunc([][]byte{a, b}, bytes.Compare) }

// Compact compacts the hollows that would gain more than they cost. It leaves the one that a sweep is
// still extending, if one is given. On a full disk it fails with ErrDiskFull.
func (w *Sweeper) Compact(ctx context.Context, going *Sweep) error {
	var open []byte
	if going != nil {
		open = appendBare(nil, w.shard, going.Index, going.From)
	}
	for i := len(w.hollows) - 1; i >= 0; i-- {
		h := &w.hollows[i]
		if h.gain < max(h.cost, flushCost) || bytes.Equal(h.hi, open) {
			continue
		}
		levels, err := w.store.SSTables(pebble.WithKeyRangeFilter(h.lo, h.hi))
		if err != nil {
			return err
		}
		h.cost = flushCost
		for _, file := range slices.Concat(levels...) {
			h.cost += int(file.Size)
		}
		if h.gain >= h.cost {
			if err := w.store.compactUnlessFull(ctx, h.lo, h.hi); err != nil {
				return err
			}
			w.hollows = slices.Delete(w.hollows, i, i+1)
		}
	}
	return nil
}

// compactUnlessFull stops waiting if the disk fills up, since its caller may be the one who can free some.
func (s *Store) compactUnlessFull(ctx context.Context, lo, hi []byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for ctx.Err() == nil && !s.retrying.Waiting() {
			time.Sleep(diskFullInterval)
		}
		cancel(ErrDiskFull)
	}()
	// Each may begin with a flush, and a burst of those would stall every write.
	select {
	case s.compacting <- struct{}{}:
		defer func() { <-s.compacting }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.retrying.Waiting() {
		return ErrDiskFull
	}
	if err := s.Compact(ctx, lo, hi, false); ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}
