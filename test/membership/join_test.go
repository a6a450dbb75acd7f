package membership

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
)

func TestNodesJoinAndKeepTheirIDs(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{})
	fourth := c.Add(c.Node(3), "--zone", "east")
	fourth.Restart()
	l.write(fourth)
	fifth := c.Add(fourth) // any node will do, though it has no etcd
	fifth.Restart()
	l.write(fifth)

	fourth.Kill()
	fourth.WipeDisk()
	fourth.Restart()
	l.write(fourth)
	got := fifth.Connect().Rows("SELECT id, address, zone FROM ledgerline.nodes WHERE id > 3 ORDER BY id")
	if want := fmt.Sprintf("[4|%s|east 5|%s|]", fourth.Address(), fifth.Address()); fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestLoneNodeMayMoveToAnotherPort(t *testing.T) {
	t.Parallel()
	c, l := start(t, testcluster.Options{Nodes: 1})
	c.Node(1).Kill()
	moved := c.Add(c.Node(1))
	moved.Argv = []string{moved.Argv[0], "start", "--dir", c.Node(1).Dir, "--listen", moved.Address()}
	moved.Restart()
	l.write(moved)
}

func TestOperatorsOwnEtcd(t *testing.T) {
	t.Parallel()
	etcd := []string{"--etcd", "http://" + controltest.Start(t).Address}
	c, l := start(t, testcluster.Options{Flags: etcd})
	c.Node(1).Kill()
	c.Node(1).WipeDisk()
	c.Node(1).Start()
	c.Node(1).AwaitServing()
	l.write(c.Node(1))
	c.Add(c.Node(2), etcd...).Restart()
	for _, n := range c.Nodes {
		l.check(n)
		if _, err := os.Stat(filepath.Join(n.Dir, control.EtcdDir)); err == nil {
			t.Errorf("node %d embeds an etcd", n.ID)
		}
	}
}
