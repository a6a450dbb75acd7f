package table

import (
	"bytes"
	"slices"
	"unsafe"
)

// logChunkWrites is the length of each full chunk of a writeLog.
const logChunkWrites = 512

// A writeLog is a list of writes that grows without copying more than its first chunk.
type writeLog struct {
	first []write
	rest  []*[logChunkWrites]write
	len   int
}

func (l *writeLog) at(position int) *write {
	if position < logChunkWrites {
		return &l.first[position]
	}
	return &l.rest[position/logChunkWrites-1][position%logChunkWrites]
}

func (l *writeLog) push(w write) {
	if l.len < logChunkWrites {
		l.first = append(l.first[:l.len], w)
	} else {
		if l.len/logChunkWrites > len(l.rest) {
			l.rest = append(l.rest, new([logChunkWrites]write))
		}
		*l.at(l.len) = w
	}
	l.len++
}

func (l *writeLog) pop() write {
	l.len--
	return *l.at(l.len)
}

// A rowFinder knows where in a log each of a table's rows was last written.
// Most loads bring their keys in order, and those need no map.
type rowFinder struct {
	rising []int32          // first writes, each with a greater key than the one before
	others map[string]int32 // all other writes; it takes precedence over rising
	rows   int
}

// find returns the position of a row's last write, or none.
func (f *rowFinder) find(log *writeLog, key []byte) int {
	if position, ok := f.others[string(key)]; ok {
		return int(position)
	}
	if f.rises(log, key) {
		return none
	}
	i, ok := slices.BinarySearchFunc(f.rising, key, func(position int32, key []byte) int {
		return bytes.Compare(log.at(int(position)).key, key)
	})
	if !ok {
		return none
	}
	return int(f.rising[i])
}

func (f *rowFinder) rises(log *writeLog, key []byte) bool {
	return len(f.rising) == 0 || bytes.Compare(log.at(int(f.rising[len(f.rising)-1])).key, key) < 0
}

// add notes the write that is about to be pushed.
func (f *rowFinder) add(log *writeLog, w *write) {
	if w.previous == none {
		f.rows++
		if f.rises(log, w.key) {
			f.rising = append(f.rising, int32(log.len))
			return
		}
	}
	if f.others == nil {
		f.others = map[string]int32{}
	}
	f.others[unsafe.String(&w.key[0], len(w.key))] = int32(log.len)
}

// remove forgets the write that was just popped.
func (f *rowFinder) remove(log *writeLog, w *write) {
	if w.previous != none {
		f.others[string(w.key)] = w.previous
		return
	}
	f.rows--
	delete(f.others, string(w.key))
	if last := len(f.rising) - 1; last >= 0 && int(f.rising[last]) == log.len {
		f.rising = f.rising[:last]
	}
}
