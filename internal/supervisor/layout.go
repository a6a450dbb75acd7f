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
	"slices"
	"strconv"
	"strings"
)

const (
	defaultNodes         = 3
	defaultShardsPerNode = 4
	maxNodes             = 200
)

// Each node has a block of ports. The blocks lie below the range from which
// the kernel numbers outgoing connections, or else one of those could take a
// dead node's port before the node came back.
const (
	firstBlock = 10000
	blockCount = 1000
	blockSize  = 10

	peerOffset  = 0 // the node's etcd member takes the ports after this one
	httpOffset  = 3
	sqlOffset   = 4
	guardOffset = 9 // held by the supervisor, so that no other one picks the block
)

// A layout is what must stay the same for a directory's cluster to come back.
type layout struct {
	Shards int   `json:"shards"`
	Port   int   `json:"port"`
	Blocks []int `json:"blocks"` // the first port of each node's block
}

// settleLayout reads the directory's layout or makes one, and claims its ports.
func (c *Cluster) settleLayout(options Options) (layout, error) {
	var l layout
	path := filepath.Join(c.Dir, "layout.json")
	if text, err := os.ReadFile(path); err == nil {
		if err := json.Unmarshal(text, &l); err != nil {
			return l, fmt.Errorf("%s: %w", path, err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return l, err
	}

	nodes := cmp.Or(options.Nodes, len(l.Blocks), defaultNodes)
	shards := cmp.Or(options.Shards, l.Shards, defaultShardsPerNode*nodes)
	port := cmp.Or(options.Port, l.Port)
	switch {
	case nodes < 1 || nodes > maxNodes:
		return l, fmt.Errorf("the number of nodes must be from 1 to %d", maxNodes)
	case shards < 1:
		return l, errors.New("there must be at least one shard")
	case port < 0 || port+nodes-1 > math.MaxUint16:
		return l, fmt.Errorf("%d to %d are not all valid ports", port, port+nodes-1)
	case len(l.Blocks) > 0 && (nodes != len(l.Blocks) || shards != l.Shards):
		return l, fmt.Errorf("%s holds a cluster of %d nodes and %d shards", c.Dir, len(l.Blocks), l.Shards)
	}
	l.Shards, l.Port = shards, port

	for _, block := range l.Blocks {
		if !c.guard(block) {
			return l, fmt.Errorf("ports %d to %d, which this cluster needs, are in use", block, block+blockSize-1)
		}
	}
	for _, i := range rand.Perm(blockCount) {
		if len(l.Blocks) == nodes {
			return l, replaceFile(path, l)
		}
		block := firstBlock + i*blockSize
		clearOfSQL := block+blockSize <= port || block >= port+nodes
		if clearOfSQL && c.guard(block) && isFree(block) {
			l.Blocks = append(l.Blocks, block)
		}
	}
	return l, errors.New("too few free ports")
}

func (c *Cluster) guard(block int) bool {
	listener, err := net.Listen("tcp", loopback(block+guardOffset))
	if err != nil {
		return false
	}
	c.claims = append(c.claims, listener)
	return true
}

// isFree tries to connect rather than to listen: a child that is being forked
// would hold a copy of the listener for a moment after it was closed.
func isFree(block int) bool {
	for port := block; port < block+guardOffset; port++ {
		if conn, err := net.Dial("tcp", loopback(port)); err == nil {
			_ = conn.Close()
			return false
		}
	}
	return true
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// node returns the i'th node, from 0.
func (l layout) node(i int, clusterDir string, options Options) *Node {
	var founders []string
	for _, block := range l.Blocks {
		founders = append(founders, loopback(block+peerOffset))
	}
	dir := filepath.Join(clusterDir, fmt.Sprintf("n%d", i+1))
	http, sql := loopback(l.Blocks[i]+httpOffset), loopback(l.Blocks[i]+sqlOffset)
	if l.Port != 0 {
		sql = loopback(l.Port + i)
	}
	argv := []string{
		options.Binary, "start", "--dir", dir, "--listen", founders[i], "--sql", sql, "--http", http,
		"--join", strings.Join(founders, ","), "--shards", strconv.Itoa(l.Shards),
	}
	return &Node{
		Description: Description{
			ID:   i + 1,
			Dir:  dir,
			HTTP: "http://" + http,
			DSN:  "postgres://ledgerline@" + sql + "/ledgerline?sslmode=disable",
			Argv: slices.Concat(argv, options.Flags),
		},
		LogPath: dir + ".log",
		env:     append(os.Environ(), options.Env...),
	}
}
