package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nothing in the segments can tell a last frame that was damaged, or lost with its file, from one whose
// write never ended. That is harmless while peers have the entries too. For a group that has none
// (Group.OnlyCopy), the log therefore writes down how far it is synced, in a file of its own, before
// the entries count as durable. The mark is a position (8 bytes) and its checksum (4).
const (
	markFile = "SYNCED"
	markLen  = 12
)

func (l *Log) markPath() string { return l.config.FS.PathJoin(l.config.Dir, markFile) }

// writeMark records that the segments are synced up to a position. It must not run beside the writer's own call.
func (l *Log) writeMark(synced Position) (err error) {
	if l.mark == nil {
		if l.mark, err = l.config.FS.OpenReadWrite(l.markPath(), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := l.syncDir(l.config.Dir); err != nil {
			return err
		}
	}
	mark := binary.LittleEndian.AppendUint64(make([]byte, 0, markLen), uint64(synced))
	if _, err := l.mark.WriteAt(binary.LittleEndian.AppendUint32(mark, checksum(mark)), 0); err != nil {
		return err
	}
	return l.mark.SyncData()
}

// checkMark fails if the log ends before its mark. A mark that is itself torn says nothing.
func (l *Log) checkMark(end Position) error {
	file, err := l.config.FS.Open(l.markPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	mark, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(mark) != markLen || binary.LittleEndian.Uint32(mark[8:]) != checksum(mark[:8]) {
		return nil
	}
	switch synced := Position(binary.LittleEndian.Uint64(mark)); {
	case end >= synced:
		return nil
	case l.config.AcceptLostEnd:
		slog.Error("going on without the end of the Raft log", "synced", synced, "readable", end)
		l.lostEnd = true
		return l.writeMark(math.MaxInt64) // or new frames would make up for the lost ones
	default:
		return fmt.Errorf("%w: it was synced up to %d, but is readable only up to %d", ErrCorrupt, synced, end)
	}
}

// LostEnd reports whether Open has gone on without the end of the log, by Config.AcceptLostEnd.
func (l *Log) LostEnd() bool { return l.lostEnd }

// ForgetLostEnd makes the log whole again, once the caller has appended its own record of the loss. Until then
// every Open finds that the end is lost. It must come before the first append of a Group.OnlyCopy.
func (l *Log) ForgetLostEnd() error {
	if !l.lostEnd {
		return nil
	}
	if err := l.Sync(); err != nil {
		return err
	}
	return l.writeMark(l.Durable())
}
