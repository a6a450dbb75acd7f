package raftlog

import (
	"errors"
	"fmt"

	"ledgerline/internal/storage/disk"
)

// replay rebuilds the groups from the segments, and finds the end of the log.
func (l *Log) replay() error {
	if err := l.openSegments(); err != nil {
		return err
	}
	var end Position
	var last []byte // the last good frame
	for i, s := range l.segments {
		if i > 0 && s.start != end {
			return fmt.Errorf("%w: nothing readable from %d to %d", ErrCorrupt, end, s.start)
		}
		frame, at, err := l.replaySegment(s)
		if err != nil {
			return err
		}
		end = at
		if frame != nil {
			last = frame
		}
	}
	if err := l.checkMark(end); err != nil {
		return err
	}
	l.end.Store(int64(end))
	l.durable.Store(int64(end))

	if n := len(l.segments) - 1; n >= 0 && l.segments[n].start == end {
		// The newest segment's first frame is torn. The segment before it is
		// deleted only once that frame is durable.
		if n == 0 && end > 0 {
			return fmt.Errorf("%w: its only segment is unreadable", ErrCorrupt)
		}
		torn := l.segments[n]
		l.segments = l.segments[:n]
		if err := errors.Join(torn.file.Close(), l.config.FS.Remove(l.segmentPath(end))); err != nil {
			return err
		}
	}
	if len(l.segments) == 0 {
		return nil
	}
	// The last frame may be in the page cache only. By invariant 1 no other can be.
	newest := l.segments[len(l.segments)-1]
	l.segmentFrom = newest.start
	return disk.Rewrite(l.config.FS, l.segmentPath(newest.start), last, int64(end-newest.start)-int64(len(last)))
}

// replaySegment applies a segment's frames. It returns the last, and where that ends.
func (l *Log) replaySegment(s *segment) (last []byte, at Position, err error) {
	data, err := s.readAll()
	if err != nil {
		return nil, 0, err
	}
	for at = s.start; ; at += Position(len(last)) {
		records, ok := openFrame(data, at)
		if !ok {
			break
		}
		if err := l.replayRecords(records, at+frameHeaderLen); err != nil {
			return nil, 0, err
		}
		size := frameHeaderLen + len(records)
		last, data = data[:size], data[size:]
	}
	for skip := 1; skip < len(data); skip++ {
		if hasHeader(data[skip:], at+Position(skip)) {
			return nil, 0, fmt.Errorf("%w: the frame at %d is bad, and is not the last", ErrCorrupt, at)
		}
	}
	return last, at, nil
}

func (l *Log) replayRecords(data []byte, at Position) error {
	for len(data) > 0 {
		var r record
		n := readRecord(data, at, &r)
		if n == 0 {
			return fmt.Errorf("%w: malformed record at %d", ErrCorrupt, at)
		}
		l.noteState(&r)
		if r.kind != epochRecord {
			l.Group(r.group).apply(&r)
		}
		data, at = data[n:], at+Position(n)
	}
	return nil
}
