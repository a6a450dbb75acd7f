package main

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/tools/supervisor"
)

const (
	chunkBytes = 64 << 10
	// maxChunks bounds what is on its way in one direction of a connection.
	maxChunks = 1024
	// healPoll is how soon traffic resumes after a partition.
	healPoll = 5 * time.Millisecond
	// Jitter is log-normal. With -round-trip 1ms and -jitter 2ms, this gives about the p50 and p99 of shared virtual machines.
	jitterSigma = 1.4
)

// A network makes the nodes reach each other through TCP proxies, which delay every byte and can slow
// one node down or cut it off. That includes etcd's traffic. Clients still connect directly. The proxies
// last as long as the process.
type network struct {
	nodes []*supervisor.Node
	delay time.Duration

	cut, slow atomic.Pointer[supervisor.Node]

	mu     sync.Mutex
	owners map[[2]int]*supervisor.Node
	readAt time.Time
}

func newNetwork(nodes []*supervisor.Node, delay time.Duration) (*network, error) {
	n := &network{nodes: nodes, delay: delay}
	var relays []string
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		relays = append(relays, listener.Addr().String())
		go n.relay(listener, node)
	}
	for i, node := range nodes {
		node.Argv[slices.Index(node.Argv, "--join")+1] = strings.Join(relays, ",")
		node.Argv = append(node.Argv, "--advertise", relays[i])
	}
	return n, nil
}

func (n *network) relay(listener net.Listener, target *supervisor.Node) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			callee, err := net.Dial("tcp", strings.TrimPrefix(target.HTTP, "http://"))
			if err != nil {
				caller.Close()
				return
			}
			accepted := time.Now()
			dialer := sync.OnceValue(func() *supervisor.Node { return n.dialer(caller, accepted) })
			touches := func(node *supervisor.Node) bool { return node != nil && (node == target) != (node == dialer()) }
			go n.copy(caller, callee, touches)
			n.copy(callee, caller, touches)
		}()
	}
}

// dialer returns the node that made a connection, or nil if Linux's /proc does not show it. Reading that
// is slow, so one reading serves all the connections that were accepted before it.
func (n *network) dialer(conn net.Conn, accepted time.Time) *supervisor.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.readAt.Before(accepted) {
		n.readAt = time.Now()
		n.owners = socketOwners(n.nodes)
	}
	return n.owners[[2]int{conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port}]
}

// socketOwners returns the node that has each TCP socket, by its local and its remote port.
func socketOwners(nodes []*supervisor.Node) map[[2]int]*supervisor.Node {
	byLink := map[string]*supervisor.Node{}
	for _, node := range nodes {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID()))
		for _, file := range files {
			link, _ := os.Readlink(file)
			byLink[link] = node
		}
	}
	const localField, remoteField, inodeField = 1, 2, 9
	port := func(address string) int {
		_, hex, _ := strings.Cut(address, ":")
		number, _ := strconv.ParseUint(hex, 16, 16)
		return int(number)
	}
	owners := map[[2]int]*supervisor.Node{}
	sockets, _ := os.ReadFile("/proc/net/tcp")
	for line := range strings.Lines(string(sockets)) {
		fields := strings.Fields(line)
		if len(fields) > inodeField && byLink["socket:["+fields[inodeField]+"]"] != nil {
			owners[[2]int{port(fields[localField]), port(fields[remoteField])}] = byLink["socket:["+fields[inodeField]+"]"]
		}
	}
	return owners
}

// copy copies one direction of a connection between two nodes, and delays each chunk.
func (n *network) copy(from, to net.Conn, touches func(*supervisor.Node) bool) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, maxChunks)
	defer close(chunks)
	go func() {
		defer to.Close()
		for more := true; more; {
			var c chunk
			c, more = <-chunks
			time.Sleep(time.Until(c.due))
			for touches(n.cut.Load()) { // the end of the connection is held back too
				time.Sleep(healPoll)
			}
			_, _ = to.Write(c.data) // the other direction's read fails too, and ends both
		}
	}()
	for buffer := make([]byte, chunkBytes); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		due := time.Now().Add(n.delay + time.Duration(math.Exp(jitterSigma*(rand.NormFloat64()-jitterSigma/2))*float64(*jitter/2)))
		if touches(n.slow.Load()) {
			due = due.Add(*slowness / 2)
		}
		chunks <- chunk{due, bytes.Clone(buffer[:size])}
	}
}
