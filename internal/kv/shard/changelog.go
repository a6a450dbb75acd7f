package shard

import (
	"encoding/binary"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// The change log is an index of a shard's versions by time: a record for each commit, with the keys that it wrote.
// The values are in the versions themselves. The log is written only while it has a holder, who also keeps
// the GC safe point from passing what it has yet to read. Records below the safe point are trimmed (gc.go).
//
// A pinned index holds it for a build, and has it list every change of a row (sidelog.go). A split has it
// list every write, and so does a change feed (feed.go).

// changes lists the keys that one commit wrote.
type changes []change

func (g *changes) Wire(c *wire.Codec) { wire.Messages(c, (*[]change)(g)) }

type change struct {
	Index base.IndexID
	Key   []byte
	// OverwrittenAt is Absent for an inserted key. Any other value says that the write hid a version.
	OverwrittenAt base.Timestamp
}

func (o *change) Wire(c *wire.Codec) {
	wire.Uint(c, &o.Index)
	c.Bytes(&o.Key)
	wire.Int(c, &o.OverwrittenAt)
}

func (o change) isInsert() bool { return o.OverwrittenAt == shardapi.Absent }

func changesKey(shard base.ShardID, at base.Timestamp, attempt shardapi.ID) []byte {
	var name [40]byte
	return store.RecordKey(shard, changesKind, attempt.AppendTo(shardapi.ID{Time: at}.AppendTo(name[:0])[:8]))
}

// changesFrom returns a key above the records of the commits before a time, and below the rest.
func changesFrom(shard base.ShardID, at base.Timestamp) []byte {
	return changesKey(shard, at, shardapi.ID{})
}

func changesTime(key []byte) base.Timestamp {
	return base.Timestamp(binary.BigEndian.Uint64(store.RecordName(key)))
}

// enqueue adds a write to its commit's record in the change log if a holder needs it, and otherwise only counts it for GC.
func (w *writer) enqueue(record *changes, write *shardapi.Write, at base.Timestamp) {
	if steps := len(write.Value) / store.StepBytes; steps > 0 {
		w.wide.add(write.Index, steps)
	}
	w.noteFreed(write)
	s := &w.pinState
	switch hides, listsAll := leavesGarbage(write), s.split.underWay() || at <= s.feed.ListUntil; {
	case hides && (s.pins > 0 || listsAll):
		*record = append(*record, change{Index: write.Index, Key: write.Bytes})
	case hides:
		w.hidden.add(write.Index, 1)
	case s.pins > 0 && write.Op == shardapi.Put && (write.Expect == shardapi.Absent || s.indexes[write.Index].Phase == pinned),
		listsAll && write.Op != shardapi.Check:
		*record = append(*record, change{Index: write.Index, Key: write.Bytes, OverwrittenAt: shardapi.Absent})
	}
}

// logChanges follows the calls of enqueue for a commit.
func (w *writer) logChanges(record changes, at base.Timestamp, attempt shardapi.ID) {
	w.latest = max(w.latest, at)
	if len(record) > 0 {
		w.setRecord(changesKey(w.shard, at, attempt), new(record))
	}
}
