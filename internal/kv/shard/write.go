package shard

import (
	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// latchSpan returns the keys that w latches, if any: nobody else may change them while w is in
// flight. For a unique entry that is every key with its value. If it latched only its own key,
// which ends in the primary key, two rows could take one value at the same time.
func latchSpan(w *shardapi.Write) (shardapi.Span, bool) {
	if w.IsUniquePut() {
		return shardapi.PrefixSpan(w.Index, w.Bytes[:w.UniqueLen]), true
	}
	return shardapi.PrefixSpan(w.Index, w.Bytes), w.Expect != 0 && w.Expect != shardapi.Present
}

// appendStoredKey appends the key of the version that a Put or a Delete makes.
func appendStoredKey(dst []byte, w *shardapi.Write, shard base.ShardID, at base.Timestamp) []byte {
	if w.Op == shardapi.Delete {
		return store.TombstoneKey(dst, shard, w.Index, w.Bytes, at)
	}
	return store.VersionKey(dst, shard, w.Index, w.Bytes, at)
}

// leavesGarbage reports whether w makes a stored version collectable.
func leavesGarbage(w *shardapi.Write) bool {
	return w.Op == shardapi.Delete || w.Op == shardapi.Put && (w.Expect > 0 || w.Replaces)
}
