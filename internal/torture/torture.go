// Package torture checks a cluster against the promises of docs/GUARANTEES.md.
// It was written from those promises and the user documents alone, and knows the
// database only as a user does.
//
// Each part of a run is a package: clients send traffic and change indexes, the
// nemesis does harm meanwhile, an operator may change the fleet, all write to one
// history, and when all is healed the checks judge it.
package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgerline/internal/supervisor"
	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/history"
	"ledgerline/internal/torture/nemesis"
	"ledgerline/internal/torture/operator"
)

// HistoryFile is the name of the history in a run's directory.
const HistoryFile = "history.json.gz"

// DefaultRate keeps a run to about two cores.
const DefaultRate = 200

// Only a hang outlasts defaultPatience, never a slow machine.
const defaultPatience = 2 * time.Minute

// shortRetention is such that a build needs its pin.
const shortRetention = 2 * time.Second

// Config describes a run. What is left zero, the seed decides.
type Config struct {
	Seed     uint64
	Duration time.Duration // of the faults
	Dir      string        // for the history, and for the nodes; it must be empty
	Rate     int           // transactions a second
	Patience time.Duration // for each thing that must happen once the faults are over

	Light, Skew, Crowd, Moves, Fleet, Rolling bool // see Variants

	DSNs []string // of a cluster that someone else runs and harms; or else:

	Binary    string
	Plan      *Plan // if set, it takes the place of Seed, and of the next four
	Nodes     int
	Shards    int
	Lease     time.Duration
	Faults    []string      // the kinds to draw from; all by default
	Switches  []string      // on in every node from the start
	Retention time.Duration // short by default
	// Scenario, if set, takes the place of the seed's faults, and of the checks
	// that come before them.
	Scenario func(context.Context, *nemesis.Nemesis, *client.Clients)
}

// Run does one run. An error means that the run could not be done, not that a
// promise was broken: the report says that.
func Run(ctx context.Context, config Config) (*Report, error) {
	if entries, _ := os.ReadDir(config.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty", config.Dir)
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	if config.Plan != nil {
		config.Seed = config.Plan.Seed
		if err := config.adoptVariants(config.Plan.Variants); err != nil {
			return nil, err
		}
	}
	r := &run{Config: config, recorder: history.NewRecorder()}
	do := r.local
	if len(config.DSNs) > 0 {
		do = r.remote
	}
	if err := cmp.Or(do(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	for _, what := range reachMetrics {
		r.recorder.Count(what, r.monitor.total(what))
	}
	h := r.recorder.History()
	h.Wanted = config.wanted()
	h.Seed, h.Races, h.Files = config.Seed, r.monitor.races(), r.monitor.total(BulkFiles)
	err := h.Save(filepath.Join(config.Dir, HistoryFile)) // first, in case the judging never ends
	return Judge(h), err
}

type run struct {
	Config
	recorder *history.Recorder
	monitor  *monitor
	operator *operator.Operator // nil if the cluster is someone else's
}

func (r *run) remote(ctx context.Context) error {
	if r.Moves || r.Fleet || r.Rolling {
		return errors.New("the nodes of someone else's cluster are not ours to move or restart")
	}
	return r.underTraffic(ctx, nil, func(*client.Clients) { nemesis.Sleep(ctx, r.Duration) })
}

func (r *run) local(ctx context.Context) error {
	plan := cmp.Or(r.Plan, drawShape(r.Config))
	if (r.Moves || r.Fleet || r.Rolling) && plan.Nodes < 3 {
		return errors.New("moves and restarts need three nodes or more")
	}
	r.recorder.History().Lease = plan.Lease
	cluster, err := supervisor.Open(r.layOut(plan))
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := r.found(ctx, cluster, plan.Nodes); err != nil {
		return err
	}
	r.DSNs = cluster.DSNs()
	n := nemesis.New(nemesis.Config{Cluster: cluster, Recorder: r.recorder, Lease: plan.Lease, Scratch: r.Dir, Spares: r.spares()})
	defer r.searchLogs(n)
	defer n.KillAll()
	if r.recorder.History().Skipped = n.Skipped(); (len(r.Switches) > 0 || r.Plan != nil) && !n.Hooked {
		return errors.New("switches and plans need a binary built with -tags faults")
	}
	if r.Plan == nil && r.Scenario == nil {
		if plan.Schedule, err = n.Draw(r.Seed, r.Duration, r.Faults); err != nil {
			return err
		}
	}
	if err := plan.Save(filepath.Join(r.Dir, PlanFile)); err != nil {
		return err
	}
	return r.underTraffic(ctx, n.Nodes, func(clients *client.Clients) {
		n.Traffic, r.operator = clients, operator.New(n, clients)
		if r.Scenario != nil {
			faulty, heal := context.WithTimeout(ctx, r.Duration)
			defer heal()
			r.Scenario(faulty, n, clients)
			return
		}
		if !r.stallChanges(ctx, n, clients) {
			return
		}
		if r.Rolling {
			r.operator.RestartInTurn(ctx)
		}
		if r.Moves || r.Fleet {
			defer r.operator.Begin(ctx, r.Fleet)()
		}
		r.injectFaults(ctx, n, plan.Schedule, clients.Patience)
	})
}

// found starts the first nodes of a cluster. The others are left to join later.
func (r *run) found(ctx context.Context, cluster *supervisor.Cluster, founders int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, defaultPatience, errors.New("the cluster does not start"))
	defer cancel()
	if founders == len(cluster.Nodes) {
		return cluster.Start(ctx)
	}
	for _, node := range cluster.Nodes {
		join := &node.Argv[slices.Index(node.Argv, "--join")+1]
		*join = strings.Join(strings.Split(*join, ",")[:founders], ",")
	}
	for _, node := range cluster.Nodes[:founders] {
		if err := node.Start(); err != nil {
			return err
		}
	}
	for _, node := range cluster.Nodes[:founders] {
		if !nemesis.Await(ctx, node.Ready) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// injectFaults follows a schedule for the run's duration. A slow machine gets
// through few faults in that time, so a kept plan goes on until it has reached a
// rare race, without which it would prove too little.
func (r *run) injectFaults(ctx context.Context, n *nemesis.Nemesis, schedule []nemesis.Order, patience time.Duration) {
	faulty, heal := context.WithTimeout(ctx, r.Duration+patience)
	var injecting sync.WaitGroup
	defer injecting.Wait()
	defer heal()
	injecting.Go(func() { n.Run(faulty, schedule) })
	if nemesis.Sleep(faulty, r.Duration) && r.Plan != nil {
		nemesis.Await(faulty, func() bool { return len(r.monitor.races()) > 0 })
	}
}

func (r *run) layOut(plan *Plan) supervisor.Options {
	retention := cmp.Or(r.Retention, shortRetention)
	switches := r.Switches
	if plan.Volatile {
		switches = append([]string{"disk.volatile"}, switches...)
	}
	if r.Crowd {
		switches = append([]string{"shard.eager-convoys"}, switches...)
	}
	flags := []string{"--lease", plan.Lease.String(), "--retention", retention.String(), "--memory", "1GB"}
	if r.Moves || r.Fleet {
		flags = append(flags, "--dead-after", "1s")
	}
	return supervisor.Options{
		Binary: r.Binary, Dir: filepath.Join(r.Dir, "cluster"), Nodes: plan.Nodes + r.spares(), Shards: plan.Shards,
		Flags: flags,
		Env:   []string{"LEDGERLINE_FAULTS=" + strings.Join(switches, ",")},
	}
}

// underTraffic runs the clients for as long as harm runs, and then requires the
// cluster to recover.
func (r *run) underTraffic(ctx context.Context, local []*nemesis.Node, harm func(*client.Clients)) (err error) {
	if r.monitor, err = newMonitor(r.DSNs, local); err != nil {
		return err
	}
	clients, err := client.Prepare(ctx, client.Config{
		DSNs: r.DSNs, Seed: r.Seed, Rate: cmp.Or(r.Rate, DefaultRate), Patience: cmp.Or(r.Patience, defaultPatience),
		Light: r.Light, Skew: r.Skew, Crowd: r.Crowd, Numbered: local != nil, Recorder: r.recorder,
	})
	if err != nil {
		return err
	}
	var background sync.WaitGroup
	defer background.Wait()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	r.monitor.poll(ctx, scrapeTimeout)
	background.Go(func() { r.monitor.run(watching) })

	clients.Start(ctx)
	harm(clients)
	const writesAfterHealing = 20
	recovered := awaitWrites(ctx, clients, writesAfterHealing)
	if !recovered {
		clients.Abandon()
	}
	// With the traffic still going, since a fleet must settle under it.
	placed := !recovered || !r.Moves && !r.Fleet || r.operator.Settle(ctx)
	clients.Stop()
	r.monitor.poll(ctx, scrapeTimeout)
	if !recovered {
		r.recorder.Incident("settles", "no writes succeed, although the faults are over")
		return nil
	}
	var absent []int
	for _, node := range local {
		if node.Absent() {
			absent = append(absent, node.ID)
		}
	}
	settled := clients.Settle(ctx, absent)
	if r.recorder.History().Settled = settled; settled && placed {
		clients.Eventually(ctx, Leak, func() error { return r.monitor.leaks(ctx) })
	}
	return nil
}

// stallChanges comes before the faults. It stops the index changes at each of
// their steps, and requires writes to go on meanwhile. So "never held up" is
// judged without a stopwatch: a write that waited for the job would wait for ever.
// It reports whether they did.
func (r *run) stallChanges(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) bool {
	const writes = 15
	for _, point := range nemesis.ChangePoints {
		if !n.Hooked {
			break
		}
		release := n.Hold(point)
		patient, giveUp := context.WithTimeout(ctx, clients.Patience)
		wentOn := n.AwaitHeld(patient, point) && awaitWrites(ctx, clients, writes)
		giveUp()
		if release(); !wentOn {
			r.recorder.Incident("held-up", "writes, or index changes, did not go on with jobs stopped at %s", point)
			return false
		}
	}
	awaitWrites(ctx, clients, 4*writes)
	// A machine too busy for the nodes to keep their leases is a fault as well.
	if r.monitor.poll(ctx, scrapeTimeout); r.monitor.total(failedRenewals) == 0 {
		r.recorder.History().Calm = r.recorder.Now()
	}
	return true
}

func awaitWrites(ctx context.Context, clients *client.Clients, count int64) bool {
	ctx, cancel := context.WithTimeout(ctx, clients.Patience)
	defer cancel()
	return clients.AwaitWrites(ctx, count)
}

func (r *run) searchLogs(n *nemesis.Nemesis) {
	for _, node := range n.Nodes {
		for line := range strings.Lines(node.Log()) {
			if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.Contains(line, "WARNING: DATA RACE") {
				r.recorder.Incident("exit", "node %d printed %q", node.ID, line)
			}
		}
	}
}
