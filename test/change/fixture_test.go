package change

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const (
	loadedRows = 3000
	// shortLease is for tests that wait for leases to run out. It still outlasts
	// an election in etcd.
	shortLease = 4 * time.Second
	// free is an id, and a code, that neither the load nor the traffic uses.
	free = int64(traffic.FirstFree)

	createBuyer = "CREATE INDEX by_buyer ON orders (buyer)"
	createCode  = "CREATE UNIQUE INDEX by_code ON orders (code)"
	insert      = "INSERT INTO orders VALUES ($1, 0, $2, 'test')"
)

var withShortLease = []string{"--lease", shortLease.String()}

// withoutElections is for a test that fails no node, and expects every row lock to last. A leader that stalls would lose them.
var withoutElections = []string{"replica.long-election-timeout"}

// A fixture is a cluster of three nodes with the table orders loaded.
type fixture struct {
	*testing.T
	*testcluster.Cluster
	// The nodes by role. Another node takes over from an owner that is silent for two seconds.
	owner, bystander, victim *testcluster.Node
	admin                    *testcluster.Conn // to the bystander
}

func start(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	f := &fixture{T: t, Cluster: testcluster.Start(t, options)}
	f.findRoles()
	traffic.Load(f.admin, loadedRows)
	return f
}

func (f *fixture) findRoles() {
	f.eventually("one owner", func() bool {
		others := slices.DeleteFunc(slices.Clone(f.Nodes), func(n *testcluster.Node) bool {
			owns := n.Metric("ledgerline_change_owner") == 1
			if owns {
				f.owner = n
			}
			return owns
		})
		if len(others) != len(f.Nodes)-1 {
			return false
		}
		f.bystander, f.victim = others[0], others[1]
		return true
	})
	f.admin = f.bystander.Connect()
}

// strictTraffic fails the test on any error at all.
func (f *fixture) strictTraffic() *traffic.Traffic {
	return traffic.Start(f, traffic.Options{Rows: loadedRows, Nodes: f.Nodes})
}

// tolerantTraffic tolerates nodes that are down or have no lease.
func (f *fixture) tolerantTraffic(nodes ...*testcluster.Node) *traffic.Traffic {
	return traffic.Start(f, traffic.Options{Rows: loadedRows, Nodes: nodes, Faults: true})
}

func (f *fixture) eventually(what string, condition func() bool) {
	f.Helper()
	testcluster.Eventually(f, what, func() error {
		if !condition() {
			return errors.New("not yet")
		}
		return nil
	})
}

// detach begins a job through a node, and returns its id.
func (f *fixture) detach(through *testcluster.Node, statement string) int64 {
	f.Helper()
	c := through.Connect()
	c.Do("SET ledgerline.detach = on")
	return c.Int(statement)
}

// job returns a column of ledgerline.jobs. It asks until the bystander answers,
// which it may not while etcd chooses a leader.
func (f *fixture) job(id int64, column string) (value string) {
	f.Helper()
	query := fmt.Sprintf("SELECT coalesce(%s::text, '') FROM ledgerline.jobs WHERE id = %d", column, id)
	testcluster.Eventually(f, query, func() error { return f.admin.QueryRow(f.Context(), query).Scan(&value) })
	return value
}

// doOnceServing runs a statement just after a node was lost, when the answer may
// at first be 57P03.
func (f *fixture) doOnceServing(statement string) {
	f.Helper()
	var err error
	f.eventually("service", func() bool {
		err = f.admin.Try(statement)
		return testcluster.Code(err) != pgerr.CannotConnectNow
	})
	f.must(err)
}

// awaitEnd waits for a job to end, and wants it to end in the given way.
func (f *fixture) awaitEnd(id int64, want string) {
	f.Helper()
	f.eventually("the job to end", func() bool { return f.job(id, "finished_at") != "" })
	if got := f.job(id, "status"); got != want {
		f.Fatalf("%s: %s, want %s: %s", f.job(id, "statement"), got, want, f.job(id, "error"))
	}
}

// hold stops the next job that reaches a point in the owner.
func (f *fixture) hold(point string) *testcluster.Point {
	p := f.owner.Point(point)
	p.Hold()
	return p
}

// holdAnywhere is hold for a test that disturbs no node. It does not matter to it which node is the owner,
// or that another takes over from one that stalls for two seconds.
func (f *fixture) holdAnywhere(name string) testcluster.Points {
	points := f.Points(name)
	points.Hold()
	return points
}

// awaitServing waits until every node, and every shard, answers again.
func (f *fixture) awaitServing() {
	f.Helper()
	for _, n := range f.Nodes {
		c := n.Connect()
		testcluster.Eventually(f, "service", func() error { return c.Try("SELECT count(*) FROM orders") })
	}
}

// version returns the schema version that a node is serving under.
func version(n *testcluster.Node) int { return int(n.Metric("ledgerline_lease_version")) }

// awaitVersion waits until a node has caught up with a job that is held.
func (f *fixture) awaitVersion(n *testcluster.Node, want int) {
	f.Helper()
	f.eventually("a new version", func() bool { return version(n) >= want })
}

// removals counts the indexes whose keys the owner has had removed.
func (f *fixture) removals() int {
	return int(f.owner.Metric("ledgerline_change_removed_indexes_total"))
}

// wantNoTrace checks that nothing is left of an index.
func (f *fixture) wantNoTrace(index string) {
	f.Helper()
	for _, n := range f.Nodes {
		c := n.Connect()
		f.want("in pg_indexes", c.Int("SELECT count(*) FROM pg_indexes WHERE indexname = $1", index), int64(0))
		f.want("in ledgerline.indexes", c.Int("SELECT count(*) FROM ledgerline.indexes WHERE name = $1", index), int64(0))
	}
}

// wantNoLeak checks that the jobs, which have all ended, have left no work and
// no pin on any node.
func (f *fixture) wantNoLeak() {
	f.Helper()
	f.eventually("work and pins to go", func() bool { return f.total("ledgerline_backfill_jobs")+f.total("ledgerline_shard_pins") == 0 })
}

// total sums a metric over the nodes.
func (f *fixture) total(metric string) (sum int) {
	for _, n := range f.Nodes {
		sum += int(n.Metric(metric))
	}
	return sum
}

func (f *fixture) want(what string, got, want any) {
	f.Helper()
	if got != want {
		f.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}
