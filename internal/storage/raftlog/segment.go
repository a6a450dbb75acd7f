package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/disk"
)

const (
	segmentSuffix = ".log"
	spareSuffix   = ".spare"
)

// A segment is a file of frames, named for the position of its first.
type segment struct {
	start Position
	file  vfs.File
}

func (l *Log) segmentPath(start Position) string {
	return l.config.FS.PathJoin(l.config.Dir, fmt.Sprintf("%016x%s", int64(start), segmentSuffix))
}

// read returns the data of an entry.
func (s *segment) read(of *slot) ([]byte, error) {
	if of.size == 0 {
		return nil, nil
	}
	data := make([]byte, of.size)
	if n, err := s.file.ReadAt(data, int64(of.at-s.start)); n < len(data) {
		return nil, fmt.Errorf("%w: read at %d: %w", ErrCorrupt, of.at, err)
	}
	if checksum(data) != of.checksum {
		return nil, fmt.Errorf("%w: bad entry at %d", ErrCorrupt, of.at)
	}
	return data, nil
}

func (s *segment) readAll() ([]byte, error) {
	info, err := s.file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(s.file, 0, info.Size()), data)
	return data, err
}

// addSegment starts a segment with its first frame. It overwrites a spare file
// if there is one: syncing blocks that a file already has needs no commit of
// the file system's journal.
func (l *Log) addSegment(b *batch) error {
	path := l.segmentPath(b.start)
	if spare := l.takeSpare(); spare != "" {
		if err := l.config.FS.Rename(spare, path); err != nil {
			return err
		}
	}
	file, err := l.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s := &segment{b.start, file}
	if err := errors.Join(l.writeFrame(s, b), l.syncDir(l.config.Dir)); err != nil {
		return errors.Join(err, file.Close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, s)
	return nil
}

func (l *Log) takeSpare() (path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spares) > 0 {
		path, l.spares = l.spares[0], l.spares[1:]
	}
	return path
}

// openSegments opens the files of an earlier run.
func (l *Log) openSegments() error {
	fs, dir := l.config.FS, l.config.Dir
	if err := errors.Join(l.makeDir(dir), l.syncDir(dir)); err != nil {
		return err
	}
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if strings.HasSuffix(name, spareSuffix) {
			l.spares = append(l.spares, path)
		}
		start, err := strconv.ParseInt(strings.TrimSuffix(name, segmentSuffix), 16, 64)
		if err != nil || path != l.segmentPath(Position(start)) {
			continue
		}
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.segments = append(l.segments, &segment{Position(start), file})
	}
	return nil
}

// makeDir durably makes a directory, and any of its parents that are missing.
func (l *Log) makeDir(dir string) error {
	fs := l.config.FS
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(l.makeDir(fs.PathDir(dir)), fs.MkdirAll(dir, 0o700), l.syncDir(fs.PathDir(dir)))
}

func (l *Log) closeSegments() (err error) {
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (l *Log) syncDir(path string) error { return disk.SyncDir(l.config.FS, path) }
