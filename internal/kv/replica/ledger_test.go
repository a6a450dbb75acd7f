package replica_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/storage/store"
)

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	// These tests mostly wait for timeouts, so many can share a core.
	if err := flag.Set("test.parallel", "12"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// A harness is a cluster whose machines are ledgers. It fails the test as soon
// as two replicas, across all restarts, apply different commands at one position.
type harness struct {
	*replicatest.Cluster
	t       testing.TB
	nextID  atomic.Uint64
	ledgers sync.Map               // place to the open *ledger
	opened  atomic.Pointer[func()] // is called when a ledger opens

	damaged atomic.Uint32 // a node whose ledgers can neither open nor apply

	mu      sync.Mutex
	history map[base.ShardID][]uint64 // the id of each command ever applied
}

var errDamaged = errors.New("the store is damaged")

type place struct {
	node  base.NodeID
	shard base.ShardID
}

// newHarness starts a cluster on disks that can lose power.
func newHarness(t *testing.T, options replicatest.Options) *harness {
	t.Parallel()
	options.PowerLoss = true
	return startHarness(t, options)
}

func startHarness(t testing.TB, options replicatest.Options) *harness {
	h := &harness{t: t, history: map[base.ShardID][]uint64{}}
	options.Boot = func(n *replicatest.Node) (func(*replica.Group) (replica.Machine, error), func()) {
		return func(g *replica.Group) (replica.Machine, error) { return h.openLedger(n, g) }, nil
	}
	h.Cluster = replicatest.New(t, options)
	return h
}

// A ledger is a Machine that stores each command under its number. A command
// begins with an id.
type ledger struct {
	h     *harness
	at    place
	group *replica.Group
	count atomic.Int64
	stall sync.RWMutex // while a test holds it, Apply waits

	unstored [][]byte // the commands since the last checkpoint

	closing atomic.Pointer[func()] // is called when it closes

	mu      sync.Mutex
	term    uint64
	waiting map[uint64]chan bool
}

func (h *harness) openLedger(n *replicatest.Node, g *replica.Group) (*ledger, error) {
	l := &ledger{h: h, at: place{n.ID, g.ID()}, group: g, waiting: map[uint64]chan bool{}}
	if opened := h.opened.Load(); opened != nil {
		(*opened)()
	}
	if h.damaged.Load() == uint32(n.ID) {
		return nil, errDamaged
	}
	lo, hi := store.RecordSpan(g.ID(), 'c')
	iter, err := n.Store.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return nil, err
	}
	for iter.First(); iter.Valid(); iter.Next() {
		l.record(iter.Value())
	}
	h.ledgers.Store(l.at, l)
	return l, iter.Close()
}

// record checks the next command against the shard's history.
func (l *ledger) record(command []byte) {
	h, shard, id := l.h, l.at.shard, binary.BigEndian.Uint64(command)
	h.mu.Lock()
	defer h.mu.Unlock()
	if n := int(l.count.Add(1) - 1); n == len(h.history[shard]) {
		h.history[shard] = append(h.history[shard], id)
	} else if h.history[shard][n] != id {
		h.t.Errorf("%+v has command %d in place %d, where command %d was applied", l.at, id, n, h.history[shard][n])
	}
}

func (l *ledger) Apply(_ context.Context, commands [][]byte, checkpoint *pebble.Batch) error {
	l.stall.RLock()
	defer l.stall.RUnlock()
	if l.h.damaged.Load() == uint32(l.at.node) {
		return errDamaged
	}
	for _, command := range commands {
		l.record(command)
	}
	l.unstored = append(l.unstored, commands...)
	if checkpoint != nil {
		if err := l.store(checkpoint); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, command := range commands {
		id := binary.BigEndian.Uint64(command)
		if done, ok := l.waiting[id]; ok {
			done <- true
			delete(l.waiting, id)
		}
	}
	return nil
}

func (l *ledger) store(checkpoint *pebble.Batch) error {
	first := int(l.count.Load()) - len(l.unstored)
	for i, command := range l.unstored {
		key := store.RecordKey(l.at.shard, 'c', binary.BigEndian.AppendUint64(nil, uint64(first+i)))
		if err := checkpoint.Set(key, command, nil); err != nil {
			return err
		}
	}
	l.unstored = nil
	return checkpoint.Commit(pebble.NoSync)
}

func (l *ledger) Lead(term uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.term = term
}

func (l *ledger) Follow() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, done := range l.waiting {
		done <- false
	}
	clear(l.waiting)
	l.term = 0
}

// leads reports whether the machine has been told so, which is later than Raft knows.
func (l *ledger) leads() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.term != 0
}

func (l *ledger) BeforeTransfer() {}

// A ledger has no sideloaded commands. Package txn tests those.
func (l *ledger) Holds([]byte) bool { return true }

func (l *ledger) Fetch(context.Context, []byte) error { return nil }

func (l *ledger) Close() {
	l.h.ledgers.Delete(l.at)
	if closing := l.closing.Load(); closing != nil {
		(*closing)()
	}
}

// propose returns a channel that says whether the command was applied under
// this leader.
func (l *ledger) propose(size int) (<-chan bool, error) {
	id, command := l.h.nextID.Add(1), make([]byte, max(size, 8))
	binary.BigEndian.PutUint64(command, id)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.group.Propose(l.term, command); err != nil {
		return nil, err
	}
	l.waiting[id] = make(chan bool, 1)
	return l.waiting[id], nil
}

// ledger returns a replica's open machine, or nil.
func (h *harness) ledger(node base.NodeID, shard base.ShardID) *ledger {
	l, _ := h.ledgers.Load(place{node, shard})
	ledger, _ := l.(*ledger)
	return ledger
}

// propose offers a command to each node in turn.
func (h *harness) propose(shard base.ShardID, size int) (<-chan bool, error) {
	for node := base.NodeID(1); node <= 5; node++ {
		if l := h.ledger(node, shard); l != nil {
			if done, err := l.propose(size); !errors.Is(err, replica.ErrNotLeader) {
				return done, err
			}
		}
	}
	return nil, replica.ErrNotLeader
}

// write has n commands of a given size acknowledged, one after the other.
func (h *harness) write(shard base.ShardID, n, size int) {
	h.t.Helper()
	for range n {
		h.Await("a write", func() bool {
			done, err := h.propose(shard, size)
			return err == nil && <-done
		})
	}
}

// writeMeanwhile writes to every shard until the returned function is called.
func (h *harness) writeMeanwhile(size int, gap time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(h.t.Context())
	var writers sync.WaitGroup
	for shard := range base.ShardID(h.ShardIDs()) {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(gap) {
				_, _ = h.propose(shard, size) // the ledgers check whatever comes of it
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// converge waits until each replica that a shard should have holds all that was
// ever applied, and one command more.
func (h *harness) converge(shard base.ShardID) {
	h.t.Helper()
	h.write(shard, 1, 8)
	h.mu.Lock()
	want := int64(len(h.history[shard]))
	h.mu.Unlock()
	for _, node := range h.Replicas(shard) {
		h.Await(fmt.Sprintf("node %d to catch up on shard %d", node, shard), func() bool {
			l := h.ledger(node, shard)
			return l != nil && l.count.Load() >= want
		})
	}
}

// settle waits until every shard has recovered and is led by its preferred leader.
func (h *harness) settle() {
	h.t.Helper()
	for shard := range base.ShardID(h.ShardIDs()) {
		h.converge(shard)
		h.awaitLeader(shard, h.Replicas(shard)[0])
		for _, node := range h.Replicas(shard) {
			h.Await("recovery", h.Node(node).Host.Recovered)
		}
	}
}

// healthy reports whether a node has a working, recovered replica of each of its shards.
func (h *harness) healthy(node base.NodeID) bool {
	voting, broken := h.Node(node).Host.Condition()
	return voting && len(broken) == 0
}

func (h *harness) awaitLeader(shard base.ShardID, node base.NodeID) {
	h.t.Helper()
	h.Await(fmt.Sprintf("node %d to lead shard %d", node, shard), func() bool {
		l := h.ledger(node, shard)
		return h.Leader(shard) == node && l != nil && l.leads()
	})
}

// neverWritable tries to write for longer than any election takes.
func (h *harness) neverWritable(shard base.ShardID) {
	h.t.Helper()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if done, err := h.propose(shard, 8); err == nil && <-done {
			h.t.Fatal("a write was acknowledged")
		}
	}
}
