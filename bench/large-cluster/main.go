// Large-cluster measures what a cluster of very many nodes costs when idle, how long a schema
// step takes, and whether the nodes keep their leases through failures.
//
//	go build ./cmd/ledgerline
//	go run ./bench/large-cluster -binary ./ledgerline -nodes 1000
//
// Arguments choose among its parts: idle, index, steps, lapses, kill, straggler and
// restart.
//
// Each node takes about 16 MB of memory and as much of -dir. With -attach it measures a
// cluster that runs elsewhere, and skips the parts that kill or pause a node.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/supervisor"
)

var (
	binary = flag.String("binary", "ledgerline", "the `path` of the executable")
	dir    = flag.String("dir", "", "where the nodes' directories go; by default the temporary one")
	nodes  = flag.Int("nodes", 1000, "nodes in the cluster")
	shards = flag.Int("shards", 800, "shards in the cluster")
	port   = flag.Int("port", 0, "the first node's port; by default any")
	idle   = flag.Duration("idle", 30*time.Second, "how long the idle cluster is watched")
	steps  = flag.Int("steps", 20, "how many schema steps are timed")
	attach = flag.String("attach", "", "the `addresses` of a running cluster's nodes, in order of ID")
)

// A cluster is the set of nodes being measured.
type cluster struct {
	addresses []string
	local     *supervisor.Cluster // nil if attached
	conn      *pgx.Conn
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	c := new(cluster)
	if *attach != "" {
		c.addresses = strings.Split(*attach, ",")
		return c.measure(ctx, "idle", "index", "steps", "lapses")
	}
	root, err := os.MkdirTemp(*dir, "large-cluster")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	if c.local, err = supervisor.Open(supervisor.Options{Binary: *binary, Dir: root, Nodes: *nodes, Shards: *shards, Port: *port}); err != nil {
		return err
	}
	defer c.local.Close()
	for _, n := range c.local.Nodes {
		c.addresses = append(c.addresses, strings.TrimPrefix(n.HTTP, "http://"))
	}
	if err := c.start(ctx, "founding"); err != nil {
		return err
	}
	return c.measure(ctx, "idle", "index", "steps", "lapses", "kill", "straggler", "restart")
}

func (c *cluster) start(ctx context.Context, what string) error {
	began := time.Now()
	if err := c.local.Start(ctx); err != nil {
		return err
	}
	fmt.Printf("%s: all %d nodes serve SQL %.1f s after the first was started\n", what, len(c.addresses), time.Since(began).Seconds())
	return nil
}

// measure runs the parts that the command line names, or else those given. Its
// client is on the last node, which has no role.
func (c *cluster) measure(ctx context.Context, names ...string) (err error) {
	parts := map[string]func(context.Context) error{"idle": c.watchIdle, "index": c.makeIndex, "steps": c.timeSteps, "lapses": c.countLapses}
	if c.local != nil {
		parts["kill"], parts["straggler"], parts["restart"] = c.killLeaders, c.pauseStraggler, c.restart
	}
	if flag.NArg() > 0 {
		names = flag.Args()
	}
	if c.conn, err = pgx.Connect(ctx, supervisor.DSN(c.addresses[len(c.addresses)-1])); err != nil {
		return err
	}
	defer c.conn.Close(ctx)
	for _, name := range names {
		if parts[name] == nil {
			return fmt.Errorf("%q is not among the parts %v", name, slices.Sorted(maps.Keys(parts)))
		}
		if err := parts[name](ctx); err != nil {
			return err
		}
	}
	return nil
}

// timed runs a statement, and returns how many seconds it took.
func (c *cluster) timed(ctx context.Context, sql string) (float64, error) {
	began := time.Now()
	if _, err := c.conn.Exec(ctx, sql); err != nil {
		return 0, fmt.Errorf("%s: %w", sql, err)
	}
	return time.Since(began).Seconds(), nil
}
