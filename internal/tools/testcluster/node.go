package testcluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/supervisor"
)

// A Node is one node of a Cluster. Kill, Stop, Running, Paused, Ready, PID
// and Log are those of the supervisor's node.
type Node struct {
	*supervisor.Node
	t testing.TB
}

// Start starts a dead node, without waiting for it to be ready.
func (n *Node) Start() {
	n.t.Helper()
	check(n.t, n.Node.Start())
}

// Restart kills the node if it is running, starts it, and waits until it is ready.
func (n *Node) Restart() {
	n.t.Helper()
	n.Kill()
	n.Start()
	n.AwaitReady()
}

// StartWith starts a dead node with a fault switch that is on from the start, for this once.
func (n *Node) StartWith(name string) {
	n.t.Helper()
	argv := n.Argv
	n.Argv = slices.Concat([]string{"/usr/bin/env", fault.Variable + "=" + name}, argv)
	n.Start()
	n.Argv = argv
}

// RestartWith is Restart with such a switch.
func (n *Node) RestartWith(name string) {
	n.t.Helper()
	n.Kill()
	n.StartWith(name)
	n.AwaitReady()
}

// Found starts a dead node that has an empty directory, has it found a cluster, and waits until it is ready.
func (n *Node) Found() {
	n.t.Helper()
	n.Start()
	check(n.t, n.Init(n.t.Context()))
	n.AwaitReady()
}

// Pause stops the node's process, and returns once it has stopped.
func (n *Node) Pause() {
	n.t.Helper()
	n.Signal(syscall.SIGSTOP)
	n.AwaitPaused()
}

// Resume lets a paused node go on.
func (n *Node) Resume() { n.Signal(syscall.SIGCONT) }

// AwaitServing waits until the node serves SQL. It may have yet to catch up.
func (n *Node) AwaitServing() {
	n.t.Helper()
	n.awaitAlive("serve", n.Serves)
}

// AwaitReady waits until the node serves SQL and has caught up.
func (n *Node) AwaitReady() {
	n.t.Helper()
	n.awaitAlive("be ready", n.Ready)
}

// AwaitPaused waits until the node's process has stopped.
func (n *Node) AwaitPaused() {
	n.t.Helper()
	n.awaitAlive("pause", n.Paused)
}

// AwaitExit waits until the node's process has ended.
func (n *Node) AwaitExit() {
	n.t.Helper()
	n.await("exit", func() bool { return !n.Running() })
}

// awaitTimeQuorum waits while the node votes in etcd, but is not in the time quorum. A founder that was slow
// to register joins that a second later, and until then the cluster would not outlast the loss of another.
func (n *Node) awaitTimeQuorum() {
	n.t.Helper()
	n.await("join the time quorum", func() bool {
		m, err := scrape.Metrics(n.t.Context(), n.DSN)
		return err == nil && (m["ledgerline_clock_epoch"] == 0 || m["ledgerline_clock_member"] >= m[`ledgerline_role{role="etcd-voter"}`])
	})
}

func (n *Node) await(what string, done func() bool) {
	n.t.Helper()
	Eventually(n.t, fmt.Sprintf("node %d to %s", n.ID, what), func() error {
		if !done() {
			return errors.New("it never did")
		}
		return nil
	})
}

// awaitAlive is await, but fails at once if the node exits.
func (n *Node) awaitAlive(what string, done func() bool) {
	n.t.Helper()
	n.await(what, func() bool { return !n.Running() || done() })
	if !n.Running() {
		n.t.Fatalf("node %d was to %s, but it has exited", n.ID, what)
	}
}

// Metric returns a metric's value, summed over its labels.
func (n *Node) Metric(name string) float64 {
	n.t.Helper()
	metrics, err := scrape.Metrics(n.t.Context(), n.DSN)
	check(n.t, err)
	return metrics[name]
}

func (n *Node) request(method, path string) []byte {
	n.t.Helper()
	body, err := n.Request(method, path, WaitTimeout)
	check(n.t, err)
	return body
}

// A Disk is a copy of a node's directory.
type Disk struct{ dir string }

// CopyDisk copies the node's directory as a crash at this moment would leave
// it. A running node is paused meanwhile.
func (n *Node) CopyDisk() Disk {
	n.t.Helper()
	if n.Running() && !n.Paused() {
		n.Pause()
		defer n.Resume()
	}
	disk := Disk{dir: n.t.TempDir()}
	check(n.t, os.CopyFS(disk.dir, os.DirFS(n.Dir)))
	return disk
}

// WipeDisk leaves a dead node with no directory.
func (n *Node) WipeDisk() {
	n.t.Helper()
	if n.Running() {
		n.t.Fatalf("node %d must be dead before its disk is changed", n.ID)
	}
	check(n.t, os.RemoveAll(n.Dir))
}

// RestoreDisk replaces a dead node's directory with a copy.
func (n *Node) RestoreDisk(disk Disk) {
	n.t.Helper()
	n.WipeDisk()
	check(n.t, os.CopyFS(n.Dir, os.DirFS(disk.dir)))
}

// Foreign returns a server that is no node, such as a PostgreSQL, as a Node that can only be connected to.
func Foreign(t testing.TB, dsn string) *Node {
	return &Node{t: t, Node: &supervisor.Node{Description: supervisor.Description{DSN: dsn}}}
}
