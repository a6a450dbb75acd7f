package disk

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const (
	tables = "store/*.sst"
	scan   = "SELECT count(note) FROM orders"

	setAside = "setting damaged files aside"
	theRest  = 1 << 40
)

// flushRows gets the rows into files, by a build whose ingests flush the store.
func flushRows(c *testcluster.Cluster) {
	for _, n := range c.Nodes {
		n.SetFault("store.flush-ingests", true)
	}
	c.Node(1).Connect().Do("CREATE INDEX by_buyer ON orders (buyer)")
}

func TestANodeRepairsWhatIsCorruptWhenItStarts(t *testing.T) {
	t.Parallel()
	for _, damage := range []struct {
		name, pattern  string
		offset, length int64
		says           string
	}{
		{"log", "raft/log/*.log", 2000, 64, "setting the log aside"},
		{"tables", tables, 10, 64, setAside},
		{"manifest", "store/MANIFEST-*", 100, 8, setAside},
		{"etcd's log", "etcd/member/wal/*.wal", 500, 64, "etcd's files are damaged"},
		{"etcd's database", "etcd/member/snap/db", 8192, theRest, "node started"},
		{"etcd's checkpoint", "etcd/checkpoint-*", 8192, theRest, "etcd's files are damaged"},
		{"identity", "identity.json", 30, 4, "node started"},
		{"both identities", "identity*.json", 30, 4, setAside},
	} {
		t.Run(damage.name, func(t *testing.T) {
			c := startLoaded(t, 3)
			flushRows(c)
			load, faulty := startTraffic(t, c.Nodes...), c.Node(1)
			// All are killed, so that etcd has no leader to simply copy from.
			for _, n := range c.Nodes {
				n.Kill()
			}
			corrupt(t, faulty, damage.pattern, damage.offset, damage.length)
			for _, n := range c.Nodes {
				n.Start()
			}
			awaitLog(t, faulty, damage.says)
			awaitLeading(t, faulty, true)
			load.AwaitWrites(200)
			load.Stop(faulty.Connect())
			awaitDiscarded(t, faulty)
		})
	}
}

func awaitDiscarded(t *testing.T, n *testcluster.Node) {
	t.Helper()
	testcluster.Eventually(t, "the damaged files to be deleted", func() error {
		if _, err := os.Stat(filepath.Join(n.Dir, "damaged")); err == nil {
			return errors.New("they are there")
		}
		return nil
	})
}

// coldRows leaves rows in files that no read has touched, and so no cache holds.
func coldRows(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) {
	flushRows(c)
	n.Restart()
	awaitLeading(t, n, true)
}

func TestNoClientSeesCorruptionThatIsFoundWhileRunning(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *testcluster.Node){
		"overwritten": func(t *testing.T, n *testcluster.Node) { corrupt(t, n, tables, 10, theRest) },
		"cut short": func(t *testing.T, n *testcluster.Node) {
			paths, _ := filepath.Glob(filepath.Join(n.Dir, tables))
			for _, path := range paths {
				_ = os.Truncate(path, 10) // unless a compaction has just deleted it
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoaded(t, 3)
			faulty, conn := c.Node(1), c.Node(2).Connect()
			coldRows(t, c, faulty)
			damage(t, faulty)
			if n := conn.Int(scan); n != rows {
				t.Fatalf("%d rows", n)
			}
			awaitLog(t, faulty, setAside)
			load := startTraffic(t, c.Nodes...)
			awaitLeading(t, faulty, true)
			load.Stop(faulty.Connect())
			awaitDiscarded(t, faulty)
		})
	}
}

// A running node reads its log only for a follower that is behind.
func TestALeaderThatCannotReadItsLogStartsAgain(t *testing.T) {
	c := startLoaded(t, 3)
	faulty, load := c.Node(1), startTraffic(t, c.Nodes[:2]...)
	awaitLeading(t, faulty, true)
	c.Node(3).Stop()
	load.AwaitWrites(400)
	corrupt(t, faulty, "raft/log/*.log", 2000, theRest)
	c.Node(3).Start()
	awaitLog(t, faulty, "setting the log aside")
	awaitLeading(t, faulty, true)
	awaitLeading(t, c.Node(3), true)
	load.Stop(faulty.Connect())
}

// With a peer down, the damaged node's vote is all that keeps its shards alive.
func TestADamagedNodeKeepsVotingUntilItsPeersAreWhole(t *testing.T) {
	c := startLoaded(t, 3)
	faulty, conn := c.Node(1), c.Node(2).Connect()
	coldRows(t, c, faulty)
	awaitLeading(t, c.Node(2), true)
	c.Node(3).Stop()
	corrupt(t, faulty, tables, 10, theRest)
	if n := conn.Int(scan); n != rows {
		t.Fatalf("%d rows", n)
	}
	awaitLog(t, faulty, "cannot be rebuilt until")
	load := startTraffic(t, c.Node(2))
	load.AwaitWrites(200)
	if strings.Contains(faulty.Log(), setAside) {
		t.Fatal("the node gave up its store while a peer was down")
	}
	c.Node(3).Start()
	awaitLog(t, faulty, setAside)
	awaitLeading(t, faulty, true)
	load.Stop(faulty.Connect())
}

// Two nodes are damaged and their replicas are broken, so neither is whole. The
// third has a sound copy of everything, and both must rebuild from it in turn.
func TestTwoDamagedNodesWithBrokenReplicasBothRebuild(t *testing.T) {
	c := startLoaded(t, 3)
	faulty, sound := c.Nodes[:2], c.Node(3)
	coldRows(t, c, faulty[0])
	faulty[1].Restart()
	awaitLeading(t, faulty[1], true)
	awaitLeading(t, sound, true)
	sound.Stop() // so that neither rebuilds before both are broken
	for _, n := range faulty {
		corrupt(t, n, tables, 10, theRest)
	}
	conn := faulty[0].Connect()
	conn.Do("SET statement_timeout = '2s'")
	testcluster.Eventually(t, "both nodes to find their damage", func() error {
		err := conn.Try(scan)
		for _, n := range faulty {
			if !strings.Contains(n.Log(), "cannot be rebuilt until") {
				return fmt.Errorf("node %d has not; the scan gave %v", n.ID, err)
			}
		}
		return nil
	})
	for _, n := range faulty {
		n.SetFault("shard.fail-apply", true) // until it restarts
	}
	for _, n := range faulty {
		awaitLog(t, n, "a test has made applying fail")
	}
	sound.Start()
	for _, n := range faulty {
		awaitLog(t, n, setAside)
	}
	for _, n := range faulty {
		awaitLeading(t, n, true)
		awaitDiscarded(t, n)
	}
	if n := sound.Connect().Int(scan); n != rows {
		t.Fatalf("%d rows", n)
	}
}

// Each node takes the others for sound, and none is. What they set aside must
// still hold every acknowledged write, those that were only in the log too.
func TestNothingIsLostWhenEveryNodeSetsItsStoreAside(t *testing.T) {
	c := startLoaded(t, 3)
	manifests := map[string][]byte{}
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		paths, _ := filepath.Glob(filepath.Join(n.Dir, "store/MANIFEST-*"))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			must(t, err)
			manifests[path] = data
		}
		corrupt(t, n, "store/MANIFEST-*", 10, 8)
		n.Start()
	}
	for _, n := range c.Nodes {
		awaitLog(t, n, "waits to hear from its peers")
	}
	for _, n := range c.Nodes {
		n.Kill()
		for _, part := range []string{"store", "raft"} {
			aside, _ := filepath.Glob(filepath.Join(n.Dir, "damaged/*", part))
			if len(aside) != 1 {
				t.Fatalf("node %d has kept %v of its %s", n.ID, aside, part)
			}
			must(t, errors.Join(os.RemoveAll(filepath.Join(n.Dir, part)), os.Rename(aside[0], filepath.Join(n.Dir, part))))
		}
		must(t, os.Remove(filepath.Join(n.Dir, "store/CONDEMNED")))
		n.Argv = append(n.Argv, "--trust-disk")
	}
	for path, data := range manifests {
		must(t, os.WriteFile(path, data, 0o600))
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	awaitLeading(t, c.Node(1), true)
	if n := c.Node(1).Connect().Int(scan); n != rows {
		t.Fatalf("%d rows", n)
	}
}

func TestTheOnlyCopyIsKept(t *testing.T) {
	c := startLoaded(t, 1)
	n := c.Node(1)
	coldRows(t, c, n)
	sound := n.CopyDisk()
	corrupt(t, n, tables, 10, theRest)
	n.Connect().Fails(pgerr.DataCorrupted, scan)

	for _, pattern := range []string{"store/MANIFEST-*", "etcd/member/wal/*.wal", "etcd/checkpoint-*", "raft/log/*.log", "identity*.json"} {
		n.Kill()
		n.RestoreDisk(sound)
		corrupt(t, n, pattern, 10, 8)
		before, _ := filepath.Glob(filepath.Join(n.Dir, tables))
		n.Start()
		n.AwaitExit()
		for _, path := range before {
			if _, err := os.Stat(path); err != nil {
				t.Errorf("with %s corrupt: %v", pattern, err)
			}
		}
	}
}

// If every node dropped everything, together they would found a new cluster,
// find each other whole, and delete the only copies.
func TestNodesThatAllLoseTheirIdentityDropNothing(t *testing.T) {
	c := startLoaded(t, 3)
	var sound []testcluster.Disk
	for _, n := range c.Nodes {
		n.Kill()
		sound = append(sound, n.CopyDisk())
		corrupt(t, n, "identity*.json", 30, 4)
	}
	for _, n := range c.Nodes {
		n.Start()
	}
	for _, n := range c.Nodes {
		awaitLog(t, n, "keeps its data until another node knows the cluster")
	}
	for _, n := range c.Nodes {
		if strings.Contains(n.Log(), setAside) {
			t.Fatalf("node %d dropped its data", n.ID)
		}
	}
	for _, n := range c.Nodes[1:] {
		n.Kill()
		n.RestoreDisk(sound[n.ID-1])
	}
	for _, n := range c.Nodes[1:] {
		n.Start()
	}
	awaitLog(t, c.Node(1), setAside)
	awaitLeading(t, c.Node(1), true)
	if n := c.Node(1).Connect().Int(scan); n != rows {
		t.Fatalf("%d rows", n)
	}
}

// Pebble takes a damaged last record of its manifest for a torn one, and deletes the files that it names.
// The first such record holds the shards' initial state, which is in no log.
func TestTheOnlyCopyIsKeptThoughItsManifestPassesForTorn(t *testing.T) {
	c := startLoaded(t, 1)
	n := c.Node(1)
	n.Kill()
	before, _ := filepath.Glob(filepath.Join(n.Dir, tables))
	manifests, _ := filepath.Glob(filepath.Join(n.Dir, "store/MANIFEST-*"))
	sound, err := os.ReadFile(manifests[0])
	must(t, err)
	// Only the first record is left, which names no file.
	must(t, os.WriteFile(manifests[0], sound[:7+binary.LittleEndian.Uint16(sound[4:])+1], 0o600))
	n.Start()
	n.AwaitExit()
	for _, path := range before {
		_, err := os.Stat(path)
		must(t, err)
	}
	must(t, os.WriteFile(manifests[0], sound, 0o600))
	n.Start()
	awaitLeading(t, n, true)
	if got := n.Connect().Int(scan); got != rows {
		t.Fatalf("%d rows", got)
	}
}

// health returns what a node tells its peers about its disk.
func health(t *testing.T, n *testcluster.Node) (h struct {
	Voting       bool
	Unrestorable []int
}) {
	t.Helper()
	response, err := http.Get(n.HTTP + "/health")
	must(t, err)
	defer response.Body.Close()
	must(t, json.NewDecoder(response.Body).Decode(&h))
	return h
}

// A drain takes the shards out of the node's assignments at once, long before they have moved.
func TestADrainedNodeKeepsADamagedStoreThatItsShardNeeds(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Shards: 1})
	conn := c.Node(1).Connect()
	traffic.Load(conn, rows)
	holder := func(i int) *testcluster.Node {
		return c.Node(int(conn.Int(fmt.Sprintf("SELECT replicas[%d] FROM ledgerline.shards", i))))
	}
	faulty, sound, absent := holder(1), holder(2), holder(3)
	conn = sound.Connect()
	coldRows(t, c, faulty)
	for _, n := range c.Nodes {
		n.Point("replica.send-snapshot").Hold()
	}
	absent.Pause()
	corrupt(t, faulty, tables, 10, theRest)
	// The paused node may have had a role that the others must first take over.
	testcluster.Eventually(t, "the node to find its damage", func() error {
		err := conn.Try(scan)
		if !strings.Contains(faulty.Log(), "cannot be rebuilt until") {
			return fmt.Errorf("it has not; the scan gave %v", err)
		}
		return nil
	})
	awaitCode(t, conn, "", fmt.Sprintf("SELECT ledgerline.drain_node(%d)", faulty.ID))
	sound.Point("replica.send-snapshot").AwaitHeld()
	awaitCode(t, faulty.Connect(), "", "SELECT moving FROM ledgerline.nodes") // which reads the shard map afresh
	if len(health(t, faulty).Unrestorable) == 0 || strings.Contains(faulty.Log(), setAside) {
		t.Error("the node no longer counts the shard as its own")
	}
	awaitCode(t, conn, "", "UPDATE orders SET note = 'two of three' WHERE id = 1")
	absent.Resume()
	for _, n := range c.Nodes {
		n.Point("replica.send-snapshot").Release()
	}
}

// Its peers call themselves sound, but nothing has read their files yet.
func TestDamagedFilesAreKeptUntilTheNodeHasCaughtUp(t *testing.T) {
	c := startLoaded(t, 3)
	faulty, peers := c.Node(1), c.Nodes[1:]
	for _, n := range peers {
		n.Point("replica.send-snapshot").Hold()
	}
	faulty.Kill()
	corrupt(t, faulty, "store/MANIFEST-*", 10, 8)
	faulty.Start()
	awaitLog(t, faulty, setAside)
	faulty.AwaitServing()
	faulty.Point("node.before-discard").AwaitHits(2)
	if _, err := os.Stat(filepath.Join(faulty.Dir, "damaged")); err != nil {
		t.Error(err)
	}
	for _, n := range peers {
		n.Point("replica.send-snapshot").Release()
	}
	awaitDiscarded(t, faulty)
}

// A build writes its files on one node, and copies them to the others.
func TestADamagedFileOfABuildReachesNoStore(t *testing.T) {
	c := startLoaded(t, 3)
	for _, n := range c.Nodes {
		n.Point("backfill.written").Hold()
	}
	built := c.Node(1).Connect().Go("CREATE INDEX by_hash ON orders (md5(id::text), repeat(md5(id::text), 30))")
	var faulty *testcluster.Node
	testcluster.Eventually(t, "a node to have written its files", func() error {
		for _, faulty = range c.Nodes {
			if faulty.Point("backfill.written").Held() > 0 {
				return nil
			}
		}
		return errors.New("none has")
	})
	paths, _ := filepath.Glob(filepath.Join(faulty.Dir, "backfill/load-*/*.sst"))
	for _, path := range paths {
		pattern, _ := filepath.Rel(faulty.Dir, path)
		if info, err := os.Stat(path); err == nil {
			corrupt(t, faulty, pattern, info.Size()/3, 4) // an ingest reads the first block and the last
		}
	}
	for _, n := range c.Nodes {
		n.Point("backfill.written").Release()
	}
	must(t, <-built)
	if got := c.Node(2).Connect().Int("SELECT count(*) FROM orders WHERE md5(id::text) >= ''"); got != rows {
		t.Errorf("%d rows", got)
	}
	for _, n := range c.Nodes {
		if strings.Contains(n.Log(), "the store is damaged") {
			t.Errorf("node %d ingested the file", n.ID)
		}
	}
}

// Nothing reads the damaged block: it is in the middle of an index, which no statement uses.
func TestDamageToIdleDataIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn, faulty := c.Node(2).Connect(), c.Node(1)
	traffic.Load(conn, rows)
	conn.Do("CREATE INDEX by_hash ON orders (md5(id::text), md5((-id)::text))")
	testcluster.Eventually(t, "a file of the index", func() error {
		err := os.ErrNotExist
		paths, _ := filepath.Glob(filepath.Join(faulty.Dir, tables))
		for _, path := range paths {
			if info, _ := os.Stat(path); info != nil && info.Size() > 100<<10 {
				corrupt(t, faulty, filepath.Join("store", filepath.Base(path)), info.Size()/2, 4)
				err = nil
			}
		}
		return err
	})
	for _, n := range c.Nodes {
		n.SetFault("node.scrub-now", true)
	}
	awaitLog(t, faulty, setAside)
	awaitLeading(t, faulty, true)
	awaitDiscarded(t, faulty)
	for _, n := range c.Nodes[1:] {
		if strings.Contains(n.Log(), "the store is damaged") {
			t.Errorf("node %d took a sound file for damaged", n.ID)
		}
	}
}
