// Package txn is the gateway's side of transactions: it finds each shard's
// leader, reads at a snapshot, takes locks, commits across shards, and finishes
// commits that other gateways abandoned.
//
// It is all that the SQL layer knows of storage: get, scan, lock and commit,
// over bytes. No call goes to any central place.
//
// Invariants:
//
//  1. Nothing is shown to a client, be it a row, a refusal or the news of its
//     own commit, until the time of the version behind it has passed on every
//     clock. So whatever the client does next, anywhere, happens later.
//  2. An attempt reaches each shard's log at most once. When an answer is
//     lost the gateway asks what became of it, and never sends it again.
//  3. A transaction is attempted again only once the last attempt is sure to
//     abort, and then under a new ID.
//  4. A casting vote is asked for only when every other shard has prepared, and
//     none of their votes is withdrawn after that.
package txn

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// The terms that transactions share with shards.
type (
	Key     = shard.Key
	Entry   = shard.Entry
	Scan    = shard.Scan
	Page    = shard.Page
	Lock    = shard.Lock
	Locked  = shard.LockedEntry
	Wait    = shard.Wait
	Write   = shard.Write
	Lease   = shard.Lease
	Refusal = shard.Refusal
)

// See package shard.
const (
	Put, Delete, Check        = shard.Put, shard.Delete, shard.Check
	Absent                    = shard.Absent
	Block, NoWait, SkipLocked = shard.Block, shard.NoWait, shard.SkipLocked
)

// A ShardMap says where shards live. *placement.Map is one.
type ShardMap interface {
	Shards() int
	ShardOf(hash uint64) store.ShardID
	Replicas(store.ShardID) []transport.NodeID
}

// Config is what a DB needs.
type Config struct {
	Transport *transport.Transport
	Clock     *clock.Clock
	Shards    ShardMap
	Host      *shard.Host // this node's replicas

	WindowBytes int64 // of one commit's prepares on their way; 0 for the most
}

// A DB is one node's way in to all the shards.
type DB struct {
	ShardMap
	transport *transport.Transport
	clock     *clock.Clock
	host      *shard.Host

	windowBytes int

	leaders  []lead // by shard
	sequence atomic.Uint64
	horizon  atomic.Int64

	snapshots openSnapshots

	docket         docket
	widePolls      *semaphore.Weighted
	refereeing     context.Context // ends with Recover
	stopRefereeing context.CancelFunc

	mu   sync.Mutex
	live map[shard.ID]shard.ID // this node's lock holders and attempts, each with the transaction that it waits for
}

// New returns a DB. See also Recover and Steward, which a node must run.
func New(cfg Config) *DB {
	db := &DB{
		ShardMap: cfg.Shards, transport: cfg.Transport, clock: cfg.Clock, host: cfg.Host,
		windowBytes: int(min(cmp.Or(cfg.WindowBytes, maxWindowBytes), maxWindowBytes)),
		leaders:     newLeads(cfg.Shards.Shards()),
		live:        map[shard.ID]shard.ID{},

		docket:    docket{verdicts: map[shard.ID]*verdict{}},
		widePolls: semaphore.NewWeighted(maxWidePolls),
	}
	db.refereeing, db.stopRefereeing = context.WithCancel(context.Background())
	db.sequence.Store(uint64(rand.Uint32())) // apart from the IDs of this node's last life
	probeMethod.Handle(db.transport, db.serveProbe)
	referMethod.Handle(db.transport, db.serveRefer)
	return db
}

// newID returns an ID that has never been used. It counts as live, to those
// who ask, until it is retired.
func (db *DB) newID() (shard.ID, error) {
	now, err := db.clock.Now()
	if err != nil {
		return shard.ID{}, err
	}
	id := shard.ID{Time: now.Latest, Gateway: db.transport.Self(), Sequence: db.sequence.Add(1)}
	db.setWaiting(id, shard.ID{})
	return id, nil
}

func (db *DB) retire(id shard.ID) {
	db.mu.Lock()
	defer db.mu.Unlock()
	delete(db.live, id)
}

// Isolation is one of SQL's levels. Only Serializable changes what this
// package does; the other two differ in how the caller moves the snapshot.
type Isolation uint8

const (
	ReadCommitted Isolation = iota
	RepeatableRead
	Serializable
)

// A Txn is one transaction. It is used by one goroutine at a time, and must be
// ended by Commit or Rollback.
type Txn struct {
	db        *DB
	isolation Isolation
	snapshot  clock.Timestamp
	slot      int                    // among the open snapshots, while it has one
	id        shard.ID               // made when first needed
	locksOn   map[store.ShardID]bool // the shards that may hold its locks
	reads     readSet
	forecast  *forecast // that its writes rest on, if any
}

// Begin starts a transaction, which costs nothing until it is used.
func (db *DB) Begin(isolation Isolation) *Txn { return &Txn{db: db, isolation: isolation} }

// identify gives the transaction its ID, if it has none.
func (t *Txn) identify() (err error) {
	if t.id == (shard.ID{}) {
		t.id, err = t.db.newID()
	}
	return err
}

// Rollback ends the transaction, if it has not ended.
func (t *Txn) Rollback() {
	t.SetSnapshot(0)
	if t.id == (shard.ID{}) {
		return
	}
	// If a message is lost, whoever next wants the lock finds its holder gone.
	t.db.retire(t.id)
	for id := range t.locksOn {
		t.db.host.Release(t.db.leaderOf(id), id, t.id)
	}
	t.id, t.locksOn, t.reads, t.forecast = shard.ID{}, nil, nil, nil
}

// reveal waits until a version of the given time may be shown to a client.
func (db *DB) reveal(ctx context.Context, at clock.Timestamp) error {
	if at == 0 || fault.On("txn.no-commit-wait") {
		return nil
	}
	return db.clock.WaitPast(ctx, at)
}
