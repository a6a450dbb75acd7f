package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// afterFailure is longer than a schema lease, so any lease that a failure has cost has expired by then.
const afterFailure = 12 * time.Second

// makeIndex times an index on an empty table.
func (c *cluster) makeIndex(ctx context.Context) error {
	for _, sql := range []string{"DROP TABLE IF EXISTS probe", "CREATE TABLE probe (id int PRIMARY KEY, v int)", "CREATE INDEX probe_v ON probe (v)"} {
		seconds, err := c.timed(ctx, sql)
		if err != nil {
			return err
		}
		fmt.Printf("%s: %.2f s\n", sql, seconds)
	}
	return nil
}

func (c *cluster) timeSteps(ctx context.Context) error {
	took := make([]float64, *steps)
	for i := range took {
		var err error
		if took[i], err = c.step(ctx); err != nil {
			return err
		}
	}
	printSpread(fmt.Sprintf("%d schema steps, s", *steps), took)
	return nil
}

// step publishes one version, and returns once every node has moved to it.
func (c *cluster) step(ctx context.Context) (seconds float64, err error) {
	return c.timed(ctx, fmt.Sprintf("CREATE TABLE probe_%x (id int PRIMARY KEY)", rand.Uint64()))
}

// countLapses prints how many schema leases the running nodes have lost since they started,
// and their longest wait for a clock sample.
func (c *cluster) countLapses(ctx context.Context) error {
	samples := c.scrapeAll(ctx)
	var lapses, silence float64
	for _, s := range samples {
		lapses += s.metrics["ledgerline_lease_lapses_total"]
		silence = max(silence, s.metrics["ledgerline_clock_longest_silence_seconds"])
	}
	var leased int
	err := c.conn.QueryRow(ctx, "SELECT count(lease_expires) FROM ledgerline.nodes").Scan(&leased)
	samples = slices.DeleteFunc(samples, func(s sample) bool { return s.metrics == nil })
	fmt.Printf("  so far, on the %d nodes that answer: %.0f leases lapsed, %d are held, longest wait for the time %.1f s (of 6 allowed)\n",
		len(samples), lapses, leased, silence)
	return err
}

// killLeaders kills etcd's leader and the timekeeper in the same instant.
func (c *cluster) killLeaders(ctx context.Context) error {
	samples := c.scrapeAll(ctx)
	var victims []int
	for _, role := range []string{"etcd-leader", "timekeeper"} {
		i := slices.IndexFunc(samples, func(s sample) bool { return s.holds(role) })
		if i < 0 {
			return fmt.Errorf("no node holds the role %s", role)
		}
		victims = append(victims, i)
	}
	for _, i := range victims {
		c.local.Nodes[i].Signal(syscall.SIGKILL)
	}
	fmt.Printf("killed etcd's leader, node %d, and the timekeeper, node %d\n", victims[0]+1, victims[1]+1)
	time.Sleep(afterFailure)
	seconds, err := c.step(ctx)
	fmt.Printf("  a schema step %v later: %.2f s\n", afterFailure, seconds)
	return errors.Join(err, c.countLapses(ctx))
}

// pauseStraggler pauses a node that holds a lease.
func (c *cluster) pauseStraggler(ctx context.Context) error {
	straggler := c.local.Nodes[min(10, len(c.addresses)-2)]
	straggler.Signal(syscall.SIGSTOP)
	defer straggler.Signal(syscall.SIGCONT)
	fmt.Printf("paused node %d\n", straggler.ID)
	for _, which := range []string{"first", "second", "third"} {
		seconds, err := c.step(ctx)
		if err != nil {
			return err
		}
		fmt.Printf("  the %s schema step: %.2f s\n", which, seconds)
	}
	return c.countLapses(ctx)
}

// restart kills every node, and starts them all again.
func (c *cluster) restart(ctx context.Context) error {
	for _, n := range c.local.Nodes {
		n.Signal(syscall.SIGKILL)
	}
	for _, n := range c.local.Nodes {
		n.Kill()
	}
	return c.start(ctx, "after a crash of all")
}
