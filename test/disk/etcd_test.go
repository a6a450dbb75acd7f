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
	c := startLoaded(t, 3)
	for _, victim := range c.Nodes {
		for _, n := range c.Nodes {
			n.Stop()
		}
		path := filepath.Join(victim.Dir, "etcd", "member", "snap", "db")
		sound, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.ReplaceAll(sound, []byte(`"orders"`), []byte(`"ordert"`)), 0))
		for _, n := range c.Nodes {
			n.Start()
		}
		for _, n := range c.Nodes {
			n.AwaitReady()
			awaitCode(t, n.Connect(), "", scan)
		}
		awaitLog(t, victim, "fails its checksum")
	}
}
