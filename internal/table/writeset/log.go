package writeset

import (
	"bytes"
	"slices"
	"unsafe"
)

// logChunkWrites is the length of each full chunk of a writeLog.
const logChunkWrites = 512

// A writeLog is a list of writes that grows without copying more than its first chunk.
type writeLog struct {
	first []Write
	rest  []*[logChunkWrites]Write
	len   int
}

func (l *writeLog) at(position int) *Write {
	if position < logChunkWrites {
		return &l.first[position]
	}
	return &l.rest[position/logChunkWrites-1][position%logChunkWrites]
}

func (l *writeLog) push(w Write) {
	if l.len < logChunkWrites {
		l.first = append(l.first[:l.len], w)
	} else {
		if l.len/logChunkWrites > len(l.rest) {
			l.rest = append(l.rest, new([logChunkWrites]Write))
		}
		*l.at(l.len) = w
	}
	l.len++
}

func (l *writeLog) pop() Write {
	l.len--
	return *l.at(l.len)
}

// shrink lets go of the writes that have been popped.
func (l *writeLog) shrink() {
	l.rest = slices.Delete(l.rest, min(l.len/logChunkWrites, len(l.rest)), len(l.rest))
	if l.len < logChunkWrites {
		clear(l.first[l.len:])
	} else if l.len/logChunkWrites == len(l.rest) {
		clear(l.rest[len(l.rest)-1][l.len%logChunkWrites:])
	}
}

// A rowFinder knows where in a log each of a table's rows was last written.
// Most loads bring their keys in order, and those need no map.
type rowFinder struct {
	rising  []int32          // first writes, each with a greater key than the one before
	others  map[string]int32 // all other writes; it takes precedence over rising
	rows    int
	repeats int // the writes that follow another of their row
}

// find returns the position of a row's last write, or None.
func (f *rowFinder) find(log *writeLog, key []byte) int {
	if position, ok := f.others[string(key)]; ok {
		return int(position)
	}
	if f.rises(log, key) {
		return None
	}
	i, ok := slices.BinarySearchFunc(f.rising, key, func(position int32, key []byte) int {
		return bytes.Compare(log.at(int(position)).Key, key)
	})
	if !ok {
		return None
	}
	return int(f.rising[i])
}

func (f *rowFinder) rises(log *writeLog, key []byte) bool {
	return len(f.rising) == 0 || bytes.Compare(log.at(int(f.rising[len(f.rising)-1])).Key, key) < 0
}

// add notes the write that is about to be pushed.
func (f *rowFinder) add(log *writeLog, w *Write) {
	if w.previous == None {
		f.rows++
		if f.rises(log, w.Key) {
			f.rising = append(f.rising, int32(log.len))
			return
		}
	} else {
		f.repeats++
	}
	if f.others == nil {
		f.others = map[string]int32{}
	}
	f.others[unsafe.String(&w.Key[0], len(w.Key))] = int32(log.len)
}

// remove forgets the write that was just popped.
func (f *rowFinder) remove(log *writeLog, w *Write) {
	if w.previous != None {
		f.others[string(w.Key)] = w.previous
		f.repeats--
		return
	}
	f.rows--
	delete(f.others, string(w.Key))
	if last := len(f.rising) - 1; last >= 0 && int(f.rising[last]) == log.len {
		f.rising = f.rising[:last]
	}
}
