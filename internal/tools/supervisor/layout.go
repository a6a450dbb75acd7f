package supervisor

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

const (
	defaultNodes         = 3
	defaultShardsPerNode = 4
	maxNodes             = 2000
)

// Free ports are chosen below the kernel's ephemeral range. Otherwise an outgoing connection
// could take a dead node's port before the node restarts.
const (
	lowestFreePort  = 10_000
	highestFreePort = 16_384 // where that range begins on some systems
	portAttempts    = 1000
)

// A layout is what must stay the same for a directory's cluster to come back.
type layout struct {
	Nodes  int  `json:"nodes"`
	Shards int  `json:"shards"`
	Port   int  `json:"port"`
	Secure bool `json:"secure,omitempty"`
}

func (c *Cluster) layoutPath() string { return filepath.Join(c.Dir, "layout.json") }

func (c *Cluster) unfoundedPath() string { return filepath.Join(c.Dir, "unfounded") }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// resolveLayout returns the directory's layout, or a new one if it has none.
func (c *Cluster) resolveLayout(options Options) (layout, error) {
	var old layout
	if text, err := os.ReadFile(c.layoutPath()); err == nil {
		if err := json.Unmarshal(text, &old); err != nil {
			return old, fmt.Errorf("%s: %w", c.layoutPath(), err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return old, err
	}

	l := layout{Nodes: cmp.Or(options.Nodes, old.Nodes, defaultNodes), Port: cmp.Or(options.Port, old.Port, options.DefaultPort)}
	l.Secure = options.Secure || old.Secure
	l.Shards = cmp.Or(options.Shards, old.Shards, defaultShardsPerNode*l.Nodes)
	switch {
	case l.Nodes < 1 || l.Nodes > maxNodes:
		return l, fmt.Errorf("the number of nodes must be from 1 to %d", maxNodes)
	case l.Shards < 1:
		return l, errors.New("there must be at least one shard")
	case l.Port < 0 || l.Port+l.Nodes-1 > math.MaxUint16:
		return l, fmt.Errorf("%d to %d are not all valid ports", l.Port, l.Port+l.Nodes-1)
	case old != layout{} && l.Secure != old.Secure:
		return l, fmt.Errorf("%s holds a cluster that was made without --secure, and that cannot change", c.Dir)
	case old != layout{} && l != old:
		return l, fmt.Errorf("%s holds a cluster with --nodes %d --shards %d --port %d, and those cannot change",
			c.Dir, old.Nodes, old.Shards, old.Port)
	case l.Port == 0:
		ports, err := ReservePorts(l.Nodes)
		if err != nil {
			return l, err
		}
		l.Port, c.reservations = ports.First, append(c.reservations, ports)
	}
	for port := l.Port; port < l.Port+l.Nodes; port++ {
		if inUse(port) {
			return l, fmt.Errorf("port %d is in use", port)
		}
	}
	if old == (layout{}) {
		if err := os.WriteFile(c.unfoundedPath(), nil, 0o600); err != nil {
			return l, err
		}
	}
	return l, replaceFile(c.layoutPath(), l)
}

// Ports are consecutive ports that ReservePorts gives to no one else, in any
// process, until they are closed.
type Ports struct {
	First  int
	guards []net.PacketConn
}

// ReservePorts finds count free TCP ports. It marks them as taken by holding as many UDP ports
// in the range above, so the ports themselves stay free for the nodes.
func ReservePorts(count int) (*Ports, error) {
	for range portAttempts {
		ports := &Ports{First: lowestFreePort + rand.IntN(highestFreePort-lowestFreePort-count)}
		for port := ports.First; port < ports.First+count && !inUse(port); port++ {
			if guard, err := net.ListenPacket("udp", loopback(port+highestFreePort-lowestFreePort)); err == nil {
				ports.guards = append(ports.guards, guard)
			}
		}
		if len(ports.guards) == count {
			return ports, nil
		}
		_ = ports.Close()
	}
	return nil, fmt.Errorf("found no %d free ports in a row", count)
}

// Close gives the ports up.
func (p *Ports) Close() (err error) {
	for _, guard := range p.guards {
		err = errors.Join(err, guard.Close())
	}
	return err
}

// inUse tries to connect rather than to listen: a child that is being forked
// would hold a copy of the listener for a moment after it was closed.
func inUse(port int) bool {
	conn, err := net.DialTimeout("tcp", loopback(port), probeTimeout)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// DSN returns the connection string of the node at address.
func DSN(address string) string {
	return "postgres://ledgerline@" + address + "/ledgerline?sslmode=disable"
}

// node returns the i'th node, from 0.
func (l layout) node(i int, clusterDir string, options Options) *Node {
	var founders []string
	for founder := range l.Nodes {
		founders = append(founders, loopback(l.Port+founder))
	}
	dir := filepath.Join(clusterDir, fmt.Sprintf("n%d", i+1))
	argv := []string{
		options.Binary, "start", "--dir", dir, "--listen", founders[i],
		"--join", strings.Join(founders, ","), "--shards", strconv.Itoa(l.Shards),
	}
	return &Node{
		Description: Description{
			ID:   i + 1,
			Dir:  dir,
			HTTP: "http://" + founders[i],
			DSN:  DSN(founders[i]),
			Argv: slices.Concat(argv, options.Flags),
		},
		LogPath:  dir + ".log",
		launcher: options.Launcher,
		env:      slices.Concat(os.Environ(), options.Env, []string{fmt.Sprint("GOMAXPROCS=", l.processors())}), // the first setting counts
	}
}

// processors returns how many goroutines each node should run at once. A node
// that took all the machine's cores for its own would wake a thread for every
// message, only for it to wait for a core. One that had only its share would be
// the bottleneck whenever an fsync, a flush or a compaction took part of that, while
// cores stood idle. So it gets two more than its share. Further ones cost CPU, and do not raise the peak.
func (l layout) processors() int {
	cores := runtime.GOMAXPROCS(0)
	return min(cores, cores/l.Nodes+2)
}
