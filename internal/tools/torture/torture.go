// Package torture is a Jepsen-style fault test: it checks a cluster against the promises of
// docs/GUARANTEES.md. It was written from those promises and the user documents alone, and
// knows the database only as a user does.
//
// Each part of a run is a package. Package client sends traffic and changes indexes, nemesis
// injects faults meanwhile, and operator may add, drain and remove nodes. All of them record
// what they do in one history. Once the faults are healed, package check looks for violations
// in it.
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

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
	"ledgerline/internal/tools/torture/operator"
)

// HistoryFile is the name of the history in a run's directory.
const HistoryFile = "history.json.gz"

// DefaultRate keeps a run to about two cores.
const DefaultRate = 200

// defaultWaitTimeout is long enough that only a hang exceeds it, never a slow machine.
const defaultWaitTimeout = 2 * time.Minute

// shortRetention makes MVCC garbage collection so eager that a build is correct only if its
// pin holds it back.
const shortRetention = 2 * time.Second

// Config describes a run. The seed decides the fields that are left zero.
type Config struct {
	Seed        uint64
	Duration    time.Duration // of the faults
	Dir         string        // for the history, and for the nodes; it must be empty
	Rate        int           // transactions a second
	WaitTimeout time.Duration // for each thing that must happen once the faults are over

	Light, Skew, HotRow, MoreSQL, Migrations, ForeignKeys, Moves, Fleet, Rolling bool // see Variants
	Ranged, Inverted, Splits, Locks, TableLocks, Grown, Bulk, Waits              bool // likewise

	DSNs []string // if set, an external cluster, and no faults are injected; otherwise:

	Binary    string
	Plan      *Plan // if set, it takes the place of Seed, and of the next four
	Nodes     int
	Shards    int
	Lease     time.Duration
	Faults    []string      // the kinds to draw from; all by default
	Switches  []string      // fault switches that are on in every node from the start
	Secure    bool          // the nodes require TLS and a login
	Retention time.Duration // short by default
	// Scenario, if set, takes the place of the seed's faults, and of the checks
	// that come before them and the experiments that come after.
	Scenario func(context.Context, *nemesis.Nemesis, *client.Clients)

	Simulation *Simulation // if set, the nodes run on simulated machines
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
	if config.Simulation != nil {
		r.simulation = *config.Simulation
		r.simulation.Attach(r.recorder)
	}
	do := r.local
	if len(config.DSNs) > 0 {
		do = r.remote
	}
	if err := cmp.Or(do(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	for _, what := range coverageMetrics {
		r.recorder.Count(what, r.monitor.total(what))
	}
	r.recorder.Count(companionBuild, r.monitor.total(companionBuild))
	h := r.recorder.History()
	h.Wanted = config.wanted()
	if r.experiments() {
		h.Wanted = append(h.Wanted, client.PausedBuild)
		if !config.Light {
			h.Wanted = append(h.Wanted, client.LargeWrite)
		}
	}
	h.Seed, h.Races, h.Files = config.Seed, r.monitor.races(), r.monitor.total(BulkFiles)
	err := h.Save(filepath.Join(config.Dir, HistoryFile)) // first, in case the judging never ends
	return Judge(h), err
}

type run struct {
	Config
	simulation Simulation // zero in a run on real machines
	recorder   *history.Recorder
	monitor    *monitor
	operator   *operator.Operator // nil if the cluster is someone else's
	nemesis    *nemesis.Nemesis   // likewise
}

func (r *run) remote(ctx context.Context) error {
	if r.Moves || r.Fleet || r.Rolling || r.Splits || r.Grown {
		return errors.New("someone else's cluster is not ours to move, restart or split")
	}
	return r.underTraffic(ctx, nil, func(*client.Clients) { nemesis.Sleep(ctx, r.Duration) })
}

func (r *run) local(ctx context.Context) error {
	plan := cmp.Or(r.Plan, drawShape(r.Config))
	if (r.Moves || r.Fleet || r.Rolling || r.Splits || r.Grown) && plan.Nodes < 3 {
		return errors.New("moves, restarts and splits need three nodes or more")
	}
	if r.Grown && r.Fleet {
		return errors.New("a fleet could remove the only node that a grown cluster's --join names")
	}
	r.recorder.History().Lease, r.recorder.History().Bounds = plan.Lease, r.simulation.Bounds
	cluster, err := supervisor.Open(r.clusterOptions(plan))
	if err != nil {
		return err
	}
	defer cluster.Close()
	founders := plan.Nodes
	if r.Grown {
		founders = 1 + int(r.Seed%3/2)
	}
	if err := r.startFounders(ctx, cluster, founders); err != nil {
		return err
	}
	r.DSNs = cluster.DSNs()
	n := nemesis.New(nemesis.Config{
		Cluster: cluster, Recorder: r.recorder, Lease: plan.Lease, Scratch: r.Dir, Spares: r.spares(), Latecomers: plan.Nodes - founders,
		Machines: r.simulation.Machines, MeanGap: r.simulation.FaultGap, LongOneIn: r.simulation.LongOneIn,
		Bursts: r.simulation.Turnover, Backups: r.simulation.Turnover, Splits: r.Splits,
	})
	r.nemesis = n
	defer r.searchLogs(n)
	defer n.KillAll()
	r.recorder.History().Skipped = n.Skipped()
	if (len(r.Switches) > 0 || r.Plan != nil) && !n.HasHooks {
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
		if !r.simulation.SkipCalm && !r.stallChanges(ctx, n, clients) {
			return
		}
		if r.Splits {
			r.splitCalmly(ctx)
		}
		if r.Grown && !r.operator.Grow(ctx, n.Nodes[:plan.Nodes]) {
			return
		}
		if r.Rolling {
			r.operator.RestartInTurn(ctx)
		}
		for range r.simulation.Failovers {
			r.operator.TimeFailover(ctx)
		}
		if r.Moves || r.Fleet {
			defer r.operator.Begin(ctx, r.operations())()
		}
		if r.Splits {
			defer r.operator.BeginSplits(ctx)()
		}
		r.injectFaults(ctx, n, plan.Schedule, clients.WaitTimeout)
	})
}

func (r *run) operations() operator.Operations {
	switch {
	case r.simulation.Turnover:
		return operator.Replacements
	case r.Fleet:
		return operator.All
	}
	return operator.OnlyDrains
}

// startFounders starts the founding nodes of a cluster. The others are left to join later.
func (r *run) startFounders(ctx context.Context, cluster *supervisor.Cluster, founders int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, defaultWaitTimeout, errors.New("the cluster does not start"))
	defer cancel()
	if founders == len(cluster.Nodes) {
		return cluster.Start(ctx)
	}
	for _, node := range cluster.Nodes {
		join := &node.Argv[slices.Index(node.Argv, "--join")+1]
		*join = strings.Join(strings.Split(*join, ",")[:founders], ",")
	}
	return cluster.StartOnly(ctx, cluster.Nodes[:founders])
}

// injectFaults follows a schedule for the run's duration. A slow machine gets through few
// faults in that time, so a saved plan goes on until it has reached a rare race, without which
// it would prove too little. So does a run without hooks, which can count only a few of those.
func (r *run) injectFaults(ctx context.Context, n *nemesis.Nemesis, schedule []nemesis.ScheduledFault, timeout time.Duration) {
	faulty, heal := context.WithTimeout(ctx, r.Duration+timeout)
	var injecting sync.WaitGroup
	defer injecting.Wait()
	defer heal()
	injecting.Go(func() { n.Run(faulty, schedule) })
	if nemesis.Sleep(faulty, r.Duration) && (r.Plan != nil || !n.HasHooks) {
		nemesis.Await(faulty, func() bool { return len(r.monitor.races()) > 0 })
	}
}

func (r *run) clusterOptions(plan *Plan) supervisor.Options {
	retention := cmp.Or(r.Retention, shortRetention)
	switches := r.Switches
	if plan.Volatile && r.Simulation == nil { // a simulated machine has power cuts of its own
		switches = append([]string{"disk.volatile"}, switches...)
	}
	// No build of a run lasts long enough to make that pass by itself. The scenarios all have seed 1,
	// and must test the default.
	if r.Seed%2 == 1 && r.Scenario == nil {
		switches = append([]string{"change.eager-catch-up"}, switches...)
	}
	if r.Bulk {
		switches = append([]string{"table.spill-early", "bulk.small-batches"}, switches...)
	}
	flags := []string{"--lease", plan.Lease.String(), "--retention", retention.String(), "--memory", "1GB"}
	if r.Moves || r.Fleet {
		flags = append(flags, "--dead-after", "1s")
	}
	return supervisor.Options{
		Binary: r.Binary, Dir: filepath.Join(r.Dir, "cluster"), Nodes: plan.Nodes + r.spares(), Shards: plan.Shards,
		Flags: flags, Secure: r.Secure, Launcher: r.simulation.Launcher, Port: r.simulation.FirstPort,
		Env: []string{"LEDGERLINE_FAULTS=" + strings.Join(switches, ",")},
	}
}

// underTraffic runs the clients while disrupt runs, and then requires the cluster to recover.
func (r *run) underTraffic(ctx context.Context, local []*nemesis.Node, disrupt func(*client.Clients)) (err error) {
	r.monitor = newMonitor(r.DSNs, local)
	if r.MoreSQL {
		r.monitor.points[companionPoint] = companionBuild
	}
	clients, err := client.Prepare(ctx, client.Config{
		DSNs: r.DSNs, Seed: r.Seed, Rate: cmp.Or(r.Rate, DefaultRate), WaitTimeout: cmp.Or(r.WaitTimeout, defaultWaitTimeout),
		Light: r.Light, Ranged: r.Ranged, Inverted: r.Inverted, Skew: r.Skew, HotRow: r.HotRow, Numbered: local != nil, Recorder: r.recorder,
		Slowdown: r.simulation.Slowdown, Blind: r.Simulation != nil || r.MoreSQL, MoreSQL: r.MoreSQL, Migrations: r.Migrations, ForeignKeys: r.ForeignKeys, Rereads: r.Splits,
		Locks: r.Locks, TableLocks: r.TableLocks, Bulk: r.Bulk, Waits: r.Waits,
	})
	if err != nil {
		return err
	}
	var background sync.WaitGroup
	defer background.Wait()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	r.monitor.poll(ctx, scrapeTimeout)
	background.Go(func() { r.monitor.run(watching, r.simulation.Slowdown) })

	clients.Start(ctx)
	disrupt(clients)
	const writesAfterHealing = 20
	recovered := awaitWrites(ctx, clients, writesAfterHealing)
	if !recovered {
		clients.Abandon()
	}
	// The traffic is still running here, because replica placement must settle under load.
	placed := !recovered || !r.Moves && !r.Fleet && !r.Splits || r.operator.Settle(ctx)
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
	r.recorder.History().Settled = settled
	atRest := func() bool { return clients.Eventually(ctx, Leak, func() error { return r.monitor.leaks(ctx) }) }
	if !settled || !placed || !atRest() || !r.experiments() {
		return nil
	}
	// The experiments come last, so that the faults meet the same cluster as they would
	// without them. They provoke rare races, which must not count for the rest of the run.
	stop()
	background.Wait()
	clients.Experiment(ctx, client.ExperimentOptions{Points: r.nemesis, Absent: absent, Large: !r.Light})
	atRest()
	return nil
}

// experiments reports whether the run ends with client.Experiment. That needs a cluster in
// which nobody else injects faults, and hooks: a build that is not held ends early, and its index
// then rightly refuses the duplicates that the experiments write.
func (r *run) experiments() bool {
	return r.nemesis != nil && r.nemesis.HasHooks && r.Scenario == nil && (r.Simulation == nil || r.Simulation.Experiments)
}

// stallChanges runs before the faults. It holds the index changes at each of their steps, and
// reports whether writes went on meanwhile. This checks that a change never blocks a write
// without timing anything: a write that waited for the job would wait for ever.
func (r *run) stallChanges(ctx context.Context, n *nemesis.Nemesis, clients *client.Clients) bool {
	const writes = 15
	for _, point := range nemesis.ChangePoints {
		if !n.HasHooks {
			break
		}
		release := n.Hold(point)
		bounded, giveUp := context.WithTimeout(ctx, clients.WaitTimeout)
		wentOn := n.AwaitHeld(bounded, point) && awaitWrites(ctx, clients, writes)
		giveUp()
		release()
		if !wentOn {
			r.recorder.Incident("held-up", "writes, or index changes, did not go on with jobs stopped at %s", point)
			return false
		}
	}
	awaitWrites(ctx, clients, 4*writes)
	// A machine too busy for the nodes to keep their leases is a fault as well.
	r.monitor.poll(ctx, scrapeTimeout)
	if r.monitor.total(failedRenewals) == 0 {
		r.recorder.History().FaultFreeUntil = r.recorder.Now()
	}
	// Only a simulated machine is never too busy to answer its peers.
	if held := r.monitor.total(elections); held > 0 && r.Simulation != nil {
		r.recorder.Incident("election", "replicas called %d elections before the first fault", held)
	}
	return true
}

// splitCalmly splits shards before the faults, when no request may fail because of it.
func (r *run) splitCalmly(ctx context.Context) {
	r.operator.SplitOnce(ctx)
	r.monitor.poll(ctx, scrapeTimeout)
	if r.monitor.total(failedRenewals) == 0 {
		r.recorder.History().SplitsOnlyUntil = r.recorder.Now()
	}
}

func awaitWrites(ctx context.Context, clients *client.Clients, count int64) bool {
	ctx, cancel := context.WithTimeout(ctx, clients.WaitTimeout)
	defer cancel()
	return clients.AwaitWrites(ctx, count)
}

func (r *run) searchLogs(n *nemesis.Nemesis) {
	for _, node := range n.Nodes {
		for line := range strings.Lines(node.Log()) {
			if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.Contains(line, "WARNING: DATA RACE") ||
				strings.Contains(line, "ERROR work panicked") {
				r.recorder.Incident("exit", "node %d printed %q", node.ID, line)
			}
			if _, text, found := strings.Cut(line, "INFO took a schema lease at="); found {
				when, rest, _ := strings.Cut(strings.TrimSpace(text), " left=")
				if at, err := time.Parse(time.RFC3339Nano, when); err == nil { // a kill may tear a line
					left, _ := time.ParseDuration(rest)
					r.recorder.Add(&history.LeaseStart{Node: node.ID, At: r.recorder.At(at), Left: left})
				}
			}
		}
	}
}
