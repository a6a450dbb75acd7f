package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

// NoShard is the shard id in the keys of records that belong to the node itself.
const NoShard base.ShardID = 1 << 31

// GateIndex holds the keys of the build gates (package gate). It belongs to no table.
const GateIndex base.IndexID = 1 << 31

// ReferenceIndex holds the marks of foreign keys and of moved rows (package table), which are only ever
// tombstones. Each key begins with the hash that picks its shard. It is in use since wire.V3.
const ReferenceIndex = GateIndex + 1

// These hold the writes and the headers of transcripts (package transcript), which are only ever tombstones that
// have values. Each key begins with the hash that picks its shard. They are in use since wire.V7.
const (
	TranscriptIndex = ReferenceIndex + 1 + iota
	TranscriptHeaderIndex
)

// CursorIndex holds the cursors of bulk jobs (package table). Each key begins with the hash that picks its shard. It is in use since wire.V7.
const CursorIndex = TranscriptHeaderIndex + 1

const (
	versionKind = 'v'

	endOfKey      = 0
	liveMarker    = 1
	deletedMarker = 2

	shardLen         = 4
	recordHeaderLen  = shardLen + 1
	versionHeaderLen = recordHeaderLen + 4
	suffixLen        = 8 + 1

	// VersionOverhead is what storing a version adds to its key, with the
	// eight bytes of Pebble's own.
	VersionOverhead = versionHeaderLen + 1 + suffixLen + 8
)

// ShardSpan returns the bounds of all the keys of a shard.
func ShardSpan(shard base.ShardID) (lo, hi []byte) {
	return append(binary.BigEndian.AppendUint32(nil, uint32(shard)), endOfKey),
		append(binary.BigEndian.AppendUint32(nil, uint32(shard)+1), endOfKey)
}

// RecordKey returns the key of an unversioned record. Kinds 'A' to 'Z' belong
// to package replica; the others, but for 'v', to package shard.
func RecordKey(shard base.ShardID, kind byte, name []byte) []byte {
	key := make([]byte, 0, recordHeaderLen+len(name)+1)
	key = append(binary.BigEndian.AppendUint32(key, uint32(shard)), kind)
	return append(append(key, name...), endOfKey)
}

// RecordName returns the name within a key that RecordKey made.
func RecordName(key []byte) []byte { return key[recordHeaderLen : len(key)-1] }

// RecordSpan returns the bounds of a shard's records of one kind.
func RecordSpan(shard base.ShardID, kind byte) (lo, hi []byte) {
	return RecordKey(shard, kind, nil), RecordKey(shard, kind+1, nil)
}

// IndexSpan returns the bounds of all the versions of an index on a shard.
func IndexSpan(shard base.ShardID, index base.IndexID) (lo, hi []byte) {
	return appendBare(nil, shard, index, nil), appendBare(nil, shard, index+1, nil)
}

// appendKeySpan appends the bounds of the versions of an index's keys in [start, end). A nil end is open.
func appendKeySpan(lo, hi []byte, shard base.ShardID, index base.IndexID, start, end []byte) (_, _ []byte) {
	switch {
	case end == nil:
		hi = appendBare(hi, shard, index+1, nil)
	case bytes.Compare(start, end) < 0:
		hi = appendBare(hi, shard, index, end)
	default:
		hi = appendBare(hi, shard, index, start)
	}
	return appendBare(lo, shard, index, start), hi
}

// VersionKey appends the key under which an index key's value, as of the
// given time, is stored. The value is stored as it is.
func VersionKey(dst []byte, shard base.ShardID, index base.IndexID, key []byte, at base.Timestamp) []byte {
	return appendSuffix(appendBare(dst, shard, index, key), at, liveMarker)
}

// TombstoneKey appends the key that records an index key's deletion.
func TombstoneKey(dst []byte, shard base.ShardID, index base.IndexID, key []byte, at base.Timestamp) []byte {
	return appendSuffix(appendBare(dst, shard, index, key), at, deletedMarker)
}

// AppendKey appends the key under which a version is stored.
func (v *Version) AppendKey(dst []byte, shard base.ShardID, index base.IndexID) []byte {
	if v.Live {
		return VersionKey(dst, shard, index, v.Key, v.Time)
	}
	return TombstoneKey(dst, shard, index, v.Key, v.Time)
}

// appendBare appends a key with no suffix, which sorts before all its versions.
func appendBare(dst []byte, shard base.ShardID, index base.IndexID, key []byte) []byte {
	dst = append(binary.BigEndian.AppendUint32(dst, uint32(shard)), versionKind)
	dst = binary.BigEndian.AppendUint32(dst, uint32(index))
	return append(append(dst, key...), endOfKey)
}

func appendSuffix(bare []byte, at base.Timestamp, marker byte) []byte {
	return append(binary.BigEndian.AppendUint64(bare, ^uint64(at)), marker)
}

// The parts of a stored version's key. For the last two its suffix will do.

func bareOf(stored []byte) []byte { return stored[:len(stored)-suffixLen] }

func keyOf(stored []byte) []byte { return keyOfBare(bareOf(stored)) }

func keyOfBare(bare []byte) []byte { return bare[versionHeaderLen : len(bare)-1] }

func indexOf(stored []byte) base.IndexID {
	return base.IndexID(binary.BigEndian.Uint32(stored[recordHeaderLen:]))
}

func timeOf(stored []byte) base.Timestamp {
	return base.Timestamp(^binary.BigEndian.Uint64(stored[len(stored)-suffixLen:]))
}

func isLive(stored []byte) bool { return stored[len(stored)-1] == liveMarker }

// split returns the length of a key without its suffix.
func split(key []byte) int {
	if len(key) < suffixLen || key[len(key)-1] == endOfKey {
		return len(key)
	}
	return len(key) - suffixLen
}

var comparer = &pebble.Comparer{
	Name:  "ledgerline.v1",
	Split: split,
	Equal: bytes.Equal,
	Compare: func(a, b []byte) int {
		i, j := split(a), split(b)
		if i == j {
			return bytes.Compare(a, b)
		}
		return bytes.Compare(a[:i], b[:j])
	},
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	AbbreviatedKey: func(key []byte) uint64 {
		return pebble.DefaultComparer.AbbreviatedKey(key[:split(key)])
	},
	Separator: func(dst, a, _ []byte) []byte { return append(dst, a...) },
	Successor: func(dst, a []byte) []byte {
		if len(a) == 0 {
			return append(dst, endOfKey)
		}
		return append(dst, a...)
	},
	ImmediateSuccessor: func(dst, a []byte) []byte { return append(append(dst, a...), endOfKey) },
}
