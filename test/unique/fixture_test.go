package unique

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

const (
	loadedRows   = 100 // with ids and codes from 1
	createUnique = "CREATE UNIQUE INDEX by_code ON items (code)"
	// createRatio cannot hold a row whose code is 0.
	createRatio = "CREATE INDEX by_ratio ON items ((1000 / code))"
	insert      = "INSERT INTO items VALUES ($1, $2, '')"
)

// keepUndecided is for a test that needs a held commit to stay prepared. The shards would decide it if its gateway stalled.
var keepUndecided = []string{"txn.await-silent-gateways"}

// A fixture is a cluster of three nodes with the table items loaded.
type fixture struct {
	*testing.T
	*testcluster.Cluster
	owner  *testcluster.Node   // of the jobs
	others []*testcluster.Node // the other two
	admin  *testcluster.Conn   // to the first of those
}

func start(t *testing.T, options testcluster.Options) *fixture {
	t.Parallel()
	f := &fixture{T: t, Cluster: testcluster.Start(t, options)}
	owns := func(n *testcluster.Node) bool { return n.Metric("ledgerline_change_owner") == 1 }
	f.eventually("one owner", func() bool {
		f.others = slices.DeleteFunc(slices.Clone(f.Nodes), owns)
		return len(f.others) == len(f.Nodes)-1
	})
	f.owner = f.Nodes[slices.IndexFunc(f.Nodes, func(n *testcluster.Node) bool { return !slices.Contains(f.others, n) })]
	f.admin = f.others[0].Connect()
	f.admin.Do("CREATE TABLE items (id int PRIMARY KEY, code int, note text)")
	f.admin.Do("INSERT INTO items SELECT n, n, '' FROM generate_series(1, $1::int) AS n", loadedRows)
	return f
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

// begin starts a job, and returns its id.
func (f *fixture) begin(statement string) int64 {
	f.Helper()
	c := f.others[0].Connect()
	c.Do("SET ledgerline.detach = on")
	return c.Int(statement)
}

// beginHeld starts a job, and returns once it is held at a point in the owner
// and every node has its latest schema version.
func (f *fixture) beginHeld(statement, point string) (int64, *testcluster.Point) {
	f.Helper()
	p := f.owner.Point("change." + point)
	p.Hold()
	id := f.begin(statement)
	p.AwaitHeld()
	f.catchUp()
	return id, p
}

// catchUp relies on a node's answer about jobs coming only once it has their versions.
func (f *fixture) catchUp() {
	f.Helper()
	for _, n := range f.Nodes {
		n.Connect().Do("SELECT count(*) FROM ledgerline.jobs")
	}
}

// job returns a column of ledgerline.jobs. It asks until it gets an answer.
func (f *fixture) job(id int64, column string) (value string) {
	f.Helper()
	query := fmt.Sprintf("SELECT coalesce(%s::text, '') FROM ledgerline.jobs WHERE id = %d", column, id)
	testcluster.Eventually(f, query, func() error { return f.admin.QueryRow(f.Context(), query).Scan(&value) })
	return value
}

func (f *fixture) ended(id int64) bool { return f.job(id, "finished_at") != "" }

// awaitEnd waits for a job to end, and wants it to end in the given way.
func (f *fixture) awaitEnd(id int64, want string) {
	f.Helper()
	f.eventually("the job to end", func() bool { return f.ended(id) })
	if got := f.job(id, "status"); got != want {
		f.Fatalf("%s: %s, want %s: %s", f.job(id, "statement"), got, want, f.job(id, "error"))
	}
}

// wantWhole checks that an index has exactly the entries of its table's rows.
func (f *fixture) wantWhole(index string) {
	f.Helper()
	if wrong := f.admin.Int("SELECT missing + extra FROM ledgerline.check_index($1)", index); wrong != 0 {
		f.Errorf("%s has %d wrong entries", index, wrong)
	}
}

// total sums a metric over the nodes.
func (f *fixture) total(metric string) (sum int) {
	for _, n := range f.Nodes {
		sum += int(n.Metric(metric))
	}
	return sum
}

// refusals counts the attempts that shards have refused for a reason.
func (f *fixture) refusals(reason string) int {
	return f.total(fmt.Sprintf("ledgerline_shard_refusals_total{reason=%q}", reason))
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}
