package testcluster

import (
	"fmt"
	"path/filepath"
	"strings"

	"ledgerline/internal/tools/supervisor"
)

// Address returns the address at which the node serves everything.
func (n *Node) Address() string { return n.HTTP[strings.LastIndexByte(n.HTTP, '/')+1:] }

// Add returns a new node, not yet started, that is to join through the given
// one. The flags are added to its "ledgerline start".
func (c *Cluster) Add(through *Node, flags ...string) *Node {
	t := through.t
	t.Helper()
	ports, err := supervisor.ReservePorts(1)
	check(t, err)
	address, dir := fmt.Sprint("127.0.0.1:", ports.First), filepath.Join(t.TempDir(), "added")
	argv := []string{Binary(t), "start", "--dir", dir, "--listen", address, "--join", through.Address()}
	n := &Node{t: t, Node: &supervisor.Node{
		Description: supervisor.Description{
			ID: len(c.Nodes) + 1, Dir: dir, HTTP: "http://" + address, DSN: supervisor.DSN(address), Argv: append(argv, flags...),
		},
		LogPath: filepath.Join(filepath.Dir(c.Nodes[0].LogPath), fmt.Sprintf("n%d.log", len(c.Nodes)+1)),
	}}
	t.Cleanup(func() {
		n.Kill() // before its directory goes
		_ = ports.Close()
	})
	c.Nodes = append(c.Nodes, n)
	return n
}

// AddSecond grows a cluster of one. That takes a restart of the first node, with the new one in its --join.
func (c *Cluster) AddSecond() *Node {
	first := c.Node(1)
	first.t.Helper()
	second := c.Add(first)
	second.Start()
	first.Argv = append(first.Argv, "--join", second.Address())
	first.Restart()
	second.AwaitReady()
	return second
}
