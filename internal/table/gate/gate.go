// Package gate decides the race between the job that publishes a new index and the
// writes that the index could not accept, such as a duplicate in a unique index.
//
// An index that is being built may yet be rolled back, so it must not refuse a write.
// Instead the write commits together with an objection: one more key in the same
// transaction, which fails the build or asks for another scan for duplicates. The job
// closes the index's gate, by writing a key too, before it makes the index readable.
// These are ordinary MVCC keys on one shard, so the commit protocol gives the invariants:
//
//  1. An objection exists only if the write that raised it has committed.
//  2. No objection commits once the gate is closed.
//  3. The gate does not close if there is a Failure, or if a rescan has been
//     requested in the job's current round of validation.
//
// A transaction with DDL uses a gate the other way round (change/commit.go): its rows close the gate,
// and the job objects if they do not come.
//
// Objections do not wait for each other: each overwrites its key without reading it.
package gate

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/storage/store"
)

// LastRound is the round of uniqueness validation, counting from 0, in which a
// write may no longer request a rescan. See change/validate.go.
const LastRound = 2

// The keys of a gate are its index's id and one of these bytes.
const (
	closedKey  = iota
	failureKey // holds a Failure
	rescanKey  // plus the round
	// No rescan is requested in the last round, so that round's key is free. It keeps an inconclusive Failure, which another may overwrite.
	inconclusiveKey = rescanKey + LastRound
	// The key after those is no part of the gate, but is kept and removed with it. See package occupancy.
	occupancyKey = rescanKey + LastRound + 1
	// Nor is this one, which only a node of version 5 writes.
	searchedKey = occupancyKey + 1
	// See doubt.go. Each doubt has a key of its own, which begins with the last.
	sealedKey = searchedKey + 1
	doubtKey  = sealedKey + 1
	// This begins the keys that are under a table's id, which no index has. They are written only since wire.V8.
	sweepKey = doubtKey + 1
)

// idBytes is the length of the id with which each key begins.
const idBytes = 4

// maxErrorTextBytes bounds the message and the detail of a stored error, which may quote a value.
const maxErrorTextBytes = 2048

// A Failure is a committed write's proof that the index cannot be published.
type Failure struct {
	Error         *pgerr.Error // why the write has no entry in the index, or else
	First, Second []byte       // the keys of two entries with one unique value
}

// inconclusiveHint is what marks an inconclusive failure. A node that does not know of those passes it on to the client.
const inconclusiveHint = "No row is known to be at fault. Run the statement again."

// Inconclusive returns the failure of a write that has left out its entries, though the index might hold its rows.
// That index cannot be published, but a new build of it may be.
func Inconclusive(cause *pgerr.Error) Failure {
	marked := *cause
	marked.Hint = inconclusiveHint
	return Failure{Error: &marked}
}

// IsInconclusive reports whether a build has failed with the error of an Inconclusive failure.
func IsInconclusive(err error) bool {
	cause, ok := errors.AsType[*pgerr.Error](err)
	return ok && cause != nil && cause.Hint == inconclusiveHint
}

// Wire implements wire.Message.
func (f *Failure) Wire(c *wire.Codec) {
	wire.Optional(c, &f.Error)
	c.Bytes(&f.First)
	c.Bytes(&f.Second)
}

// A State is what has been committed at a gate.
type State struct {
	Closed  bool
	Rescan  bool // was requested in the round that was asked about
	Failure *Failure
	Failed  base.IndexID // whose gate has the Failure
}

// A Gate is one node's access to the gate of one index.
type Gate struct {
	Txns   *txn.DB
	Leases *lease.Holder
	Index  base.IndexID
	// With lists gates that are read and closed together with this one. No rescan may be requested at them.
	With []base.IndexID
}

func (g Gate) at(index base.IndexID) Gate { return Gate{Txns: g.Txns, Leases: g.Leases, Index: index} }

func (g Gate) key(name uint8) txn.Key {
	if name >= occupancyKey {
		invariant.Violated("index %d is in a round of validation after the last", g.Index)
	}
	return g.anyKey(name)
}

// OccupancyKey returns the key of the index's occupancy record.
func (g Gate) OccupancyKey() txn.Key { return g.anyKey(occupancyKey) }

// SweepMark returns the key of one of a table's marks (table/sweep.go). The Gate's Index must be the table's id.
func (g Gate) SweepMark(part uint16) txn.Key {
	key := g.anyKey(sweepKey)
	key.Bytes = binary.BigEndian.AppendUint16(key.Bytes, part)
	return key
}

// IsSweepMark reports whether SweepMark has returned a key.
func IsSweepMark(key txn.Key) bool {
	return key.Index == store.GateIndex && len(key.Bytes) > idBytes && key.Bytes[idBytes] == sweepKey
}

func (g Gate) anyKey(name uint8) txn.Key {
	bytes := append(binary.BigEndian.AppendUint32(nil, uint32(g.Index)), name)
	return g.Txns.KeyAt(Hash(bytes), store.GateIndex, bytes)
}

// Hash returns the hash that picks the shard of a key of store.GateIndex. Every such key begins with an index's id.
func Hash(key []byte) uint64 {
	const spread = 0x9e3779b97f4a7c15 // 2^64 over the golden ratio, which puts consecutive ids far apart
	return uint64(binary.BigEndian.Uint32(key)) * spread
}

// IndexOf returns the index whose gate a key of store.GateIndex belongs to.
func IndexOf(key txn.Key) base.IndexID { return base.IndexID(binary.BigEndian.Uint32(key.Bytes)) }

// RequestRescan returns what a commit adds to its writes if it may leave a
// duplicate. The commit is refused with txn.Exists if the gate is closed, and
// with txn.LockHeld if the job is about to close it.
func (g Gate) RequestRescan(round uint8) []txn.Write { return g.object(rescanKey+round, nil) }

// FailBuild is like RequestRescan, for a commit that is certain to make the index wrong.
func (g Gate) FailBuild(failure Failure) []txn.Write {
	if failure.Error != nil {
		short := *failure.Error
		short.Message, short.Detail = clip(short.Message), clip(short.Detail)
		failure.Error = &short
	}
	value := wire.Marshal(&failure)
	writes := g.object(failureKey, value)
	if IsInconclusive(failure.Error) {
		writes = append(writes, txn.Write{Key: g.key(inconclusiveKey), Op: txn.Put, Value: value, Replaces: true})
	}
	return writes
}

func (g Gate) object(name uint8, value []byte) []txn.Write {
	return []txn.Write{g.requireAbsent(closedKey), {Key: g.key(name), Op: txn.Put, Value: value, Replaces: true}}
}

func (g Gate) requireAbsent(name uint8) txn.Write {
	return txn.Write{Key: g.key(name), Op: txn.Check, Expect: txn.Absent}
}

func clip(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), maxErrorTextBytes)], "")
}

// Close closes the gate, unless it is closed already or an objection stands in
// the way, and returns the state that results. The caller must have settled its doubts.
//
// It has to wait for objections that are prepared. Reading the gate waits for the present
// ones without blocking any writer. Only then does it lock the gate, so that a stream of
// objections which all abort cannot keep it open for ever.
func (g Gate) Close(ctx context.Context, round uint8) (State, error) {
	if state, err := g.Read(ctx, round); err != nil || state != (State{}) {
		return state, err
	}
	fault.Reach("change.locking-gate")
	err := g.lockAndClose(ctx, round)
	if refusal, ok := errors.AsType[*txn.Refusal](err); ok && refusal.Reason == txn.Exists {
		return g.Read(ctx, round)
	}
	return State{Closed: err == nil}, err
}

func (g Gate) lockAndClose(ctx context.Context, round uint8) error {
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	var writes []txn.Write
	for _, index := range append([]base.IndexID{g.Index}, g.With...) {
		if err := g.at(index).lock(ctx, t); err != nil {
			return err
		}
		writes = append(writes, g.at(index).Closing(round)...)
	}
	return g.commit(ctx, t, writes...)
}

// Closing returns the writes that close the gate. Their commit is refused with txn.Exists if there is an objection.
func (g Gate) Closing(round uint8) []txn.Write {
	return []txn.Write{{Key: g.key(closedKey), Op: txn.Put, Expect: txn.Absent}, g.requireAbsent(failureKey), g.requireAbsent(rescanKey + round)}
}

// Bar commits a failure, unless the gate is closed. It returns whether the gate is closed, which is final either way.
func (g Gate) Bar(ctx context.Context, cause *pgerr.Error) (closed bool, err error) {
	state, err := g.Read(ctx, 0)
	if err != nil || state != (State{}) {
		return state.Closed, err
	}
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	return false, g.commit(ctx, t, g.FailBuild(Failure{Error: cause})...)
}

// AwaitClose waits for a call of Close that is under way to end.
func (g Gate) AwaitClose(ctx context.Context) error {
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	return g.lock(ctx, t)
}

func (g Gate) lock(ctx context.Context, t *txn.Txn) error {
	_, err := t.Lock(ctx, []txn.Lock{{Key: g.key(closedKey)}}, txn.Block)
	return err
}

// Read returns the gate's present state.
func (g Gate) Read(ctx context.Context, round uint8) (State, error) {
	indexes, keys := append([]base.IndexID{g.Index}, g.With...), []txn.Key{g.key(closedKey), g.key(rescanKey + round)}
	for _, index := range indexes {
		keys = append(keys, g.at(index).key(failureKey))
	}
	entries, err := g.get(ctx, keys...)
	if err != nil {
		return State{}, err
	}
	state := State{Closed: entries[0].Time != 0, Rescan: entries[1].Time != 0}
	for i, failure := range entries[2:] {
		if failure.Time != 0 {
			state.Failure, state.Failed = new(Failure), indexes[i]
			return state, wire.Unmarshal(failure.Value, state.Failure)
		}
	}
	return state, nil
}

// ReadInconclusive returns the error of an Inconclusive failure that has been committed at any of the gates, or nil.
func (g Gate) ReadInconclusive(ctx context.Context) (*pgerr.Error, error) {
	keys := []txn.Key{g.key(inconclusiveKey)}
	for _, index := range g.With {
		keys = append(keys, g.at(index).key(inconclusiveKey))
	}
	entries, err := g.get(ctx, keys...)
	var failure Failure
	for i := 0; err == nil && failure.Error == nil && i < len(entries); i++ {
		if entries[i].Time != 0 {
			err = wire.Unmarshal(entries[i].Value, &failure)
		}
	}
	return failure.Error, err
}

// Remove deletes the gate's keys. The shards must already refuse writes of every
// schema version that has the index, since the gate looks open afterwards.
func (g Gate) Remove(ctx context.Context) error {
	if err := g.removeDoubts(ctx); err != nil {
		return err
	}
	var writes []txn.Write
	for name := range uint8(doubtKey) {
		writes = append(writes, txn.Write{Key: g.anyKey(name), Op: txn.Delete})
	}
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	return g.commit(ctx, t, writes...)
}

// now returns a snapshot that has every acknowledged commit.
func (g Gate) now(ctx context.Context) (base.Timestamp, error) {
	hold, err := g.Leases.Hold(ctx)
	if err != nil {
		return 0, err
	}
	hold.Release()
	return hold.Now, nil
}

func (g Gate) get(ctx context.Context, keys ...txn.Key) ([]txn.Entry, error) {
	now, err := g.now(ctx)
	if err != nil {
		return nil, err
	}
	t := g.Txns.Begin(txn.ReadCommitted)
	defer t.Rollback()
	t.SetSnapshot(now)
	return t.Get(ctx, nil, keys)
}

func (g Gate) commit(ctx context.Context, t *txn.Txn, writes ...txn.Write) error {
	_, err := g.timedCommit(ctx, t, writes...)
	return err
}

func (g Gate) timedCommit(ctx context.Context, t *txn.Txn, writes ...txn.Write) (base.Timestamp, error) {
	hold, err := g.Leases.Hold(ctx)
	if err != nil {
		return 0, err
	}
	defer hold.Release()
	return t.Commit(ctx, txn.Batch{Lease: txn.SchemaLease{Version: hold.Schema.Version, End: hold.End}, Writes: writes})
}
