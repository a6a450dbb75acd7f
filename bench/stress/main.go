// Stress measures a cluster on this machine at its peak and at half of it, under overload, with a hot
// row, and through the loss of a node. bench/README.md says what is measured.
//
//	go build ./cmd/ledgerline
//	taskset -c 4-7 go run ./bench/stress -cores 0-3 overload
//	taskset -c 4-7 go run ./bench/stress -cores 0-3 failover
//	taskset -c 6-11 go run ./bench/stress -nodes 6 -cores '0 1 2 3 4 5' -round-trip 2ms hot
//	taskset -c 24-31 go run ./bench/stress -cores 0-23 [-round-trip 2ms] latency
//	taskset -c 24-31 go run ./bench/stress -cores 0-23 -nodes 72 -shards 72 -memory 256MB peak
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/overload"
	"ledgerline/internal/tools/supervisor"
)

var (
	binary          = flag.String("binary", "ledgerline", "the `path` of the executable")
	cores           = flag.String("cores", "", "the servers' cores, as a `list` for taskset, or one for each node with spaces between them; by default those of this process")
	roundTrip       = flag.Duration("round-trip", 0, "what to add to a round trip between nodes")
	jitter          = flag.Duration("jitter", 0, "the mean of what to add to that at random, with a long tail")
	nodes           = flag.Int("nodes", 3, "nodes in the cluster")
	shards          = flag.Int("shards", 12, "shards in the cluster")
	nodeConnections = flag.Int("node-connections", 16, "peak: connections to each node, and at least 192 in all")
	memory          = flag.String("memory", "512MB", "each node's --memory")
	port            = flag.Int("port", 0, "the first node's port; by default any")
	keep            = flag.Bool("keep", false, "keep the nodes' logs and data")
	rows            = flag.Int64("rows", 100_000, "rows in the table")
	mixName         = flag.String("mix", "mixed", "mixed, writes, copies, scans, compute or bulk")
	copyRows        = flag.Int64("copy-rows", 20_000, "rows in each COPY")
	copyWidth       = flag.Int("copy-width", 120, "bytes of text in each of them")
	connections     = flag.Int("connections", 4500, "overload: connections in all")
	duration        = flag.Duration("duration", 20*time.Second, "overload, hot, latency, peak, idle: how long it lasts")
	trials          = flag.Int("trials", 20, "failover: how many")
	faults          = flag.String("faults", "kill,pause,partition", "failover: a `list` of those that take turns; there are also stall, slow-network and starve")
	peakShare       = flag.Float64("share", 0.5, "failover: the part of the peak that is held without -load")
	probing         = flag.Bool("probes", true, "failover: measure the gaps, which adds up to 4,000 requests a second on each node")
	building        = flag.Bool("build", false, "failover: build an index again and again meanwhile")
	load            = flag.Float64("load", 0, "failover, latency: requests a second; by default half of the peak")
	slowness        = flag.Duration("slowness", 50*time.Millisecond, "failover: what slow-network adds to a round trip, and for how long starve stops the node at a time")
	evenRate        = flag.Float64("rate", 12_000, "hot: requests a second for all the other rows")
	hotRate         = flag.Float64("hot-rate", 3750, "hot: requests a second in the mix that the hot row has its part of")
	hotWriters      = flag.Int("hot-writers", 2400, "hot: connections for the writes that hold its lock through a commit")
)

const (
	// calmConnections are enough to find the peak of small requests.
	calmConnections = 192
	calmDuration    = 5 * time.Second
)

// A bench is a cluster with its table loaded.
type bench struct {
	*supervisor.Cluster
	network *network // nil if the nodes reach each other directly
	table   *overload.Table
	request overload.Request
}

func main() {
	flag.Parse()
	measure := map[string]func(*bench, context.Context) error{
		"overload": (*bench).overload, "failover": (*bench).failover, "hot": (*bench).hot, "queue": (*bench).queue, "latency": (*bench).latency, "peak": (*bench).peak, "idle": (*bench).idle,
	}[flag.Arg(0)]
	err := errors.New("usage: stress [flags] overload|failover|hot|queue|latency|peak|idle")
	if unknown := func(kind string) bool { return faultKinds[kind].begin == nil }; slices.ContainsFunc(strings.Split(*faults, ","), unknown) || *trials < 1 {
		err = errors.New("-faults or -trials is not valid: see -help")
	} else if measure != nil {
		err = run(context.Background(), measure)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, measure func(*bench, context.Context) error) error {
	dir, err := os.MkdirTemp("", "stress")
	if err != nil {
		return err
	}
	if *keep {
		fmt.Println("The nodes' logs and data are in", dir)
	} else {
		defer os.RemoveAll(dir)
	}
	command, err := filepath.Abs(*binary)
	if err != nil {
		return err
	}
	cluster, err := supervisor.Open(supervisor.Options{
		Binary: command, Dir: filepath.Join(dir, "cluster"), Nodes: *nodes, Shards: *shards, Port: *port, Flags: []string{"--memory", *memory},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	pin(cluster.Nodes)
	b := &bench{Cluster: cluster}
	if *roundTrip > 0 || flag.Arg(0) == "failover" {
		if b.network, err = newNetwork(cluster.Nodes, *roundTrip/2); err != nil {
			return err
		}
	}
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	if err := b.load(ctx); err != nil {
		return err
	}
	if err = measure(b, ctx); err != nil {
		for _, node := range b.Nodes {
			fmt.Fprintf(os.Stderr, "--- node %d\n%s\n", node.ID, node.LogTail(20))
		}
	}
	return err
}

// pin has the nodes run on the servers' cores.
func pin(nodes []*supervisor.Node) {
	lists := strings.Fields(*cores)
	for i := 0; i < len(nodes) && len(lists) > 0; i++ {
		nodes[i].Argv = slices.Concat([]string{"/usr/bin/env", "taskset", "-c", lists[i%len(lists)]}, nodes[i].Argv)
	}
}

func (b *bench) load(ctx context.Context) error {
	conn, err := pgx.Connect(ctx, b.Nodes[0].DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if b.table, err = overload.Load(ctx, conn, *rows); err != nil {
		return err
	}
	t := b.table
	shares := map[string][]overload.Share{
		"mixed":   {share(80, t.Read), share(10, t.Insert), share(9, t.Update), share(1, t.Transfer)},
		"writes":  {share(5, t.Insert), share(4, t.Update), share(1, t.Transfer)},
		"copies":  {share(1, t.CopyWide(*copyRows, *copyWidth))},
		"scans":   {share(3, t.Scan), share(1, t.Sort)},
		"compute": {share(1, t.Compute)},
		"bulk":    {share(2, t.CopyWide(*copyRows, *copyWidth)), share(2, t.Scan), share(1, t.Sort), share(1, t.Compute)},
	}[*mixName]
	if shares == nil {
		return fmt.Errorf("there is no mix %q", *mixName)
	}
	b.request = overload.Mix(shares...)
	return nil
}

func share(weight int, request overload.Request) overload.Share {
	return overload.Share{Weight: weight, Request: request}
}

func (b *bench) start(ctx context.Context, connections int, rate float64) *overload.Clients {
	return overload.Start(ctx, overload.Options{DSNs: b.DSNs(), Connections: connections, Rate: rate, Request: b.request})
}

// describe lists errors by their codes.
func describe(failures map[overload.Failure]int) string {
	byCode := map[string]int{}
	for failure, count := range failures {
		byCode[string(failure.Code)] += count
	}
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		parts = append(parts, fmt.Sprintf("%d of %s", byCode[code], code))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}
