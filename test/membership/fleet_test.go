package membership

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const fleetRows = 2000

// A fleet is a cluster with the traffic's table, which is watched through node 1.
type fleet struct {
	*testcluster.Cluster
	t    *testing.T
	conn *testcluster.Conn
}

func startFleet(t *testing.T, options testcluster.Options) *fleet {
	t.Parallel()
	c := testcluster.Start(t, options)
	f := &fleet{c, t, c.Node(1).Connect()}
	traffic.Load(f.conn, fleetRows)
	return f
}

func (f *fleet) join(flags ...string) *testcluster.Node {
	n := f.Add(f.Node(1), flags...)
	n.Restart()
	return n
}

// await waits for a query to give some rows, as printed.
func (f *fleet) await(query, want string) {
	f.t.Helper()
	testcluster.Eventually(f.t, query, func() error {
		rows, err := f.conn.TryRows(query)
		if got := strings.Join(rows, " "); err == nil && got != want {
			return fmt.Errorf("got %s, want %s", got, want)
		}
		return err
	})
}

// awaitReplicas waits until nothing moves, and the nodes have so many replicas
// each: in the map, and in their stores.
func (f *fleet) awaitReplicas(counts ...int) {
	f.t.Helper()
	f.await("SELECT replicas FROM ledgerline.nodes WHERE moving = 0 ORDER BY id", strings.Trim(fmt.Sprint(counts), "[]"))
	for i, count := range counts {
		if f.Nodes[i].Running() {
			f.awaitHosted(f.Nodes[i], count)
		}
	}
}

func (f *fleet) awaitHosted(n *testcluster.Node, count int) {
	f.t.Helper()
	testcluster.Eventually(f.t, "a node to keep just its own replicas", func() error {
		if got := n.Metric("ledgerline_replica_hosted"); got != float64(count) {
			return fmt.Errorf("node %d has %v, want %d", n.ID, got, count)
		}
		return nil
	})
}

func (f *fleet) run(verb string, id int) admin.Node { return runNode(f.t, f.Node(1), verb, id) }

// runNode runs "ledgerline node", and returns the node that it reports on.
func runNode(t *testing.T, through *testcluster.Node, verb string, id int) (node admin.Node) {
	t.Helper()
	// It is refused while a node that it needs seems down, as on a busy machine one may.
	testcluster.Eventually(t, "ledgerline node "+verb, func() error {
		command := exec.Command(testcluster.Binary(t), "node", verb, fmt.Sprint(id), "--json", "--dsn", through.DSN)
		var complaints strings.Builder
		command.Stderr = &complaints
		out, err := command.Output()
		if err != nil {
			return fmt.Errorf("%w: %s", err, &complaints)
		}
		return json.Unmarshal(out, &node)
	})
	return node
}

func (f *fleet) checkIndex(name string) {
	f.t.Helper()
	if got := f.conn.Rows("SELECT missing, extra FROM ledgerline.check_index($1)", name); got[0] != "0|0" {
		f.t.Errorf("index %s has %s missing and extra entries", name, got[0])
	}
}

func TestAJoinAndADrainFailNoRequest(t *testing.T) {
	f := startFleet(t, testcluster.Options{})
	f.conn.Fails(pgerr.NotInPrerequisiteState, "SELECT ledgerline.drain_node(2)")
	clients := traffic.Start(t, traffic.Options{Rows: fleetRows, Nodes: f.Nodes})

	f.join()
	f.awaitReplicas(3, 3, 3, 3)
	f.await("SELECT DISTINCT leader FROM ledgerline.shards ORDER BY 1", "1 2 3 4")

	if node := f.run("drain", 2); node.State != "drained" {
		t.Fatalf("after a drain: %+v", node)
	}
	f.awaitReplicas(4, 0, 4, 4)
	f.conn.Fails(pgerr.NotInPrerequisiteState, "SELECT ledgerline.drain_node(3)")
	f.run("undrain", 2)
	f.awaitReplicas(3, 3, 3, 3)

	if node := f.run("remove", 4); node.State != "removed" || node.Replicas != 0 {
		t.Fatalf("after a removal: %+v", node)
	}
	f.awaitReplicas(4, 4, 4, 0)
	clients.Stop(f.conn)
}

func TestANodeIsNotDrainedWhileTheTimeQuorumCountsOnIt(t *testing.T) {
	f := startFleet(t, testcluster.Options{})
	f.join()
	testcluster.Eventually(t, "a time quorum that is recorded, and not presumed", func() error {
		if f.Node(1).Metric("ledgerline_clock_epoch") == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	awaitVoters(t, f.Cluster, f.Nodes[:3]...)
	for _, n := range f.Nodes {
		n.Point("clock.following").Hold()
	}
	f.conn.Do("SELECT ledgerline.drain_node(2)")
	f.awaitReplicas(4, 0, 4, 4)
	testcluster.Eventually(t, "node 1 to know that node 2 has left etcd", func() error {
		return knowsVoters(f.Node(1), f.Node(1), f.Node(3), f.Node(4))
	})
	const state = "SELECT state || ' ' || etcd FROM ledgerline.nodes WHERE id = 2"
	if got := f.conn.Text(state); got != "draining true" {
		t.Errorf("a member of the time quorum is shown as %q", got)
	}
	if got := f.conn.Text("SELECT string_agg(id::text, ' ' ORDER BY id) FROM ledgerline.nodes WHERE etcd"); got != "1 2 3 4" {
		t.Errorf("the voters and the replaced one are shown as %s", got)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if admin.AwaitDrained(ctx, []string{f.Node(1).DSN}, 2, io.Discard) == nil {
		t.Error("node drain does not wait for the time quorum")
	}
	for _, n := range f.Nodes {
		n.Point("clock.following").Release()
	}
	f.await(state, "drained false")
}

func TestAnEtcdThatHasShrunkIsShownSoBeforeTheTimeQuorumFollows(t *testing.T) {
	f := startFleet(t, testcluster.Options{Nodes: 5})
	testcluster.Eventually(t, "a time quorum that is recorded, and not presumed", func() error {
		if f.Node(1).Metric("ledgerline_clock_epoch") == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	awaitVoters(t, f.Cluster, f.Nodes...)
	for _, n := range f.Nodes {
		n.Point("clock.following").Hold()
	}
	f.conn.Do("SELECT ledgerline.drain_node(2)")
	f.await("SELECT count(*)::text FROM ledgerline.nodes WHERE etcd", "3")
	const state = "SELECT concat_ws(' ', state, replicas, etcd::text) FROM ledgerline.nodes WHERE id = 2"
	f.await(state, "draining 0 false")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if admin.AwaitDrained(ctx, []string{f.Node(1).DSN}, 2, io.Discard) == nil {
		t.Error("node drain does not wait for the time quorum")
	}
	for _, n := range f.Nodes {
		n.Point("clock.following").Release()
	}
	f.await(state, "drained 0 false")
}

func TestADeadNodeIsReplacedAndMayReturn(t *testing.T) {
	flags := []string{"--dead-after", "1s"}
	f := startFleet(t, testcluster.Options{Nodes: 4, Flags: flags})
	clients := traffic.Start(t, traffic.Options{Rows: fleetRows, Nodes: f.Nodes[:3], Faults: true})
	f.Node(4).Kill()
	f.await("SELECT state FROM ledgerline.nodes WHERE id = 4", "dead")
	f.awaitReplicas(4, 4, 4, 0)

	f.Node(4).Restart()
	f.awaitReplicas(3, 3, 3, 3)
	f.await("SELECT DISTINCT leader FROM ledgerline.shards ORDER BY 1", "1 2 3 4")
	clients.AwaitWrites(50)
	clients.Stop(f.Node(4).Connect())
}

func TestAMoveThatCannotEndIsTakenBack(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(*testcluster.Node){
		"the newcomer dies": func(n *testcluster.Node) { n.Kill() },
		"its disk fills":    func(n *testcluster.Node) { n.SetFault("disk.full", true) },
	} {
		t.Run(name, func(t *testing.T) {
			flags := []string{"--dead-after", "1s"}
			f := startFleet(t, testcluster.Options{Flags: flags})
			founders := f.Nodes
			clients := traffic.Start(t, traffic.Options{Rows: fleetRows, Nodes: founders, Faults: true})
			for _, n := range founders {
				n.Point("replica.send-snapshot").Hold()
			}
			newcomer := f.join(flags...)
			f.await("SELECT count(*) > 0 FROM ledgerline.shards WHERE 4 = ANY (replicas)", "t")
			mishap(newcomer)
			f.await("SELECT DISTINCT replicas FROM ledgerline.shards", "{1,2,3}")
			f.await("SELECT replicas FROM ledgerline.nodes ORDER BY id", "4 4 4 0")

			// The snapshots that now go out must not bring the move back. A full node erases its replicas only once it has space.
			if !newcomer.Running() {
				for _, n := range founders {
					n.Point("replica.send-snapshot").Release()
				}
				f.awaitReplicas(4, 4, 4, 0)
				f.await("SELECT DISTINCT replicas FROM ledgerline.shards", "{1,2,3}")
			}
			clients.Stop(f.conn)
		})
	}
}

// The build is held in each phase until a whole node's replicas have moved.
func TestReplicasMoveInEachPhaseOfABuild(t *testing.T) {
	f := startFleet(t, testcluster.Options{Nodes: 4})
	f.run("drain", 4)
	clients := traffic.Start(t, traffic.Options{Rows: fleetRows, Nodes: f.Nodes})
	phases := []string{"backfill.scanned", "backfill.written", "backfill.ingested"}
	for _, n := range f.Nodes {
		for _, phase := range phases {
			n.Point(phase).Hold()
		}
	}
	built := f.Node(1).Connect().Go("CREATE UNIQUE INDEX by_code ON orders (code)")
	empty := 4
	for i, phase := range phases {
		testcluster.Eventually(t, phase, func() error {
			for _, n := range f.Nodes {
				if n.Point(phase).Held() > 0 {
					return nil
				}
			}
			return fmt.Errorf("no node has reached it")
		})
		f.run("undrain", empty)
		empty = i + 1
		f.run("drain", empty)
		clients.AwaitWrites(20)
		for _, n := range f.Nodes {
			n.Point(phase).Release()
		}
	}
	if err := <-built; err != nil {
		t.Fatal(err)
	}
	clients.Stop(f.conn)
	f.awaitReplicas(4, 4, 0, 4)
	for _, leader := range []int{1, 2, 4} { // check_index reads the leaders' replicas
		for _, n := range f.Nodes {
			n.SetFault("node.cannot-lead", n.ID != leader)
		}
		f.await("SELECT DISTINCT leader FROM ledgerline.shards", fmt.Sprint(leader))
		f.checkIndex("by_code")
	}
}

func TestAGatewayWithAStaleMapFindsAShardThatHasLeftEveryNodeItKnows(t *testing.T) {
	f := startFleet(t, testcluster.Options{Nodes: 7, Shards: 1})
	gateway := f.Node(7)
	f.run("drain", 7)
	gateway.SetFault("placement.stale", true)
	var first []*testcluster.Node
	for _, n := range f.Nodes {
		if f.conn.Int("SELECT replicas FROM ledgerline.nodes WHERE id = $1", n.ID) > 0 {
			first = append(first, n)
		}
	}
	for _, n := range first {
		f.run("drain", n.ID)
		f.awaitHosted(n, 0)
	}
	if got := gateway.Connect().Int("SELECT count(*) FROM orders"); len(first) != 3 || got != fleetRows {
		t.Fatalf("%d rows, after %d nodes were drained", got, len(first))
	}
}

// Copying a shard may take hours, and no majority needs the copy meanwhile.
func TestANodeIsReadyWhileItsNewReplicasAreStillCopied(t *testing.T) {
	f := startFleet(t, testcluster.Options{})
	for _, n := range f.Nodes {
		n.Point("replica.send-snapshot").Hold()
	}
	newcomer := f.join()
	f.await("SELECT count(*) > 0 FROM ledgerline.shards WHERE 4 = ANY (replicas)", "t")
	newcomer.Kill()
	newcomer.Restart()
}
