package supervisor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/nodehttp"
)

// stopGrace is how long a node has to shut down before it is killed.
const stopGrace = 15 * time.Second

// logTime is the form in which a node's own lines give the time.
const logTime = "2006/01/02 15:04:05"

// probeTimeout bounds a question to a node. A paused one accepts a connection and says nothing.
const probeTimeout = time.Second

// A Description says how to reach a node, and how to bring it back.
type Description struct {
	ID   int      `json:"id"`
	Dir  string   `json:"dir"`
	HTTP string   `json:"http"`
	DSN  string   `json:"dsn"`
	Argv []string `json:"argv"`
}

// A Node is one member of a Cluster, across all restarts of its process.
type Node struct {
	Description
	launcher     Launcher
	LogPath      string
	env          []string
	certifiedDSN string // logs in by the administrator's certificate, if the cluster is secure

	mu       sync.Mutex
	child    Process       // nil unless it is running
	exited   chan struct{} // closed when the latest child has ended
	paused   bool
	killed   bool // Signal has sent the latest child a SIGKILL
	started  time.Time
	pid      int  // of the latest process, ours or not
	external bool // that process is running, and someone else started it
}

// Start starts the node's process, without waiting for it to be ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.child != nil {
		return fmt.Errorf("node %d is running already", n.ID)
	}
	log, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	child, err := cmp.Or[Launcher](n.launcher, kernel{}).Launch(n.Argv, n.env, log)
	if err != nil {
		log.Close()
		return err
	}
	n.child, n.pid, n.external = child, child.PID(), false
	n.exited, n.started, n.killed = make(chan struct{}), time.Now(), false
	go n.watch(child, log)
	return nil
}

// watch follows child until it ends. It notes the end in the log, because a process that is killed
// cannot log that itself.
func (n *Node) watch(child Process, log *os.File) {
	defer log.Close()
	for running := true; running; {
		status, err := child.Wait()
		running = err == nil && status.Stopped()
		n.mu.Lock()
		n.paused = running
		if !running {
			fmt.Fprintf(log, "%s supervisor: process %d %s\n", time.Now().Format(logTime), child.PID(), n.ending(status, err))
			n.child = nil
			close(n.exited)
		}
		n.mu.Unlock()
	}
}

// ending says how the latest child ended, from what waiting for it returned.
func (n *Node) ending(status syscall.WaitStatus, err error) string {
	switch {
	case err != nil:
		return "was lost: " + err.Error()
	case status.Exited():
		return fmt.Sprint("exited with status ", status.ExitStatus())
	case status.Signal() == syscall.SIGKILL && n.killed:
		return "was killed by its supervisor"
	}
	return fmt.Sprintf("was ended by signal %d (%v)", status.Signal(), status.Signal())
}

// Signal signals the node's process, if it is running, and returns a channel
// that is closed once it is not.
func (n *Node) Signal(signal syscall.Signal) (exited <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.child == nil {
		gone := make(chan struct{})
		close(gone)
		return gone
	}
	switch signal {
	case syscall.SIGCONT:
		n.paused = false
	case syscall.SIGKILL:
		n.killed = true
	}
	n.child.Signal(signal)
	return n.exited
}

// Kill ends the node's process at once, as a crash would.
func (n *Node) Kill() { <-n.Signal(syscall.SIGKILL) }

// Stop asks the node's process to shut down, and kills it if it does not.
func (n *Node) Stop() {
	n.Signal(syscall.SIGTERM)
	select {
	case <-n.Signal(syscall.SIGCONT):
	case <-time.After(stopGrace):
		n.Kill()
	}
}

// Running reports whether the process last started is alive, paused or not.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.child != nil
}

// Paused reports whether the node's process is stopped by a signal.
func (n *Node) Paused() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.paused
}

// PID returns the id of the node's latest process.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pid
}

func (n *Node) sinceStart() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Since(n.started)
}

// Ready reports whether the node serves SQL, and has caught up since it started.
func (n *Node) Ready() bool {
	ready, _ := n.askReady()
	return ready
}

// Serves reports whether the node holds a lease, and so serves SQL, ready or not.
func (n *Node) Serves() bool {
	ready, whyNot := n.askReady()
	return ready || strings.Contains(whyNot, "serves SQL")
}

func (n *Node) askReady() (ready bool, whyNot string) {
	if _, err := n.Request(http.MethodGet, "/ready", probeTimeout); err != nil {
		return false, err.Error()
	}
	return true, ""
}

// Request calls the node's HTTP server as the administrator, and returns the body of a 200 OK.
func (n *Node) Request(method, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return n.asAdministrator().Do(ctx, method, path)
}

func (n *Node) asAdministrator() nodehttp.Node {
	return nodehttp.Node{DSN: cmp.Or(n.certifiedDSN, n.HTTP)}
}

// Init does what "ledgerline init" does, with --alone if the node has no --join.
func (n *Node) Init(ctx context.Context) error {
	return admin.Init(ctx, n.asAdministrator(), !slices.Contains(n.Argv, "--join"))
}

// status also finds a process that someone else started from the node's Argv.
func (n *Node) status() NodeStatus {
	if !n.Running() {
		pid, err := n.askPID()
		n.mu.Lock()
		if err == nil {
			n.pid, n.external = pid, true
		} else if !os.IsTimeout(err) {
			n.external = false
		}
		n.mu.Unlock()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return NodeStatus{Description: n.Description, PID: n.pid, Running: n.child != nil || n.external}
}

func (n *Node) askPID() (pid int, err error) {
	body, err := n.Request(http.MethodGet, "/pid", probeTimeout)
	if err == nil {
		err = json.Unmarshal(body, &pid)
	}
	return pid, err
}

// Log returns all that the node's processes have printed, and how each ended.
func (n *Node) Log() string {
	text, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// LogTail returns the last lines of Log.
func (n *Node) LogTail(count int) string {
	lines := strings.Split(strings.TrimSpace(n.Log()), "\n")
	return strings.Join(lines[max(0, len(lines)-count):], "\n")
}
