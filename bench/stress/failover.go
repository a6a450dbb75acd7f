package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/overload"
	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/supervisor"
)

const (
	// failoverConnections is the size of each node's pool of clients.
	failoverConnections = 128
	// outage is longer than a node's clock sample is valid, so a timekeeper that is not
	// replaced shows up as failed requests.
	outage = 9 * time.Second
	// settling lets a node that has come back become the leader of its shards again.
	settling = 6 * time.Second
	// A slow machine is given adapting to shed its work, before the latency is measured.
	adapting = 12 * time.Second
	// stallTime is for how long in each second the fault "stall" stops a node.
	stallTime = 200 * time.Millisecond
	// The latency is back when no later window has a p99 above twice that from before the fault, plus backMargin.
	window, backMargin = 500 * time.Millisecond, 5 * time.Millisecond
)

// roles are those that the victims take turns to have, by their labels in the metric ledgerline_role.
var roles = []string{"timekeeper", "etcd-leader", "owner"}

// A fault hits a node, and returns what undoes that.
type fault struct {
	begin func(b *bench, victim *supervisor.Node) (end func())
	slows bool // the node stays alive
}

var faultKinds = map[string]fault{
	"kill": {begin: func(_ *bench, victim *supervisor.Node) func() {
		victim.Signal(syscall.SIGKILL)
		return func() {}
	}},
	"pause": {begin: func(_ *bench, victim *supervisor.Node) func() {
		victim.Signal(syscall.SIGSTOP)
		return func() { victim.Signal(syscall.SIGCONT) }
	}},
	"partition": {begin: func(b *bench, victim *supervisor.Node) func() {
		b.network.cut.Store(victim)
		return func() { b.network.cut.Store(nil) }
	}},
	"slow-network": {slows: true, begin: func(b *bench, victim *supervisor.Node) func() {
		b.network.slow.Store(victim)
		return func() { b.network.slow.Store(nil) }
	}},
	"starve": {slows: true, begin: func(_ *bench, victim *supervisor.Node) func() { return stutter(victim, *slowness, *slowness) }},
	"stall": {begin: func(_ *bench, victim *supervisor.Node) func() {
		return stutter(victim, stallTime, time.Second-stallTime)
	}},
}

// stutter stops a node and lets it run in turn, as a CPU quota would.
func stutter(victim *supervisor.Node, stopped, running time.Duration) (end func()) {
	stop := make(chan struct{})
	go func() {
		for {
			victim.Signal(syscall.SIGSTOP)
			time.Sleep(stopped)
			victim.Signal(syscall.SIGCONT)
			select {
			case <-stop:
				return
			case <-time.After(running):
			}
		}
	}()
	return func() { stop <- struct{}{} }
}

// The clients of one node.
type clients struct {
	node         *supervisor.Node
	load         *overload.Clients
	rows, shared *probe
}

// An observation is what the clients of the nodes other than the victim saw in some period.
type observation struct {
	gap, sharedGap, p99, slowest time.Duration
	windows                      []time.Duration // the p99 of each
	errors                       map[overload.Failure]int
}

// backAfter returns how long it took until the latency was back.
func (o observation) backAfter(before observation) time.Duration {
	for i, p99 := range slices.Backward(o.windows) {
		if p99 > 2*before.p99+backMargin {
			return time.Duration(i+1) * window
		}
	}
	return 0
}

// rebuildIndex drops an index, and builds it again.
func rebuildIndex(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "DROP INDEX IF EXISTS by_note")
	if err == nil {
		_, err = conn.Exec(ctx, "CREATE INDEX by_note ON items (owner, note)")
	}
	return err
}

// failover hits the nodes with faults in turn.
func (b *bench) failover(ctx context.Context) error {
	rate := *load
	if rate == 0 {
		rate = b.phase(ctx, "peak", calmConnections, 0, calmDuration) * *peakShare
	}
	rows, shared := probeRows, sharedRows*sharers
	if !*probing {
		rows, shared = 0, 0
	}
	var all []clients
	for _, node := range b.Nodes {
		c := clients{node: node, rows: startProbe(ctx, node.DSN, rows, touchRow), shared: startProbe(ctx, node.DSN, shared, touchSharedRow)}
		c.load = overload.Start(ctx, overload.Options{DSNs: []string{node.DSN}, Connections: failoverConnections, Rate: rate / float64(len(b.Nodes)), Request: b.request})
		defer c.load.Stop()
		defer c.rows.Stop()
		defer c.shared.Stop()
		all = append(all, c)
	}
	if *building {
		defer overload.Start(ctx, overload.Options{DSNs: b.DSNs(), Connections: 1, Request: rebuildIndex}).Stop()
	}
	fmt.Println("\n| Trial | Fault | Victim's roles | Taken over in, s | Gap, s | Of a shared row, s | p99 before, ms | During | Slowest | Back after, s | Errors | On its return: gap, s | Of a shared row, s | p99, ms | Errors |\n|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|")
	kinds := strings.Split(*faults, ",")
	var gaps []time.Duration
	for i := range *trials {
		kind := kinds[i%len(kinds)]
		fmt.Printf("| %d | %s ", i+1, kind)
		gap, err := b.trial(ctx, all, faultKinds[kind], i/len(kinds))
		if err != nil {
			return err
		}
		gaps = append(gaps, gap)
	}
	slices.Sort(gaps)
	within, _ := slices.BinarySearch(gaps, time.Second)
	fmt.Printf("\nThe longer of the two gaps: median %.2f s, longest %.2f s, within 1 s in %d trials of %d.\n",
		gaps[len(gaps)/2].Seconds(), gaps[len(gaps)-1].Seconds(), within, len(gaps))
	return nil
}

// trial prints the rest of a row of the table, and returns the longer of its two gaps.
func (b *bench) trial(ctx context.Context, all []clients, f fault, round int) (time.Duration, error) {
	time.Sleep(time.Second + rand.N(time.Second)) // so that the trials do not synchronise with any timer
	victim, held, err := b.chooseVictim(ctx, round)
	if err != nil {
		return 0, err
	}
	voted := isVoter(ctx, victim)
	observe(all, victim, 0)
	before := observe(all, victim, 2*time.Second)
	end := f.begin(b, victim)
	takeover := make(chan time.Duration, 1)
	if f.slows {
		takeover <- 0
		observe(all, victim, adapting)
	} else {
		go func() { takeover <- b.awaitRoles(ctx, victim) }()
	}
	during := observe(all, victim, outage)
	end()
	if !victim.Running() {
		err = victim.Start()
	}
	for err == nil && victim.Running() && !(victim.Ready() && (!voted || isVoter(ctx, victim))) {
		time.Sleep(probePause)
	}
	after := observe(all, victim, settling)
	fmt.Printf("| %s | %.1f | %.2f | %.2f | %d | %d | %d | %.1f | %s | %.2f | %.2f | %d | %s |\n", held, (<-takeover).Seconds(), during.gap.Seconds(), during.sharedGap.Seconds(),
		before.p99.Milliseconds(), during.p99.Milliseconds(), during.slowest.Milliseconds(), during.backAfter(before).Seconds(),
		describe(during.errors), after.gap.Seconds(), after.sharedGap.Seconds(), after.p99.Milliseconds(), describe(after.errors))
	return max(during.gap, during.sharedGap), err
}

// awaitRoles returns how long it takes until other nodes hold all the roles.
func (b *bench) awaitRoles(ctx context.Context, victim *supervisor.Node) time.Duration {
	began := time.Now()
	for missing := slices.Clone(roles); len(missing) > 0 && time.Since(began) < outage; time.Sleep(2 * probePause) {
		for _, node := range b.Nodes {
			if node != victim {
				metrics, _ := scrape.Metrics(ctx, node.HTTP)
				missing = slices.DeleteFunc(missing, func(role string) bool { return holds(metrics, role) })
			}
		}
	}
	return time.Since(began)
}

func holds(metrics map[string]float64, role string) bool {
	return metrics[fmt.Sprintf("ledgerline_role{role=%q}", role)] > 0
}

// isVoter reports whether a node is a voting member of etcd. Until a victim is one again, the next
// fault would be a second one.
func isVoter(ctx context.Context, node *supervisor.Node) bool {
	metrics, _ := scrape.Metrics(ctx, node.HTTP)
	return holds(metrics, "etcd-voter")
}

// chooseVictim returns the holder of the role whose turn it is, and then a node with the fewest roles.
func (b *bench) chooseVictim(ctx context.Context, round int) (victim *supervisor.Node, description string, err error) {
	var fewest []string
	for _, i := range rand.Perm(len(b.Nodes)) {
		metrics, err := scrape.Metrics(ctx, b.Nodes[i].HTTP)
		if err != nil {
			return nil, "", err
		}
		held := slices.DeleteFunc(slices.Clone(roles), func(role string) bool { return !holds(metrics, role) })
		if turn := round % (len(roles) + 1); turn < len(roles) && slices.Contains(held, roles[turn]) {
			return b.Nodes[i], strings.Join(held, ", "), nil
		}
		if victim == nil || len(held) < len(fewest) {
			victim, fewest = b.Nodes[i], held
		}
	}
	return victim, cmp.Or(strings.Join(fewest, ", "), "none"), nil
}

// observe waits, and returns what the clients have seen since it last returned.
func observe(all []clients, victim *supervisor.Node, wait time.Duration) observation {
	o, latency := observation{errors: map[overload.Failure]int{}}, overload.NewHistogram()
	for range max(1, wait/window) {
		time.Sleep(min(wait, window))
		recent := o.take(all, victim)
		o.windows = append(o.windows, time.Duration(recent.ValueAtQuantile(99))*time.Microsecond)
		latency.Merge(recent)
	}
	o.p99, o.slowest = time.Duration(latency.ValueAtQuantile(99))*time.Microsecond, time.Duration(latency.Max())*time.Microsecond
	return o
}

// take adds the gaps and errors since the clients were last asked, and returns the latencies.
func (o *observation) take(all []clients, victim *supervisor.Node) *hdrhistogram.Histogram {
	latency := overload.NewHistogram()
	for _, c := range all {
		load, gap, sharedGap := c.load.Take(), c.rows.takeGap(), c.shared.takeGap()
		stats := []overload.Stats{load, c.rows.Take(), c.shared.Take()}
		if c.node == victim {
			continue
		}
		o.gap, o.sharedGap = max(o.gap, gap), max(o.sharedGap, sharedGap)
		latency.Merge(load.SinceDue)
		for _, s := range stats {
			for failure, count := range s.Errors {
				o.errors[failure] += count
			}
		}
	}
	return latency
}
