package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base/wire"
)

// A frame is a header followed by records. The header's fields, with their sizes in bytes, are
//
//	position(8) length of the records(8) their checksum(4) checksum of the above(4)
//
// Segment files are recycled without being cleared. The position distinguishes a frame from a stale one
// that is left over from the file's earlier use.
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
	epochRecord  recordKind = iota + 1
	stateRecord             // sets a group's State
	appendRecord            // sets the State, and replaces the entries after prev
	resetRecord             // sets the State, and drops all entries, so that the log continues after prev
	dropRecord              // forgets a group
)

// A record is one change to the log. It is stored as its length, its fields,
// and then the data of its entries.
type record struct {
	kind  recordKind
	epoch uint64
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
	if r.kind == epochRecord {
		wire.Uint(c, &r.epoch)
		return
	}
	wire.Uint(c, &r.group)
	wire.Uint(c, &r.state.Term)
	wire.Uint(c, &r.state.Vote)
	wire.Uint(c, &r.state.Commit)
	c.Bool(&r.state.LostData)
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
	if n > len(data) || wire.Unmarshal(data[4:n], r) != nil || r.kind < epochRecord || r.kind > dropRecord {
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

// A slot is the in-memory index record of an entry, which exists whether or not the entry is cached.
type slot struct {
	term     uint64
	at       Position // of the entry's data
	before   int64    // the total weight of the group's earlier entries; only differences matter
	size     uint32
	checksum uint32
	kind     uint8
	entry    *raftpb.Entry // nil once evicted
}

// entryOverhead is roughly what an entry takes in memory beyond its data.
const entryOverhead = 128

func (s *slot) weight() int64 { return int64(s.size) + entryOverhead }
