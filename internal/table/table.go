// Package table is everything between rows and the bytes that package txn
// stores. It is all that SQL uses to read and write data.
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
//  1. A statement's timestamp lies inside the lease that gave it its schema,
//     so its plan is right however long it runs. It holds no lease meanwhile,
//     and stops if the node has none.
//  2. Writes are buffered as rows. Index entries are derived from them at
//     commit, under the lease held then (maintain.go), so an open transaction
//     neither delays an index change nor is aborted by one.
//  3. A buffered write keeps the whole row that it replaces, and commits only
//     if that row is still the newest. Locks buy fairness, never safety.
//  4. Every read, through any index, sees the writes of the transaction's
//     earlier statements, and none of its own statement's.
//  5. An index that is not yet published never refuses a write (Referee).
//
// Reading goes from ranges (ranges.go) to a pipeline of sources (scan.go):
// stored entries (points.go, merge.go), the transaction's own (overlay.go),
// their rows (lookup.go), a filter, and locks (lock.go). Work is sent to the
// shards as programs (program.go, aggregate.go, rewrite.go).
package table

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ledgerline/internal/catalog"
	"ledgerline/internal/clock"
	"ledgerline/internal/lease"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// Config lists what a DB stands on.
type Config struct {
	Txns    *txn.DB
	Clock   *clock.Clock
	Leases  *lease.Holder
	Referee Referee

	// These bound the memory of all the node's transactions together.
	BufferBytes int64 // uncommitted writes
	CommitBytes int64 // those of them that are on their way to the shards
	ScanBytes   int64 // pages that scans have fetched
}

// A DB is one node's gateway to the cluster's tables.
type DB struct {
	txns    *txn.DB
	clock   *clock.Clock
	leases  *lease.Holder
	referee Referee
	budget  budget
	commits commitRoom
	scans   scanRoom

	wideParts *semaphore.Weighted

	compiled     sync.Map // *catalog.Table to *codec.Table
	compilations atomic.Int64
}

// New returns a DB. It has no goroutines of its own.
func New(config Config) *DB {
	return &DB{
		txns: config.Txns, clock: config.Clock, leases: config.Leases, referee: config.Referee,
		budget:  budget{limit: config.BufferBytes},
		commits: commitRoom{config.CommitBytes, semaphore.NewWeighted(config.CommitBytes)},
		scans:   scanRoom{bytes: config.ScanBytes},

		wideParts: semaphore.NewWeighted(maxWideParts),
	}
}

// Shards returns the number of shards in the cluster.
func (db *DB) Shards() int { return db.txns.Shards() }

// maxCompiled bounds the cache of compiled tables. Every change to a table
// leaves a dead entry behind, so the cache is emptied when it is full.
const maxCompiled = 4096

func (db *DB) compile(definition *catalog.Table) *codec.Table {
	if t, ok := db.compiled.Load(definition); ok {
		return t.(*codec.Table)
	}
	if db.compilations.Add(1)%maxCompiled == 0 {
		db.compiled.Clear()
	}
	t := codec.NewTable(definition)
	db.compiled.Store(definition, t)
	return t
}

// locate returns the address of an index's entry, or of a unique value.
func (db *DB) locate(index *codec.Index, key []byte) (txn.Key, error) {
	hash, err := index.Hash(key)
	return txn.Key{Shard: db.txns.ShardOf(hash), Index: index.ID, Bytes: key}, err
}

// requireLease fails unless the node has a lease, or gets one in a moment. It
// follows every read, since a pause can come at any point before that.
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
