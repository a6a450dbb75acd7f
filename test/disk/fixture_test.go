package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const rows = 2000

func startLoaded(t *testing.T, nodes int, flags ...string) *testcluster.Cluster {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Flags: flags})
	traffic.Load(c.Node(1).Connect(), rows)
	return c
}

// startTraffic fails the test at any error but those of a node that has died.
func startTraffic(t *testing.T, nodes ...*testcluster.Node) *traffic.Traffic {
	return traffic.Start(t, traffic.Options{Rows: rows, Nodes: nodes, Faults: true})
}

// awaitLeading waits until a node leads some shard, or none. A node leads only
// once it has caught up.
func awaitLeading(t *testing.T, n *testcluster.Node, want bool) {
	t.Helper()
	testcluster.Eventually(t, fmt.Sprintf("node %d's leading to be %v", n.ID, want), func() error {
		conn, err := n.Dial(t.Context())
		if err != nil {
			return err
		}
		defer conn.Close(t.Context())
		var shardsLed int
		err = conn.QueryRow(t.Context(), "SELECT count(*) FROM ledgerline.shards WHERE leader = $1 OR leader IS NULL", n.ID).Scan(&shardsLed)
		if err == nil && (shardsLed > 0) != want {
			err = fmt.Errorf("it leads %d shards", shardsLed)
		}
		return err
	})
}

func awaitLog(t *testing.T, n *testcluster.Node, text string) {
	t.Helper()
	testcluster.Eventually(t, "a line in the log", func() error {
		if !strings.Contains(n.Log(), text) {
			return fmt.Errorf("node %d has not said %q", n.ID, text)
		}
		return nil
	})
}

// awaitCode repeats a statement until it ends with a code, or with "" succeeds.
func awaitCode(t *testing.T, conn *testcluster.Conn, want pgerr.Code, sql string) {
	t.Helper()
	testcluster.Eventually(t, fmt.Sprintf("%q to end with code %q", sql, want), func() error {
		if err := conn.Try(sql); testcluster.Code(err) != want || want == "" && err != nil {
			return fmt.Errorf("it ended with %v", err)
		}
		return nil
	})
}

// corrupt overwrites a stretch of each of a node's files that match a pattern.
func corrupt(t *testing.T, n *testcluster.Node, pattern string, offset, length int64) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(n.Dir, pattern))
	if len(paths) == 0 {
		t.Fatalf("node %d has no %s", n.ID, pattern)
	}
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if os.IsNotExist(err) {
			continue // a running node has just deleted it
		}
		must(t, err)
		info, err := file.Stat()
		must(t, err)
		_, err = file.WriteAt([]byte(strings.Repeat("\xa5", int(max(0, min(length, info.Size()-offset))))), offset)
		must(t, err)
		must(t, file.Close())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
