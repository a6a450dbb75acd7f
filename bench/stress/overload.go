package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/scrape"
)

// bulkConnections are enough to find the peak of large requests.
const bulkConnections = 6

// overload offers three times the peak, and then half of it.
func (b *bench) overload(ctx context.Context) error {
	calm := bulkConnections
	if *mixName == "mixed" || *mixName == "writes" {
		calm = calmConnections
	}
	peak := b.phase(ctx, "peak", calm, 0, calmDuration)
	before, err := b.disruptions(ctx)
	if err != nil {
		return err
	}
	rate := 3 * peak
	if calm == bulkConnections {
		rate = 0 // at a few requests a second, it would take minutes to fill the connections
	}
	b.phase(ctx, "overload", *connections, rate, *duration)
	b.phase(ctx, "after", calm, peak/2, calmDuration)
	after, err := b.disruptions(ctx)
	if err != nil {
		return err
	}
	for _, name := range disruptionMetrics {
		fmt.Printf("%6.0f %s\n", after[name]-before[name], name)
	}
	for _, node := range b.Nodes {
		for line := range strings.Lines(node.Log()) {
			if strings.Contains(line, " WARN ") || strings.Contains(line, " ERROR ") {
				fmt.Printf("node %d: %s", node.ID, line)
			}
		}
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
		if err != nil {
			return err
		}
		var kilobytes int
		_, highWater, _ := strings.Cut(string(status), "VmHWM:")
		fmt.Sscan(highWater, &kilobytes)
		fmt.Printf("node %d: at most %d MB resident, of %s\n", node.ID, kilobytes*1024/1e6, *memory)
	}
	return b.audit(ctx)
}

// phase sends requests, reports on them, and returns how many a second were answered.
func (b *bench) phase(ctx context.Context, name string, connections int, rate float64, length time.Duration) float64 {
	f := b.start(ctx, connections, rate)
	time.Sleep(time.Second)
	connecting := f.Take()
	time.Sleep(length)
	stats, stopping := f.Take(), time.Now()
	f.Stop()
	answered := float64(stats.Answered) / length.Seconds()
	for failure, count := range connecting.Errors {
		stats.Errors[failure] += count
	}
	fmt.Printf("%-8s offered %6.0f/s, answered %7.1f/s, unsent %6.0f/s; p50 %6.1f ms, p99 %6.1f ms; drained in %4.1f s; errors: %s\n",
		name, rate, answered, float64(stats.Unsent)/length.Seconds(),
		float64(stats.Latency.ValueAtQuantile(50))/1000, float64(stats.Latency.ValueAtQuantile(99))/1000,
		time.Since(stopping).Seconds(), describe(stats.Errors))
	return answered
}

// disruptionMetrics count the events that overload should not cause.
var disruptionMetrics = []string{
	"ledgerline_replica_elections_total",
	"ledgerline_replica_leadership_changes_total",
	"ledgerline_replica_snapshots_installed_total",
	"ledgerline_lease_failed_renewals_total",
	"etcd_server_leader_changes_seen_total",
}

func (b *bench) disruptions(ctx context.Context) (map[string]float64, error) {
	sums := map[string]float64{}
	for _, node := range b.Nodes {
		metrics, err := scrape.Metrics(ctx, node.HTTP)
		if err != nil {
			return nil, err
		}
		for _, name := range disruptionMetrics {
			sums[name] += metrics[name]
		}
	}
	return sums, nil
}

// audit checks that every insert that failed wrote nothing.
func (b *bench) audit(ctx context.Context) error {
	conn, err := pgx.Connect(ctx, b.Nodes[0].DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var count int64
	err = conn.QueryRow(ctx, "SELECT count(*) FROM items").Scan(&count)
	if want := b.table.Rows + b.table.Inserted.Load(); count != want {
		return errors.Join(err, fmt.Errorf("the table has %d rows, but %d were acknowledged", count, want))
	}
	return nil
}
