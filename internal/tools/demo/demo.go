// Package demo shows the main job from start to end, on a throwaway cluster.
// It is a short run of the benchmark, with nothing staged: the nodes are real
// processes with the default settings, and every answer is checked.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/workload"
	"ledgerline/internal/tools/workload/orders"
	"ledgerline/internal/tools/workload/report"
)

// Shards is the size of the cluster, which has three nodes.
const Shards = 6

// DefaultRows makes a run of about a minute on two cores.
const DefaultRows = 300_000

// The clients share the machine with the nodes, so the demo offers a smaller
// part of the peak than the benchmark's half.
const peakShare = 0.25

// Run loads orders into a cluster that is up, finds the slow query, changes the indexes under traffic as it
// is advised to, and shows the gain. It describes each step on out.
func Run(ctx context.Context, cluster *supervisor.Cluster, rows int64, out io.Writer) error {
	fmt.Fprintf(out, "\n== Loading the orders of Tallow Market\n")
	load := workload.LoadOptions{
		DSNs: cluster.DSNs(), Rows: rows, Seed: rand.Int64N(1 << 31),
		Connections: len(cluster.Nodes), BatchRows: workload.DefaultBatchRows, Parts: 1,
	}
	if err := workload.Load(ctx, load, out); err != nil {
		return err
	}

	fmt.Fprintf(out, "\n== Finding the slow query, and asking what to do\n")
	var before float64
	err := withConnection(ctx, cluster.DSNs()[0], func(admin *pgx.Conn) (err error) {
		if before, err = browse(ctx, admin, cluster.DSNs(), out); err != nil {
			return err
		}
		return askForAdvice(ctx, admin, out)
	})
	if err != nil {
		return err
	}
	if err := changeIndexes(ctx, cluster, out); err != nil {
		return err
	}

	fmt.Fprintf(out, "\n== The same queries again\n")
	return withConnection(ctx, cluster.DSNs()[0], func(admin *pgx.Conn) error {
		after, err := browse(ctx, admin, cluster.DSNs(), out)
		if err == nil {
			fmt.Fprintf(out, "A buyer's orders took %.2f ms, and now take %.2f ms: %.0f times as fast.\n", before, after, before/after)
		}
		return err
	})
}

func changeIndexes(ctx context.Context, cluster *supervisor.Cluster, out io.Writer) error {
	fmt.Fprintf(out, "\n== Under traffic: adding that index as orders_buyer, dropping the stale one, and trying a unique one that cannot be\n")
	result, err := workload.Run(ctx, workload.RunOptions{
		Writes: workload.TallowWrites, Busiest: orders.TallowBusiest,
		DSNs:          cluster.DSNs(),
		Variant:       workload.Plain,
		PeakShare:     peakShare,
		Processes:     1,
		Connections:   24,
		Ceiling:       report.DefaultCeiling,
		Timeout:       workload.DefaultTimeout,
		ClientTimeout: workload.DefaultClientTimeout,
		Peak:          2 * time.Second,
		WarmUp:        2 * time.Second,
		Before:        5 * time.Second,
		After:         3 * time.Second,
		ThenFail:      true,
	}, out)
	if err != nil {
		return err
	}

	fmt.Fprintf(out, "\n== What the clients saw\n")
	result.Print(out)
	if !result.Correct {
		return errors.New("the demo found a wrong answer")
	}
	return nil
}
