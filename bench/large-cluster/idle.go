package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/scrape"
)

const (
	// settling is the wait for start-up work to end, and for the leases of unused shards to expire.
	settling      = 12 * time.Second
	maxScrapes    = 16
	scrapeTimeout = 5 * time.Second

	cpuSeconds = "process_cpu_seconds_total"
	etcdCalls  = "grpc_server_started_total"
	etcdLog    = "etcd_server_proposals_committed_total"
	replies    = "ledgerline_transport_sent_replies_total"
)

// A sample is one node's metrics at one moment. A dead or paused node's sample has none.
type sample struct {
	at      time.Time
	metrics map[string]float64
}

func (s sample) holds(role string) bool {
	return s.metrics[fmt.Sprintf("ledgerline_role{role=%q}", role)] > 0
}

func (c *cluster) scrapeAll(ctx context.Context) []sample {
	samples := make([]sample, len(c.addresses))
	var scrapes errgroup.Group
	scrapes.SetLimit(maxScrapes)
	for i, address := range c.addresses {
		scrapes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
			defer cancel()
			samples[i].metrics, _ = scrape.Metrics(ctx, "http://"+address)
			samples[i].at = time.Now()
			return nil
		})
	}
	_ = scrapes.Wait()
	return samples
}

// watchIdle prints the resources that idle nodes use. It summarises the ordinary nodes, and
// gives a line to each node that embeds etcd, holds a role or answers many calls.
func (c *cluster) watchIdle(ctx context.Context) error {
	time.Sleep(settling)
	before := c.scrapeAll(ctx)
	time.Sleep(*idle)
	after := c.scrapeAll(ctx)
	rate := func(i int, name string) float64 {
		return (after[i].metrics[name] - before[i].metrics[name]) / after[i].at.Sub(before[i].at).Seconds()
	}
	fmt.Printf("idle, over %v; rates are for one second:\n", *idle)
	var cpu, resident, own, files, width []float64
	for i, s := range after {
		if s.metrics == nil || before[i].metrics == nil {
			return fmt.Errorf("node %d does not answer", i+1)
		}
		width = append(width, 1000*s.metrics["ledgerline_clock_width_seconds"])
		if rate(i, etcdCalls) == 0 && rate(i, replies) < 5 {
			cpu, files = append(cpu, 100*rate(i, cpuSeconds)), append(files, s.metrics["process_open_fds"])
			resident = append(resident, s.metrics["process_resident_memory_bytes"]/1e6)
			if c.local != nil {
				own = append(own, proportionalMegabytes(c.local.Nodes[i].PID()))
			}
			continue
		}
		fmt.Printf("  node %d %v: %.1f%% of a core, %.0f MB, %.0f open files, %.0f calls from nodes", i+1, roles(s),
			100*rate(i, cpuSeconds), s.metrics["process_resident_memory_bytes"]/1e6, s.metrics["process_open_fds"], rate(i, replies))
		if rate(i, etcdCalls) > 0 {
			fmt.Printf("; etcd: %.0f log entries", rate(i, etcdLog))
			for _, method := range []string{"Txn", "Range", "MemberList", "LeaseKeepAlive"} {
				fmt.Printf(", %.0f %s", rate(i, fmt.Sprintf("%s{grpc_method=%q}", etcdCalls, method)), method)
			}
		}
		fmt.Println()
	}
	fmt.Printf("  the other %d nodes:\n", len(cpu))
	printSpread("    % of a core", cpu)
	printSpread("    MB resident", resident)
	printSpread("    MB, with the shared executable divided among them", own)
	printSpread("    open files", files)
	printSpread("  clock interval after a probe, ms", width)
	return nil
}

func roles(s sample) (held []string) {
	for name, value := range s.metrics {
		if role, ok := strings.CutPrefix(name, `ledgerline_role{role="`); ok && value > 0 {
			held = append(held, strings.TrimSuffix(role, `"}`))
		}
	}
	slices.Sort(held)
	return held
}

// proportionalMegabytes returns a process's proportional set size, or 0 if the system does not
// report it.
func proportionalMegabytes(pid int) (kilobytes float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	_, rest, _ := strings.Cut(string(text), "Pss:")
	_, _ = fmt.Sscan(rest, &kilobytes)
	return kilobytes * 1024 / 1e6
}

func printSpread(what string, values []float64) {
	if n := len(values); n > 0 {
		slices.Sort(values)
		fmt.Printf("%s: least %.2f, median %.2f, most %.2f\n", what, values[0], values[n/2], values[n-1])
	}
}
