package nemesis

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/supervisor"
	"ledgerline/internal/torture/history"
)

var web = &http.Client{Timeout: time.Second}

// A Node is a node's processes, and whether the present one is meant to be alive.
type Node struct {
	*supervisor.Node
	recorder *history.Recorder

	mutex  sync.Mutex
	doomed bool // it was killed, or told to kill itself
	absent bool // it has yet to join, or was taken away, and no fault's end brings it back
}

// Crash kills the node, if it is running.
func (n *Node) Crash() {
	n.doom()
	n.Kill()
}

func (n *Node) doom() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.noteExit()
	n.doomed = true
}

// Revive starts the node, unless it is running.
func (n *Node) Revive() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.revive()
}

func (n *Node) revive() {
	if n.absent || n.Running() {
		return
	}
	n.noteExit()
	n.doomed = false
	if err := n.Start(); err != nil {
		n.recorder.Incident("exit", "node %d cannot be started: %v", n.ID, err)
	}
}

// ShutDown stops the node cleanly.
func (n *Node) ShutDown() {
	n.doom()
	n.Stop()
}

// Leave kills the node, if it is running, and keeps it down until Enter.
func (n *Node) Leave() {
	n.mutex.Lock()
	n.noteExit()
	n.doomed, n.absent = true, true
	n.mutex.Unlock()
	n.Kill()
}

// Enter starts a node that is absent.
func (n *Node) Enter() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.absent = false
	n.revive()
}

// Absent reports whether the node has yet to join, or has left.
func (n *Node) Absent() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.absent
}

// Tend restarts a node that has ended by itself, as an operator's supervisor would.
func (n *Node) Tend() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.doomed {
		n.revive()
	}
}

func (n *Node) noteExit() {
	if !n.doomed && !n.Running() {
		n.recorder.Incident("exit", "node %d ended by itself: %s", n.ID, n.LogTail(3))
	}
}

// Serving reports whether the node holds a lease, without waiting for a paused one.
func (n *Node) Serving() bool { return n.Running() && !n.Paused() && n.Serves() }

// Suspend pauses the node.
func (n *Node) Suspend() { n.Signal(syscall.SIGSTOP) }

// Resume lets a paused node go on.
func (n *Node) Resume() { n.Signal(syscall.SIGCONT) }

// On throws switches in the node's present process.
func (n *Node) On(switches ...string) error {
	for _, name := range switches {
		if _, err := n.request(http.MethodPut, "/fault/switches/"+name); err != nil {
			return err
		}
	}
	return nil
}

// Off takes switches back.
func (n *Node) Off(switches ...string) {
	for _, name := range switches {
		n.insist(http.MethodDelete, "/fault/switches/"+name)
	}
}

// Drop takes back a switch that does no harm if it stays. Unlike Off, it leaves a
// node alone that some fault has paused or killed.
func (n *Node) Drop(name string) { _, _ = n.request(http.MethodDelete, "/fault/switches/"+name) }

// Arm says what is to happen to whoever reaches a point.
func (n *Node) Arm(point, action string) error {
	_, err := n.request(http.MethodPut, "/fault/points/"+point+"?do="+action)
	return err
}

// Disarm lets everyone pass a point.
func (n *Node) Disarm(point string) {
	n.insist(http.MethodPut, "/fault/points/"+point+"?do=pass")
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

// insist ends a fault one way or the other: a new process has none.
func (n *Node) insist(method, path string) {
	const mostTime = 10 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), mostTime)
	defer cancel()
	healed := Await(ctx, func() bool {
		n.Resume()
		_, err := n.request(method, path)
		return err == nil || !n.Running()
	})
	if !healed {
		n.Crash()
		n.Revive()
	}
}

func (n *Node) request(method, path string) ([]byte, error) {
	request, err := http.NewRequest(method, n.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	return io.ReadAll(response.Body)
}
