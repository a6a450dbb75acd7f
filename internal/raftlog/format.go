package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/wire"
)

// A frame is a header and then records. The header is
//
//	position(8) length of the records(8) their checksum(4) checksum of all that(4)
//
// Segment files are reused without being cleared. The position is what tells a
// frame from one that the file held in an earlier life.
const frameHeaderLen = 24

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// hasHeader reports whether data starts with the header of a frame written at
// the given position.
func hasHeader(data []byte, at Position) bool {
	return len(data) >= frameHeaderLen &&
		binary.LittleEndian.Uint64(data) == uint64(at) &&
		binary.LittleEndian.Uint32(data[20:]) == checksum(data[:20])
}

// openFrame returns the records of the frame that data starts with, if it is
// whole and was written at the given position.
func openFrame(data []byte, at Position) (records []byte, ok bool) {
	if !hasHeader(data, at) {
		return nil, false
	}
	length := binary.LittleEndian.Uint64(data[8:])
	if length > uint64(len(data)-frameHeaderLen) {
		return nil, false
	}
	records = data[frameHeaderLen:][:length]
	return records, binary.LittleEndian.Uint32(data[16:]) == checksum(records)
}

type recordKind uint8

const (
	stampRecord  recordKind = iota + 1
	stateRecord             // sets a group's State
	appendRecord            // that, and replaces the entries after prev
	resetRecord             // that, and forgets the entries up to prev as well
	dropRecord              // forgets a group
)

// A record is one change to the log. It is stored as its length, its fields,
// and then the data of its entries.
type record struct {
	kind  recordKind
	stamp uint64
	group GroupID
	state State
	prev  entryID
	slots []slot
}

// An entryID names a Raft entry.
type entryID struct{ index, term uint64 }

// Wire implements wire.Message.
func (r *record) Wire(c *wire.Codec) {
	wire.Uint(c, &r.kind)
	if r.kind == stampRecord {
		wire.Uint(c, &r.stamp)
		return
	}
	wire.Uint(c, &r.group)
	wire.Uint(c, &r.state.Term)
	wire.Uint(c, &r.state.Vote)
	wire.Uint(c, &r.state.Commit)
	c.Bool(&r.state.Amnesic)
	wire.Uint(c, &r.prev.index)
	wire.Uint(c, &r.prev.term)
	wire.Slice(c, &r.slots, func(c *wire.Codec, s *slot) {
		wire.Uint(c, &s.term)
		wire.Uint(c, &s.kind)
		wire.Uint(c, &s.size)
	})
}

// appendTo adds r to a frame that starts at the given position, and notes in
// each slot where its data went.
func (r *record) appendTo(f *frame, start Position) {
	lengthAt := len(f.own)
	f.own = wire.Append(append(f.own, 0, 0, 0, 0), r)
	binary.LittleEndian.PutUint32(f.own[lengthAt:], uint32(len(f.own)-lengthAt-4))
	for i := range r.slots {
		r.slots[i].at = start + Position(f.len())
		f.add(r.slots[i].entry.GetData())
	}
}

// readRecord decodes the record that data, found at the given position, starts
// with. It returns the record's length, or 0 if it is malformed.
func readRecord(data []byte, at Position, r *record) int {
	if len(data) < 4 {
		return 0
	}
	n := 4 + int(binary.LittleEndian.Uint32(data))
	if n > len(data) || wire.Unmarshal(data[4:n], r) != nil || r.kind < stampRecord || r.kind > dropRecord {
		return 0
	}
	for i := range r.slots {
		s := &r.slots[i]
		if int(s.size) > len(data)-n {
			return 0
		}
		s.at, s.checksum = at+Position(n), checksum(data[n:][:s.size])
		n += int(s.size)
	}
	return n
}

// A slot is what memory holds of every entry, cached or not.
type slot struct {
	term     uint64
	at       Position // of the entry's data
	before   int64    // the weight of the group's earlier entries, from some origin
	size     uint32
	checksum uint32
	kind     uint8
	entry    *raftpb.Entry // nil once evicted
}

// entryOverhead is roughly what an entry takes in memory beyond its data.
const entryOverhead = 128

func (s *slot) weight() int64 { return int64(s.size) + entryOverhead }
