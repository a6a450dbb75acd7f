// Package table maps SQL rows and secondary indexes onto the MVCC key-value
// transactions of package txn. It maintains indexes by the rules of F1's online
// schema change: start with maintain.go. SQL reads and writes data only through it.
//
//	t := db.Begin(txn.ReadCommitted, false)
//	s, _ := t.Statement(ctx)         // a schema and a timestamp
//	rows, _ := s.Scan(&table.Scan{...})
//	s.Insert(orders, values)
//	s.Finish(ctx)
//	t.Commit(ctx)
//
// Invariants:
//
//  1. A statement's timestamp lies inside the schema lease that gave it its schema,
//     so its plan is right however long it runs. It keeps no hold on the lease
//     meanwhile, and stops if the node has no lease.
//  2. Writes are buffered as rows (package writeset). Index entries are derived from them at commit,
//     under the lease held then (derive.go), so an open transaction neither delays
//     an index change nor is aborted by one.
//  3. A buffered write keeps the whole row that it replaces, and commits only if
//     that row is still the newest. That does not depend on row locks, which a change
//     of leader can lose. A client may depend on them, so a transaction fails if another may have had one of its locks.
//  4. Every read, through any index, sees the writes of the transaction's earlier
//     statements, and none of its own statement's.
//  5. An index that is not yet published never refuses a write (objection.go).
//  6. A client learns nothing from a row whose writer may yet abort (dependency.go).
//  7. No commit leaves a row without the parent that a foreign key requires (reference.go).
//
// A read turns ranges (ranges.go) into a pipeline of sources (scan.go): stored
// entries (points.go, merge.go), the transaction's own (overlay.go), their rows
// (lookup.go), a filter, and locks (lock.go). Filters, aggregates and one-row
// updates are pushed down to the shards (pushdown.go, aggregate.go, update.go), where package pushdown
// runs them. An index that is routed by range is read in windows (window.go), which its writers
// make possible (cover.go).
package table

import (
	"context"
	"sync"
	"sync/atomic"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/table/codec"
)

// Config lists what a DB needs.
type Config struct {
	Txns      *txn.DB
	Clock     *clock.Clock
	Leases    *lease.Holder
	Sequences *catalog.Sequences  // for the serial column that an ALTER TABLE adds
	Version   func() wire.Version // of the cluster; nil means the oldest

	Publications Publications

	// These bound the memory of all the node's transactions together.
	BufferBytes int64 // uncommitted writes
	CommitBytes int64 // those of them that are on their way to the shards
	ScanBytes   int64 // pages that scans have fetched

	Work *quota.Quota // for the expressions of indexes, at commit

	// AwaitHeap, if set, waits a while for the store to give back what it has borrowed of the heap.
	AwaitHeap func(context.Context)
}

// A DB is one node's gateway to the cluster's tables.
type DB struct {
	txns      *txn.DB
	clock     *clock.Clock
	leases    *lease.Holder
	work      *quota.Quota
	version   func() wire.Version
	sequences *catalog.Sequences

	publications Publications

	writeMemory, commitMemory, scanMemory *quota.Quota // see Config
	awaitHeap                             func(context.Context)
	wideMemory                            *quota.Quota // see wideRows
	wideParts                             *quota.Quota

	keyWatches keyWatches
	sweepMarks sync.Map // a Sweep to the timestamp of the mark that this node has left for it

	compiled     sync.Map // *catalog.Table to *codec.Table
	compilations atomic.Int64
	lostRounds   sync.Map // the set of rounds to which this node has committed an objection
	records      sync.Map // base.IndexID to *occupancy.Record
}

// New returns a DB. It has no goroutines of its own.
func New(config Config) *DB {
	db := &DB{
		txns: config.Txns, clock: config.Clock, leases: config.Leases, version: config.Version, sequences: config.Sequences,
		writeMemory:  quota.New(config.BufferBytes),
		awaitHeap:    config.AwaitHeap,
		commitMemory: quota.New(config.CommitBytes),
		scanMemory:   quota.New(config.ScanBytes),
		wideMemory:   quota.New(wideRowBytes(config.ScanBytes)),
		work:         config.Work,
		publications: config.Publications,

		wideParts: quota.New(maxWideParts),
	}
	db.keyWatches.open = map[*keyWatch]bool{}
	db.leases.Watch(db.noteSchema)
	return db
}

// Shards returns the number of shards in the cluster.
func (db *DB) Shards() int { return db.txns.Shards() }

// reached reports whether every node understands a format version.
func (db *DB) reached(v wire.Version) bool { return db.version != nil && db.version() >= v }

// maxCompiled bounds the cache of compiled tables. Every change to a table
// leaves a dead entry behind, so the cache is emptied when it is full.
const maxCompiled = 4096

func (db *DB) compile(definition *catalog.Table) *codec.Table {
	if t, ok := db.compiled.Load(definition); ok {
		return t.(*codec.Table)
	}
	if db.compilations.Add(1)%maxCompiled == 0 {
		db.compiled.Clear()
		db.lostRounds.Clear() // each comes with a change to a table, so this bounds them too
		db.records.Clear()
		db.sweepMarks.Clear()
	}
	t := codec.NewTable(definition)
	db.compiled.Store(definition, t)
	return t
}

// locate returns the address of an index's entry, or of a unique value.
func (db *DB) locate(index *codec.Index, key []byte) (txn.Key, error) {
	hash, err := index.Hash(key)
	return db.txns.KeyAt(hash, index.ID, key), err
}

// requireLease fails unless the node has a schema lease, or soon gets one. It follows
// every read, since the node may have been paused at any point before the read returned.
func (db *DB) requireLease(ctx context.Context) error {
	if db.leases.Check() == nil {
		return nil
	}
	hold, err := db.leases.Hold(ctx)
	if err == nil {
		hold.Release()
	}
	return err
}
