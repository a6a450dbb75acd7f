package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

// A changed byte leaves etcd's pages well formed. A member that started from
// them would serve a wrong catalog, and hand it to the others.
func TestAChangedValueInEtcdSpreadsNowhere(t *testing.T) {
	t.Parallel()
	for _, damage := range []struct{ name, pattern, from, to, says string }{
		{"database", "etcd/member/snap/db", `"orders"`, `"ordert"`, "node started"}, // a start does not read it
		{"checkpoint", "etcd/checkpoint-*", `"peerURLs"`, `"peerURLt"`, "fails its checksum"},
		{"log", "etcd/member/wal/*.wal", `"orders"`, `"ordert"`, "etcd's files are damaged"},
	} {
		t.Run(damage.name, func(t *testing.T) {
			c := startLoaded(t, 3)
			for _, victim := range c.Nodes {
				for _, n := range c.Nodes {
					n.Stop()
				}
				paths, _ := filepath.Glob(filepath.Join(victim.Dir, damage.pattern))
				changed := false
				for _, path := range paths {
					sound, err := os.ReadFile(path)
					must(t, err)
					changed = changed || bytes.Contains(sound, []byte(damage.from))
					must(t, os.WriteFile(path, bytes.ReplaceAll(sound, []byte(damage.from), []byte(damage.to)), 0))
				}
				if !changed {
					t.Fatalf("node %d has no %s in %s", victim.ID, damage.from, damage.pattern)
				}
				for _, n := range c.Nodes {
					n.Start()
				}
				for _, n := range c.Nodes {
					n.AwaitReady()
					awaitCode(t, n.Connect(), "", scan)
				}
				awaitLog(t, victim, damage.says)
			}
		})
	}
}

// A record's offset that points beyond the file is a fault of memory, and not a panic. No goroutine of
// etcd's own can recover from that.
func TestAFaultOfMemoryInEtcdRestartsTheNode(t *testing.T) {
	const elementBytes, elements, offsetHighByte = 16, 16, 7 // a page's header is as long as an element
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	defer func() { // a crash in the log would fail the test
		n.Kill()
		must(t, os.Truncate(n.LogPath, 0))
	}()
	file, err := os.OpenFile(filepath.Join(n.Dir, "etcd", "member", "snap", "db"), os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()

	time.Sleep(2 * time.Second) // on an idle node, an entry meets the damage before a commit or a read does
	testcluster.Eventually(t, "a renewal of the node's lease to meet the damage", func() error {
		if !n.Running() {
			t.Fatal("the node has ended")
		} else if strings.Contains(n.Log(), "starting again") {
			return nil
		}
		info, err := file.Stat()
		must(t, err)
		for page := int64(2 * os.Getpagesize()); page < info.Size(); page += int64(os.Getpagesize()) {
			for i := range int64(elements) {
				_, err := file.WriteAt([]byte{0x10}, page+(i+1)*elementBytes+offsetHighByte)
				must(t, err)
			}
		}
		return errors.New("the node has neither ended nor restarted")
	})
	n.AwaitReady()
	awaitCode(t, n.Connect(), "", "CREATE TABLE IF NOT EXISTS later (id int PRIMARY KEY)")
}
