package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
)

// These tests run packages txn and shard together, on three nodes with real
// sockets, logs and stores. Shard s prefers node s+1 as its leader.

const (
	nodes, shards = 3, 3

	rows    base.IndexID = 1
	entries base.IndexID = 2

	timeout = time.Minute
)

var forever = SchemaLease{Version: 1, End: math.MaxInt64}

type cluster struct {
	*replicatest.Cluster
	t        *testing.T
	ctx      context.Context
	clock    *clock.Clock
	shardMap staticMap

	dependencyTimeout time.Duration // 0 for the default
	falseSuspicions   bool          // a node that only stalls may be suspected, as in production

	mu  sync.Mutex
	dbs map[base.NodeID]*DB

	interceptor atomic.Pointer[interceptor]
	keepsBuilt  atomic.Bool // shards store their receipts with the voter record
}

// staticMap places shard s on node s+1 and the next two.
type staticMap struct {
	nodes  base.NodeID
	shards int
}

func (m staticMap) Layout() *hashspace.Layout        { return hashspace.Even(m.shards) }
func (m staticMap) ShardOf(hash uint64) base.ShardID { return base.ShardID(hash % uint64(m.shards)) }
func (m staticMap) Replicas(id base.ShardID) []base.NodeID {
	first := base.NodeID(id)
	return []base.NodeID{first%m.nodes + 1, (first+1)%m.nodes + 1, (first+2)%m.nodes + 1}
}

// adder is a pushdown that adds its number to a row's, and returns the sum.
type adder struct{ shard.Pushdowns }

func (adder) Update(pushdown, _, old []byte, written base.Timestamp) (shard.UpdateResult, error) {
	if written == 0 {
		return shard.UpdateResult{Op: Check}, nil
	}
	sum := number(toInt(old) + toInt(pushdown))
	return shard.UpdateResult{Op: Put, Value: sum, Result: sum}, nil
}

func start(t *testing.T) *cluster { return startWith(t, replicatest.Options{}) }

func startWith(t *testing.T, options replicatest.Options) *cluster {
	t.Parallel()
	return startAlone(t, options)
}

// startPatient starts a cluster in which a dependent attempt waits until the test has decided those before it.
func startPatient(t *testing.T) *cluster {
	t.Parallel()
	return (&cluster{dependencyTimeout: time.Hour}).start(t, replicatest.Options{})
}

func startAlone(t *testing.T, options replicatest.Options) *cluster {
	return new(cluster).start(t, options)
}

func (c *cluster) start(t *testing.T, options replicatest.Options) *cluster {
	c.t, c.ctx, c.clock, c.dbs = t, t.Context(), clock.Local(), map[base.NodeID]*DB{}
	// A suspected gateway loses its locks and attempts, and these tests say which gateways are gone.
	options.NoFalseSuspicion = !c.falseSuspicions
	options.Nodes, options.Shards, options.Boot = cmp.Or(options.Nodes, nodes), cmp.Or(options.Shards, shards), c.boot
	c.shardMap = staticMap{base.NodeID(options.Nodes), options.Shards}
	c.Cluster = replicatest.New(t, options)
	c.settle()
	return c
}

// settle waits until the founding is over. Two nodes are enough to commit, but
// until the third has heard from both, it has no replicas to ingest into and
// could not stand in for either.
func (c *cluster) settle() {
	for id := range base.ShardID(c.shardMap.shards) {
		replicas := c.shardMap.Replicas(id)
		for _, node := range replicas {
			c.eventually("every replica is open", func() bool {
				_, err := c.db(node).host.HasSSTSet(id, entries, 0)
				return err == nil && c.Node(node).Host.Recovered()
			})
		}
		c.eventually("the preferred node leads", func() bool { return c.Leader(id) == replicas[0] })
	}
}

func (c *cluster) boot(n *replicatest.Node) (func(*replica.Group) (replica.Machine, error), func()) {
	host := must(shard.NewHost(shard.Config{
		Store: n.Store, Transport: n.Transport, Clock: c.clock, Pushdowns: adder{},
		CacheBytes: 1 << 20, ScratchDir: c.t.TempDir(),
		KeepBuilt: func(_ context.Context, id base.ShardID, receipt replica.Receipt) error {
			if c.keepsBuilt.Load() {
				c.Voters.KeepBuilt(id, receipt)
			}
			return nil
		},
	}))
	host.SetDependencyTimeout(c.dependencyTimeout)
	db := New(Config{Transport: n.Transport, Clock: c.clock, Shards: c.shardMap, Host: host, Witness: n.Witness})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dbs[n.ID] = db
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { host.Run(ctx) })
	running.Go(func() { db.Recover(ctx) })
	newMachine := func(g *replica.Group) (replica.Machine, error) {
		machine, err := host.NewMachine(g)
		if g.ID() != 0 {
			return machine, err
		}
		return intercepted{machine, c, g, n.ID}, err
	}
	return newMachine, func() { cancel(); running.Wait() }
}

func (c *cluster) db(id base.NodeID) *DB {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.dbs[id]
}

// other returns a node that is not the given one.
func other(id base.NodeID) base.NodeID { return id%nodes + 1 }

func (c *cluster) now() base.Timestamp { return must(c.clock.Now()).Latest }

// begin starts a transaction with a fresh snapshot.
func (c *cluster) begin(node base.NodeID, isolation Isolation) *Txn {
	t := c.db(node).Begin(isolation)
	t.SetSnapshot(c.now())
	return t
}

func (c *cluster) commit(node base.NodeID, writes ...Write) (base.Timestamp, error) {
	t := c.db(node).Begin(ReadCommitted)
	defer t.Rollback()
	return t.Commit(c.ctx, Batch{Lease: forever, Writes: writes})
}

func (c *cluster) readAt(node base.NodeID, at base.Timestamp, k Key) (string, error) {
	t := c.db(node).Begin(RepeatableRead)
	defer t.Rollback()
	t.SetSnapshot(at)
	found, err := t.Get(c.ctx, nil, []Key{k})
	if err != nil {
		return "", err
	}
	return string(found[0].Value), nil
}

func (c *cluster) wantValue(node base.NodeID, k Key, want string) {
	c.t.Helper()
	if got := must(c.readAt(node, c.now(), k)); got != want {
		c.t.Fatalf("%q is %q, want %q", k.Bytes, got, want)
	}
}

// handMade is an attempt whose messages a test sends one by one, as a gateway that is
// slow or about to die would. Until it is abandoned, its gateway reports it as live, and
// recovery leaves it alone.
type handMade struct {
	*cluster
	gateway *DB
	shardapi.Attempt
}

func (c *cluster) attempt(node base.NodeID, participants ...base.ShardID) *handMade {
	id := must(c.db(node).newID(0))
	return &handMade{c, c.db(node), shardapi.Attempt{ID: id, Txn: id, SchemaLease: forever, Participants: participants}}
}

func (h *handMade) prepare(id base.ShardID, writes ...Write) *shardapi.PrepareReply {
	req := &shardapi.PrepareRequest{Shard: id, Attempt: h.Attempt}
	req.Writes = shardapi.Pack(writes...)
	return &(*must(route(h.ctx, h.gateway, id, shardapi.PrepareMethod, &shardapi.PrepareRequests{*req}, routeOptions{})))[0]
}

// mustPrepare returns once the prepare is in the shard's log, exactly once. A leader that is deposed meanwhile, or
// whose log is very slow, rightly answers that it does not know.
func (h *handMade) mustPrepare(id base.ShardID, writes ...Write) {
	h.t.Helper()
	h.eventually("the prepare is logged", func() bool {
		reply := h.prepare(id, writes...)
		if reply.Status != shardapi.Prepared && reply.Status != shardapi.Unknown {
			h.t.Fatalf("shard %d answered %+v", id, reply)
		}
		return reply.Status == shardapi.Prepared || h.isLogged(id)
	})
}

// isLogged reports what has become of a proposed prepare. It does not ask as a gateway would, since that decides the attempt.
func (h *handMade) isLogged(id base.ShardID) (logged bool) {
	const unused base.IndexID = 1 << 20
	h.eventually("one leader has applied a later entry", func() bool {
		leader := h.Leader(id)
		if h.gateway.Remove(h.ctx, id, unused) != nil {
			return false
		}
		host := h.db(leader).host
		led := host.Leads(id)
		logged = host.AwaitsOutcome(id, h.ID)
		return led && host.Leads(id)
	})
	return logged
}

func (h *handMade) abandon() { h.gateway.retire(h.ID) }

func (c *cluster) setLimits(limits shard.GCLimits) {
	for id := range base.NodeID(nodes) {
		c.db(id + 1).host.SetGCLimits(limits)
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// blocked starts do, and fails the test if it returns at once. The function
// that it returns waits for the result.
func (c *cluster) blocked(what string, do func() error) func() error {
	c.t.Helper()
	done := make(chan error, 1)
	go func() { done <- do() }()
	select {
	case err := <-done:
		c.t.Fatalf("%s did not wait: %v", what, err)
	case <-time.After(300 * time.Millisecond):
	}
	return func() error { return <-done }
}

func wantRefusal(t *testing.T, err error, reason shardapi.Reason) {
	t.Helper()
	if refusal, ok := errors.AsType[*Refusal](err); !ok || refusal.Reason != reason {
		t.Fatalf("got %v, want a refusal as %v", err, reason)
	}
}

func key(id base.ShardID, name string) Key {
	return Key{Shard: id, Index: rows, Bytes: []byte(name + ".")}
}

func put(k Key, value string) Write { return Write{Key: k, Op: Put, Value: []byte(value)} }

func insert(k Key, value string) Write {
	return Write{Key: k, Op: Put, Value: []byte(value), Expect: Absent}
}

func update(k Key, old Entry, value []byte) Write {
	return Write{Key: k, Op: Put, Value: value, Expect: old.Time}
}

// uniqueEntry puts (value, row) in a unique index on shard 0.
func uniqueEntry(value, row string) Write {
	return Write{Key: Key{Index: entries, Bytes: []byte(value + "/" + row + ".")}, Op: Put, UniqueLen: len(value) + 1}
}

func number(n int) []byte { return strconv.AppendInt(nil, int64(n), 10) }
func toInt(b []byte) int  { return must(strconv.Atoi(string(b))) }

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(fmt.Sprintf("unexpected error: %v", err))
	}
}
