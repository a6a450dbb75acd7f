package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/scrape"
)

const (
	sentMessages = "ledgerline_transport_sent_messages_total"
	wakeUps      = "wake-ups"
)

// A cost is how much each of the nodes' counters has risen, in all.
type cost map[string]float64

// costOf returns what the nodes spend while work runs.
func (b *bench) costOf(ctx context.Context, work func()) (cost, error) {
	spent := cost{}
	add := func(sign float64) error {
		var mu sync.Mutex
		var scrapes errgroup.Group // at once, or the counts would cover a longer time than the work
		for _, node := range b.Nodes {
			scrapes.Go(func() error {
				woken := countWakeUps(node.PID())
				metrics, err := scrape.Metrics(ctx, node.HTTP)
				mu.Lock()
				defer mu.Unlock()
				spent[wakeUps] += sign * woken
				for name, value := range metrics {
					spent[name] += sign * value
				}
				return err
			})
		}
		return scrapes.Wait()
	}
	if err := add(-1); err != nil {
		return nil, err
	}
	work()
	return spent, add(+1)
}

// countWakeUps returns how often a process's threads have slept, on Linux.
func countWakeUps(pid int) (total float64) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, thread := range threads {
		status, _ := os.ReadFile(thread)
		_, rest, _ := strings.Cut(string(status), "\nvoluntary_ctxt_switches:")
		var count float64
		fmt.Sscan(rest, &count)
		total += count
	}
	return total
}

// each describes one of so many equal parts of the cost.
func (c cost) each(parts float64) string {
	var methods []string
	for _, name := range slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Compare(c[b], c[a]) }) {
		if method, ok := strings.CutPrefix(name, sentMessages+"{method="); ok && c[name] > c[sentMessages]/200 {
			methods = append(methods, fmt.Sprintf("%s %.2f", strings.Trim(method, `"}`), c[name]/parts))
		}
	}
	return fmt.Sprintf("%.0f µs of CPU, %.2f wake-ups, %.2f writes to other nodes, %.3f fsyncs, %.0f bytes of heap, %.2f rounds, %.3f repeated reads, and %.2f messages without replies (%s)",
		1e6*c["process_cpu_seconds_total"]/parts, c[wakeUps]/parts, c["ledgerline_transport_writes_total"]/parts, c["ledgerline_raftlog_sync_seconds"]/parts,
		c["go_memstats_alloc_bytes_total"]/parts, c["ledgerline_clock_rounds_total"]/parts, c["ledgerline_clock_stale_snapshots_total"]/parts,
		c[sentMessages]/parts, strings.Join(methods, ", "))
}
