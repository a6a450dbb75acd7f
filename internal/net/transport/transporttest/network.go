// Package transporttest connects real transports within one test process.
package transporttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/net/transport"
)

// A Network is a set of nodes on loopback that can be cut off from each other.
type Network struct {
	// Cluster is random, as a port that one test lets go may pass to another.
	Cluster uint64
	// NoFalseSuspicion is given to the transports that start from now on. On busy cores a
	// node of this process can be silent for long enough to be suspected.
	NoFalseSuspicion bool
	// Detours lets those transports reach a peer through a third, and lets Sever cut their links.
	Detours bool
	t       testing.TB

	mu        sync.RWMutex
	addresses map[base.NodeID]string
	isolated  map[base.NodeID]bool
	blocked   map[[2]base.NodeID]bool
	severed   sync.Map // has each [2]base.NodeID

	// Pause, in nanoseconds, comes before each read of a node. That bounds the rate of each connection.
	Pause atomic.Int64
}

// slowBytes is the most that one read takes while there is a Pause.
const slowBytes = 32 << 10

type slowListener struct {
	net.Listener
	pause *atomic.Int64
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l.pause}, err
}

type slowConn struct {
	net.Conn
	pause *atomic.Int64
}

func (c slowConn) Read(p []byte) (int, error) {
	if pause := c.pause.Load(); pause > 0 {
		time.Sleep(time.Duration(pause))
		p = p[:min(len(p), slowBytes)]
	}
	return c.Conn.Read(p)
}

// NewNetwork returns a network with no nodes.
func NewNetwork(t testing.TB) *Network {
	return &Network{Cluster: rand.Uint64(), t: t, addresses: map[base.NodeID]string{}, isolated: map[base.NodeID]bool{}, blocked: map[[2]base.NodeID]bool{}}
}

// Start returns a serving transport for the node. Closing it stops the node,
// and Start then restarts it. It is closed when the test ends.
func (n *Network) Start(id base.NodeID) *transport.Transport {
	n.t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addresses[id] = l.Addr().String()
	resolve := func(ctx context.Context, to base.NodeID) (string, error) {
		if n.isBlocked(id, to) {
			return "", fmt.Errorf("node %d cannot connect to node %d", id, to)
		}
		return n.Resolve(ctx, to)
	}
	cfg := transport.Config{Self: id, Cluster: n.Cluster, Resolve: resolve, Cut: n.isCut, NoFalseSuspicion: n.NoFalseSuspicion}
	if n.Detours {
		cfg.MayDetour, cfg.Dial = func() bool { return true }, n.severableDial(id)
	}
	t := transport.New(cfg)
	t.Serve(slowListener{l, &n.Pause})
	n.t.Cleanup(t.Close)
	return t
}

// Isolate silences all traffic to and from the node, or lets it flow again.
func (n *Network) Isolate(id base.NodeID, isolated bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isolated[id] = isolated
}

// Block keeps one node from opening new connections to another, as a firewall does. The other can still call it.
func (n *Network) Block(from, to base.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blocked[[2]base.NodeID{from, to}] = true
}

func (n *Network) isBlocked(from, to base.NodeID) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.blocked[[2]base.NodeID{from, to}]
}

// Resolve returns the address at which the node was last started.
func (n *Network) Resolve(_ context.Context, id base.NodeID) (string, error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if address, ok := n.addresses[id]; ok {
		return address, nil
	}
	return "", fmt.Errorf("node %d was never started", id)
}

func (n *Network) isCut(from, to base.NodeID) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.isolated[from] || n.isolated[to]
}
