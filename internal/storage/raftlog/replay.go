package raftlog

import (
	"errors"
	"fmt"
)

// replay rebuilds the groups from the segments, and finds the end of the log.
func (l *Log) replay() error {
	if err := l.openSegments(); err != nil {
		return err
	}
	var end Position
	for i, s := range l.segments {
		if i > 0 && s.start != end {
			return fmt.Errorf("%w: nothing readable from %d to %d", ErrCorrupt, end, s.start)
		}
		var err error
		if end, err = l.replaySegment(s); err != nil {
			return err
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
	// A killed process may have left its last frame in the page cache only.
	newest := l.segments[len(l.segments)-1]
	l.segmentFrom = newest.start
	return newest.file.SyncData()
}

// replaySegment applies a segment's frames, and returns where they end.
func (l *Log) replaySegment(s *segment) (Position, error) {
	data, err := s.readAll()
	if err != nil {
		return 0, err
	}
	at := s.start
	for {
		records, ok := openFrame(data, at)
		if !ok {
			break
		}
		if err := l.replayRecords(records, at+frameHeaderLen); err != nil {
			return 0, err
		}
		data = data[frameHeaderLen+len(records):]
		at += Position(frameHeaderLen + len(records))
	}
	for skip := 1; skip < len(data); skip++ {
		if hasHeader(data[skip:], at+Position(skip)) {
			return 0, fmt.Errorf("%w: the frame at %d is bad, and is not the last", ErrCorrupt, at)
		}
	}
	return at, nil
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
