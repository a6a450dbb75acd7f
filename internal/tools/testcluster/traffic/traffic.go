// Package traffic sends reads and writes to a test cluster while its indexes change, and
// checks the answers and the final contents of the table.
//
// The traffic works on the table that Load makes. Each client has rows of its
// own, so it knows what they must hold. It inserts, deletes and reinserts them,
// and changes their indexed and unindexed columns. No two rows ever have the
// same code, though codes keep passing from row to row.
package traffic

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

const (
	// Buyers is how many values the column buyer has, from 0.
	Buyers = 500
	// FirstFree is the lowest id and code that the traffic leaves to the test.
	FirstFree = 1 << 40

	rowsPerInsert = 1000
)

// A row is a row of orders, less its id. The zero row is an absent one.
type row struct {
	buyer, code int64
	note        string
}

func loadedRow(id int64) row { return row{id % Buyers, id, "loaded"} }

// Load makes the table orders, with the ids and codes 1 to rows.
func Load(c *testcluster.Conn, rows int) {
	c.Do("CREATE TABLE orders (id bigint PRIMARY KEY, buyer bigint, code bigint, note text)")
	for first := 1; first <= rows; first += rowsPerInsert {
		var values []byte
		for id := first; id < first+rowsPerInsert && id <= rows; id++ {
			r := loadedRow(int64(id))
			values = fmt.Appendf(values, ",(%d,%d,%d,'%s')", id, r.buyer, r.code, r.note)
		}
		c.Do("INSERT INTO orders VALUES " + string(values[1:]))
	}
}

// Options describe the traffic.
type Options struct {
	Rows  int                 // as given to Load
	Nodes []*testcluster.Node // one client for each; name a node twice for two
	// Faults says that the test kills or pauses nodes, so that 57P03, 40003 and
	// lost connections are to be expected. Otherwise any error fails the test.
	Faults bool
}

// Traffic is a set of running clients.
type Traffic struct {
	t       testing.TB
	clients []*client
	writes  atomic.Int64
	excused atomic.Pointer[testcluster.Node]
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start starts the clients, and returns once they have begun to write.
func Start(t testing.TB, options Options) *Traffic {
	t.Helper()
	ctx, stop := context.WithCancel(context.Background())
	traffic := &Traffic{t: t, stop: stop}
	for i := range options.Nodes {
		c := newClient(traffic, options, i)
		traffic.clients = append(traffic.clients, c)
		traffic.running.Go(func() { c.run(ctx) })
	}
	t.Cleanup(traffic.halt)
	traffic.AwaitWrites(len(options.Nodes))
	return traffic
}

// Excuse lets the clients of one node lose their connections, or be turned away, while restart
// runs. Any other error still fails the test.
func (traffic *Traffic) Excuse(node *testcluster.Node, restart func()) {
	traffic.excused.Store(node)
	defer traffic.excused.Store(nil)
	restart()
}

// Slowest returns the longest that a statement has taken on a node that was not excused.
func (traffic *Traffic) Slowest() (slowest time.Duration) {
	for _, c := range traffic.clients {
		slowest = max(slowest, time.Duration(c.slowest.Load()))
	}
	return slowest
}

// AwaitWrites waits until that many more writes have been acknowledged.
func (traffic *Traffic) AwaitWrites(count int) {
	traffic.t.Helper()
	goal := traffic.writes.Load() + int64(count)
	testcluster.Eventually(traffic.t, "the traffic to go on", func() error {
		if left := goal - traffic.writes.Load(); left > 0 && !traffic.t.Failed() {
			return fmt.Errorf("%d writes to go", left)
		}
		return nil
	})
}

func (traffic *Traffic) halt() {
	traffic.stop()
	traffic.running.Wait()
}

// Stop ends the traffic, and checks through c that the table holds exactly what
// was acknowledged.
func (traffic *Traffic) Stop(c *testcluster.Conn) {
	traffic.t.Helper()
	traffic.halt()
	stored := map[int64]row{}
	for _, line := range c.Rows("SELECT id, buyer, code, note FROM orders WHERE id < $1", int64(FirstFree)) {
		var id int64
		var r row
		if _, err := fmt.Sscanf(line, "%d|%d|%d|%s", &id, &r.buyer, &r.code, &r.note); err != nil {
			traffic.t.Fatalf("row %q: %v", line, err)
		}
		stored[id] = r
	}
	for _, client := range traffic.clients {
		for id, want := range client.rows {
			if maybe, doubtful := client.doubtful[id]; stored[id] != want && (!doubtful || stored[id] != maybe) {
				traffic.t.Errorf("row %d is %v, want %v", id, stored[id], want)
			}
			delete(stored, id)
		}
	}
	if len(stored) > 0 {
		traffic.t.Errorf("rows that nobody wrote: %v", stored)
	}
}
