package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/overload"
	"ledgerline/internal/tools/scrape"
)

const (
	hotRow = 1
	// hotPeriod is how long each line of the report covers.
	hotPeriod = 5 * time.Second
)

// A stream is one kind of request, on connections of its own. So it is slow only
// if the servers make it so, not because another has taken its connections.
type stream struct {
	name        string
	rate        float64
	connections int
	request     overload.Request
}

// hot sends evenly spread traffic, and for a while adds the Tallow mix on a single row.
func (b *bench) hot(ctx context.Context) error {
	t := b.table
	even := []stream{
		{"other reads", 0.8 * *evenRate, 384, t.Read},
		{"other writes", 0.2 * *evenRate, 384, overload.Mix(share(1, t.Insert), share(1, t.Update))},
	}
	hot := []stream{
		{"hot reads", 0.70 * *hotRate, 384, onHotRow("SELECT * FROM items WHERE id = $1")},
		{"hot updates", 0.07 * *hotRate, 1200, onHotRow("UPDATE items SET count = count + 1 WHERE id = $1")},
		{"hot commits", 0.04 * *hotRate, *hotWriters, overload.Mix(share(1, onHotRow("UPDATE items SET owner = owner + 1 WHERE id = $1")), share(1, b.transferFromHotRow))},
	}
	loads := b.startStreams(ctx, even)
	if err := b.watch(ctx, even, loads, 2*hotPeriod); err != nil {
		return err
	}
	loads = append(loads, b.startStreams(ctx, hot)...)
	err := b.watch(ctx, append(even, hot...), loads, *duration)
	for _, f := range loads {
		f.Stop()
	}
	if err != nil {
		return err
	}
	return b.audit(ctx)
}

func onHotRow(statement string) overload.Request {
	return func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, statement, hotRow)
		return err
	}
}

func (b *bench) transferFromHotRow(ctx context.Context, conn *pgx.Conn) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE items SET count = count - 1 WHERE id = $1", hotRow)
		if err == nil {
			_, err = tx.Exec(ctx, "UPDATE items SET count = count + 1 WHERE id = $1", hotRow+1+rand.Int64N(b.table.Rows-hotRow))
		}
		return err
	})
}

func (b *bench) startStreams(ctx context.Context, streams []stream) (loads []*overload.Clients) {
	for _, s := range streams {
		loads = append(loads, overload.Start(ctx, overload.Options{DSNs: b.DSNs(), Connections: s.connections, Rate: s.rate, Request: s.request}))
	}
	return loads
}

// watch reports on each stream, and on each node's CPU time and the number of shards that it leads.
func (b *bench) watch(ctx context.Context, streams []stream, loads []*overload.Clients, length time.Duration) error {
	used, since := make([]float64, len(b.Nodes)), time.Now()
	for period := range 1 + length/hotPeriod {
		if period == 0 {
			time.Sleep(time.Second) // for the connections
		} else {
			time.Sleep(hotPeriod)
		}
		report, took := "", time.Since(since).Seconds()
		since = time.Now()
		for i, f := range loads {
			stats := f.Take()
			at := func(quantile float64) float64 { return float64(stats.Latency.ValueAtQuantile(quantile)) / 1000 }
			report += fmt.Sprintf("%-12s %5.0f of %5.0f/s; p50 %7.1f, p99 %7.1f, max %7.1f ms; errors: %s\n", streams[i].name,
				float64(stats.Answered)/took, streams[i].rate, at(50), at(99), at(100), describe(stats.Errors))
		}
		report += "cores, shards led"
		for i, node := range b.Nodes {
			metrics, err := scrape.Metrics(ctx, node.HTTP)
			if err != nil {
				return err
			}
			seconds := metrics["process_cpu_seconds_total"]
			report += fmt.Sprintf("  %.2f %.0f", (seconds-used[i])/took, metrics["ledgerline_replica_leaders"])
			used[i] = seconds
		}
		if period > 0 {
			fmt.Print(report, "\n\n")
		}
	}
	return nil
}
