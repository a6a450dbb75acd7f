package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// A changed byte leaves etcd's pages well formed. A member that started from
// them would serve a wrong catalog, and hand it to the others.
func TestAChangedValueInEtcdSpreadsNowhere(t *testing.T) {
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
