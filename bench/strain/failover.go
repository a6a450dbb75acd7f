package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/flood"
	"ledgerline/internal/scrape"
	"ledgerline/internal/supervisor"
)

const (
	// probes are rows that are each written again and again. There are enough
	// for every shard to have one: the chance that some has none is 0.3%.
	probes     = 96
	probePause = 50 * time.Millisecond
	// failoverConnections leave some free while others wait for an election.
	failoverConnections = 600
	// outage outlasts a node's fix on the time, should the timekeeper not be replaced.
	outage = 8 * time.Second
	// settling lets a node that has come back take its shards again.
	settling = 6 * time.Second
)

// A trial is what is done, and to a node in which roles.
type trial struct{ fault, roles string }

// failover kills and pauses nodes in turn, at half of the peak.
func (b *bench) failover(ctx context.Context) error {
	rate := b.phase(ctx, "peak", calmConnections, 0, calmDuration) / 2
	load := b.start(ctx, failoverConnections, rate)
	defer load.Stop()
	fmt.Println("\n| Trial | Fault | Victim | Answered/s before | Longest gap, s | Errors on other nodes | On its return: gap, s | Errors |\n|---|---|---|---|---|---|---|---|")
	tried := map[trial]int{}
	for i := range *trials {
		load.Take()
		time.Sleep(time.Second + rand.N(time.Second)) // so as not to keep step with any timer
		victim, t, err := b.chooseVictim(ctx, [...]string{"kill", "pause"}[i%2], tried)
		if err != nil {
			return err
		}
		load.Take()
		time.Sleep(time.Second)
		fmt.Printf("| %d | %s | %s | %d ", i+1, t.fault, t.roles, load.Take().Answered)
		b.observe(ctx, load, victim, func() {
			victim.Signal(map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[t.fault])
			time.Sleep(outage)
		})
		b.observe(ctx, load, victim, func() {
			if victim.Signal(syscall.SIGCONT); !victim.Running() {
				err = victim.Start()
			}
			for err == nil && victim.Running() && !victim.Ready() {
				time.Sleep(probePause)
			}
			time.Sleep(settling)
		})
		if fmt.Println("|"); err != nil {
			return err
		}
	}
	return nil
}

// chooseVictim returns the node whose roles have met the fault least often.
func (b *bench) chooseVictim(ctx context.Context, fault string, tried map[trial]int) (victim *supervisor.Node, chosen trial, err error) {
	for _, i := range rand.Perm(len(b.Nodes)) {
		metrics, err := scrape.Metrics(ctx, b.Nodes[i].HTTP)
		if err != nil {
			return nil, chosen, err
		}
		roles := [2][2]string{{"neither", "etcd's leader"}, {"timekeeper", "both"}}
		t := trial{fault, roles[int(metrics["ledgerline_clock_timekeeper"])][int(metrics["etcd_server_is_leader"])]}
		if victim == nil || tried[t] < tried[chosen] || tried[t] == tried[chosen] && chosen.roles == "neither" {
			victim, chosen = b.Nodes[i], t
		}
	}
	tried[chosen]++
	return victim, chosen, nil
}

// observe prints what clients of the other nodes see during an event: the longest
// time between two acknowledged writes of any one row, and their errors.
func (b *bench) observe(ctx context.Context, load *flood.Flood, victim *supervisor.Node, event func()) {
	var g gaps
	probing := flood.Start(ctx, flood.Options{
		DSNs:        slices.DeleteFunc(b.DSNs(), func(dsn string) bool { return dsn == victim.DSN }),
		Connections: probes, Request: g.probe,
	})
	time.Sleep(time.Second)
	event()
	probing.Stop()
	failures := load.Take().Errors
	maps.DeleteFunc(failures, func(f flood.Failure, _ int) bool { return b.Nodes[f.Node] == victim })
	for failure, count := range probing.Take().Errors {
		failures[failure] += count
	}
	fmt.Printf("| %.2f | %s ", g.longest.Seconds(), describe(failures))
}

// gaps gives each connection a row, and times its writes.
type gaps struct {
	mu      sync.Mutex
	rows    map[*pgx.Conn]*probeRow
	longest time.Duration
}

type probeRow struct {
	id      int
	written time.Time
}

func (g *gaps) probe(ctx context.Context, conn *pgx.Conn) error {
	g.mu.Lock()
	if g.rows == nil {
		g.rows = map[*pgx.Conn]*probeRow{}
	}
	if g.rows[conn] == nil {
		g.rows[conn] = &probeRow{len(g.rows) + 1, time.Now()}
	}
	row := g.rows[conn]
	g.mu.Unlock()

	time.Sleep(probePause)
	_, err := conn.Exec(ctx, "UPDATE items SET count = count + 1 WHERE id = $1", row.id)

	g.mu.Lock()
	defer g.mu.Unlock()
	if g.longest = max(g.longest, time.Since(row.written)); err == nil {
		row.written = time.Now()
	}
	return err
}
