package gate

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
)

// In the last round, a write that meets an undecided write of its value does not wait for it. It commits with
// doubts: records of its values, which are then unchecked. Whoever is to close the gate first seals it, and then
// looks for duplicates of those values (change/doubts.go). No doubt commits once the gate is sealed or closed.

// A doubt's key ends in a digest of its value. Its record is the hash that picks the value's shard, and then the value.
const hashBytes = 8

// doubtsPerPage bounds what is read, and removed, at once.
const doubtsPerPage = 256

// Doubt returns what a commit adds to its writes if nobody checks some of its unique values, each given as
// a prefix in the index. Beside the refusals of RequestRescan, it may get one for which IsSeal holds. It needs wire.V6.
func (g Gate) Doubt(values []txn.Key) []txn.Write {
	writes, seen := []txn.Write{g.requireAbsent(closedKey), {Key: g.anyKey(sealedKey), Op: txn.Check, Expect: txn.Absent}}, map[[sha256.Size]byte]bool{}
	for _, value := range values {
		key, digest := g.anyKey(doubtKey), sha256.Sum256(value.Bytes)
		if !seen[digest] {
			key.Bytes, seen[digest] = append(key.Bytes, digest[:]...), true
			record := append(binary.BigEndian.AppendUint64(nil, value.Hash), value.Bytes...)
			writes = append(writes, txn.Write{Key: key, Op: txn.Put, Value: record, Replaces: true})
		}
	}
	return writes
}

// IsSeal reports whether a refusal at a key of store.GateIndex means that the gate takes no more doubts.
func IsSeal(key txn.Key) bool { return key.Bytes[idBytes] == sealedKey }

// Seal makes the gate's doubts final. It waits for those that are prepared, and its lock turns later ones away.
// It returns a time that is above them all.
func (g Gate) Seal(ctx context.Context) (base.Timestamp, error) {
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	key := g.anyKey(sealedKey)
	found, err := t.Lock(ctx, []txn.Lock{{Key: key}}, txn.Block)
	if err != nil {
		return 0, err
	} else if found[0].Time != 0 {
		return found[0].Time, nil
	}
	return g.timedCommit(ctx, t, txn.Write{Key: key, Op: txn.Put, Expect: txn.Absent})
}

// EachDoubted visits the values of the doubts that have committed, a page at a time, until visit fails. sealed is what Seal has returned, or 0.
func (g Gate) EachDoubted(ctx context.Context, sealed base.Timestamp, visit func(values []txn.Key) error) error {
	return g.eachDoubt(ctx, sealed, func(doubts []txn.Entry) error {
		values := make([]txn.Key, len(doubts))
		for i, doubt := range doubts {
			values[i] = g.Txns.KeyAt(binary.BigEndian.Uint64(doubt.Value), g.Index, doubt.Value[hashBytes:])
		}
		return visit(values)
	})
}

// Fail commits a failure at a gate in its last round, unless that has one already.
func (g Gate) Fail(ctx context.Context, failure Failure) error {
	if state, err := g.Read(ctx, LastRound); err != nil || state.Failure != nil {
		return err
	}
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	return g.commit(ctx, t, g.FailBuild(failure)...)
}

func (g Gate) removeDoubts(ctx context.Context) error {
	return g.eachDoubt(ctx, 0, func(doubts []txn.Entry) error {
		writes := make([]txn.Write, len(doubts))
		for i, doubt := range doubts {
			writes[i] = txn.Write{Key: g.anyKey(doubtKey), Op: txn.Delete}
			writes[i].Bytes = doubt.Key
		}
		t := g.Txns.Begin(txn.ReadCommitted)
		defer t.Rollback()
		return g.commit(ctx, t, writes...)
	})
}

// eachDoubt reads each page at a snapshot of its own, since visit may take long.
func (g Gate) eachDoubt(ctx context.Context, earliest base.Timestamp, visit func([]txn.Entry) error) error {
	for start := g.anyKey(doubtKey).Bytes; start != nil; {
		now, err := g.now(ctx)
		if err != nil {
			return err
		}
		t, end := g.Txns.Begin(txn.ReadCommitted), g.anyKey(doubtKey+1)
		t.SetSnapshot(max(now, earliest))
		pages, err := t.Scan(ctx, []txn.Scan{{Shard: end.Shard, Index: end.Index, Start: start, End: end.Bytes, MaxEntries: doubtsPerPage}})
		t.Rollback()
		if err == nil && len(pages[0].Entries) > 0 {
			err = visit(pages[0].Entries)
		}
		if err != nil {
			return err
		}
		start = pages[0].Resume
	}
	return nil
}
