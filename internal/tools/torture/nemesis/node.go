package nemesis

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/torture/history"
)

const requestTimeout = time.Second

// A Node is a node's processes, and whether the present one is meant to be alive.
type Node struct {
	*supervisor.Node
	recorder *history.Recorder
	stages   []string // copies of its disk from while the cluster grew

	mutex        sync.Mutex
	exitExpected bool // it was killed, or told to kill itself
	absent       bool // it has yet to join, or was taken away, and the end of a fault does not restart it
}

// Crash kills the node, if it is running.
func (n *Node) Crash() {
	n.expectExit()
	n.Kill()
}

func (n *Node) expectExit() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.noteExit()
	n.exitExpected = true
}

// EnsureRunning starts the node, unless it is running.
func (n *Node) EnsureRunning() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ensureRunning()
}

func (n *Node) ensureRunning() {
	if n.absent || n.Running() {
		return
	}
	n.noteExit()
	n.exitExpected = false
	if err := n.Start(); err != nil {
		n.recorder.Incident("exit", "node %d cannot be started: %v", n.ID, err)
	}
}

// ShutDown stops the node cleanly.
func (n *Node) ShutDown() {
	n.expectExit()
	n.Stop()
}

// Leave kills the node, if it is running, and keeps it down until Enter.
func (n *Node) Leave() {
	n.mutex.Lock()
	n.noteExit()
	n.exitExpected, n.absent = true, true
	n.mutex.Unlock()
	n.Kill()
}

// Enter starts a node that is absent.
func (n *Node) Enter() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.absent = false
	n.ensureRunning()
}

// Absent reports whether the node has yet to join, or has left.
func (n *Node) Absent() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.absent
}

// RestartIfExited restarts a node that has ended by itself, as an operator's supervisor would.
func (n *Node) RestartIfExited() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.exitExpected {
		n.ensureRunning()
	}
}

func (n *Node) noteExit() {
	if !n.exitExpected && !n.Running() {
		n.recorder.Incident("exit", "node %d ended by itself: %s", n.ID, n.LogTail(3))
	}
}

// Serving reports whether the node holds a lease, without waiting for a paused one.
func (n *Node) Serving() bool { return n.Running() && !n.Paused() && n.Serves() }

// Suspend pauses the node.
func (n *Node) Suspend() { n.Signal(syscall.SIGSTOP) }

// Resume lets a paused node go on.
func (n *Node) Resume() { n.Signal(syscall.SIGCONT) }

// On turns fault switches on in the node's present process.
func (n *Node) On(switches ...string) error {
	for _, name := range switches {
		if _, err := n.request(http.MethodPut, "/fault/switches/"+name); err != nil {
			return err
		}
	}
	return nil
}

// Off turns fault switches off.
func (n *Node) Off(switches ...string) {
	for _, name := range switches {
		n.heal(http.MethodDelete, "/fault/switches/"+name)
	}
}

// TryOff turns off a switch that does no harm if it stays on. Unlike Off, it leaves a node
// alone that some fault has paused or killed.
func (n *Node) TryOff(name string) { _, _ = n.request(http.MethodDelete, "/fault/switches/"+name) }

// Arm says what is to happen to whoever reaches a point.
func (n *Node) Arm(point, action string) error {
	_, err := n.request(http.MethodPut, "/fault/points/"+point+"?do="+action)
	return err
}

// Disarm lets everyone pass a point.
func (n *Node) Disarm(point string) {
	n.heal(http.MethodPut, "/fault/points/"+point+"?do=pass")
	n.Resume()
}

// A Point says how often a place in the node's present process was reached, and
// how many wait there.
type Point struct{ Hits, Held int }

// Point looks at a point.
func (n *Node) Point(name string) (point Point, err error) {
	body, err := n.request(http.MethodGet, "/fault/points/"+name)
	if err != nil {
		return point, err
	}
	return point, json.Unmarshal(body, &point)
}

// heal sends a request that ends a fault. If the node does not answer in time, heal restarts
// it, because a new process has no faults.
func (n *Node) heal(method, path string) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	healed := Await(ctx, func() bool {
		n.Resume()
		_, err := n.request(method, path)
		return err == nil || !n.Running()
	})
	if !healed {
		n.Crash()
		n.EnsureRunning()
	}
}

func (n *Node) request(method, path string) ([]byte, error) {
	return n.Request(method, path, requestTimeout)
}
