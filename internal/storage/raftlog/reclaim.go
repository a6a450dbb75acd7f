package raftlog

import (
	"errors"
	"math"
	"strings"
)

// The log is truncated in three steps: choose a TruncationPoint, call TrimOrRewrite on every group, and
// DeleteBefore the earliest position that a group still needs.

// maxSpares bounds the files of deleted segments that are kept for reuse.
const maxSpares = 5

// Size returns the bytes in the log.
func (l *Log) Size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return 0
	}
	return int64(l.End() - l.segments[0].start)
}

// TruncationPoint returns the start of the oldest segment that leaves at most keepBytes in
// the log, or else of the newest.
func (l *Log) TruncationPoint(keepBytes int64) (cut Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		cut = s.start
		if int64(l.End()-cut) <= keepBytes {
			break
		}
	}
	return cut
}

// Trim forgets the group's entries that lie before the cut, but none after the
// given index. It returns the position before which the group needs nothing.
func (g *Group) Trim(cut Position, through uint64) Position {
	n := 0
	for n < len(g.slots) && g.slots[n].at <= cut && g.base.index+uint64(n) < through {
		n++
	}
	if n > 0 {
		g.Release(g.base.index + uint64(n))
		g.base = entryID{g.base.index + uint64(n), g.slots[n-1].term}
		// The group will probably append as many entries before the next Trim, so it keeps room for them.
		g.slots, g.evicted = append(make([]slot, 0, len(g.slots)+n/4), g.slots[n:]...), g.evicted-n
	}
	if len(g.slots) == 0 || g.slots[0].at > cut {
		return cut
	}
	// An empty entry's position is the end of its record, hence the 1.
	return g.slots[0].at - 1
}

// TrimOrRewrite calls Trim. If entries remain before the cut and the group is small, it rewrites them at
// the end of the log, so that a stalled group does not keep old segments alive.
func (g *Group) TrimOrRewrite(cut Position, through uint64) (Position, error) {
	if from := g.Trim(cut, through); from == cut || g.BytesAfter(0) > g.log.config.SegmentBytes/2 {
		return from, nil
	}
	return cut, g.Rewrite()
}

// Rewrite writes the group's entries again, at the end of the log. It must have some.
func (g *Group) Rewrite() error {
	entries, err := g.Entries(g.base.index+1, g.last()+1, math.MaxUint64)
	if err == nil {
		g.Append(g.state, entries)
	}
	return err
}

// DeleteBefore deletes the segments that end at or before a position. Only one
// goroutine may call it.
func (l *Log) DeleteBefore(p Position) error {
	// Rewritten entries must be durable in their new place first.
	if err := l.Sync(); err != nil {
		return err
	}
	for {
		l.mu.Lock()
		if len(l.segments) < 2 || l.segments[1].start > p {
			l.mu.Unlock()
			return nil
		}
		oldest := l.segments[0]
		reuse := len(l.spares) < maxSpares && int64(l.segments[1].start-oldest.start) < 2*l.config.SegmentBytes
		l.segments = l.segments[1:]
		l.mu.Unlock()
		if err := l.retire(oldest, reuse); err != nil {
			return err
		}
	}
}

// retire deletes or recycles a segment, and syncs the directory before the next one is retired, so that a
// crash leaves no gap among the segments.
func (l *Log) retire(s *segment, reuse bool) error {
	fs, path := l.config.FS, l.segmentPath(s.start)
	if !reuse {
		return errors.Join(s.file.Close(), fs.Remove(path), l.syncDir(l.config.Dir))
	}
	spare := strings.TrimSuffix(path, segmentSuffix) + spareSuffix
	if err := errors.Join(s.file.Close(), fs.Rename(path, spare), l.syncDir(l.config.Dir)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, spare)
	return nil
}
