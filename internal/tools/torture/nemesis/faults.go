package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// Freeze is the kind of fault that stops machines together with their clocks.
const Freeze = history.Freeze

// SeverLink is the kind of fault that cuts one link, around which a third node can forward.
const SeverLink = "sever-link"

// detourTime is added to the duration of that fault, so that the nodes spend most of it on their detour.
const detourTime = 3 * time.Second

const (
	killAll      = history.KillAll
	longestPause = time.Minute
	// pointWait is how long a fault waits for its victim to reach a fault point, before it is
	// injected anyway.
	pointWait = 2 * time.Second
)

// A kind is one type of fault.
type kind struct {
	name         string
	weight       int
	needsHooks   bool // it needs a binary built with -tags faults
	losesData    bool // that the node had synced
	atPoint      bool // it strikes when its victim reaches a fault point
	fleetOnly    bool // it is drawn only for a fleet, so that the seeds of small clusters keep their schedules
	simulated    bool // it needs Machines
	onRequest    bool // it is drawn only if it is named, so that all seeds keep their schedules
	extraVictims int  // further nodes that it affects
	anyGroup     bool // it affects any number of nodes, up to all
	inject       func(context.Context, *injection)
}

var kinds = []kind{
	{name: "kill", weight: 10, inject: kill},
	{name: killAll, weight: 4},
	{name: history.CleanStop, weight: 2, inject: stop},
	{name: "pause", weight: 10, inject: pause},
	{name: "empty-disk", weight: 2, losesData: true, inject: emptyDisk},
	{name: "old-disk", weight: 3, losesData: true, inject: oldDisk},
	{name: "corrupt-file", weight: 2, losesData: true, inject: corruptFile},
	{name: "missing-file", weight: 6, losesData: true, onRequest: true, inject: missingFile},
	{name: "short-file", weight: 6, losesData: true, onRequest: true, inject: shortFile},
	{name: "kill-at", weight: 8, needsHooks: true, atPoint: true, inject: killAt},
	{name: "pause-at", weight: 10, needsHooks: true, atPoint: true, inject: pauseAt},
	{name: "hold-at", weight: 6, needsHooks: true, atPoint: true, inject: holdAt},
	{name: "isolate", weight: 5, needsHooks: true, inject: cut("cut-to", "cut-from", history.CutEtcd)},
	{name: "split", weight: 3, needsHooks: true, extraVictims: 1, inject: cut("cut-to", "cut-from")},
	{name: "cut-peers", weight: 3, needsHooks: true, inject: cut("cut-to", "cut-from")},
	{name: "mute", weight: 3, needsHooks: true, inject: cut("cut-to")},
	{name: "deafen", weight: 3, needsHooks: true, inject: cut("cut-from")},
	{name: "cut-link", weight: 3, needsHooks: true, inject: cutLink},
	{name: SeverLink, weight: 10, needsHooks: true, onRequest: true, inject: severLink},
	{name: "cut-from-etcd", weight: 5, needsHooks: true, inject: withSwitches(history.CutEtcd)},
	{name: "delay", weight: 4, needsHooks: true, inject: withSwitches("net.delay")},
	{name: "slow-disk", weight: 3, needsHooks: true, inject: withSwitches("disk.slow")},
	{name: "full-disk", weight: 3, needsHooks: true, inject: withSwitches("disk.full")},
	{name: "drift", weight: 2, needsHooks: true, extraVictims: 1, inject: drift},
	{name: "wide-clock", weight: 3, needsHooks: true, inject: withSwitches("clock.wide")},
	{name: "hung-disk", weight: 2, needsHooks: true, inject: withSwitches("disk.hung")},
	{name: "never-adopt", weight: 3, needsHooks: true, inject: withSwitches("lease.never-adopt")},
	{name: "deaf-watch", weight: 2, needsHooks: true, inject: withSwitches("catalog.deaf", "lease.deaf-tracker", "change.deaf-owner")},
	{name: "stale-map", weight: 4, needsHooks: true, fleetOnly: true, inject: withSwitches("placement.stale")},
	{name: "delay-pair", weight: 4, needsHooks: true, fleetOnly: true, extraVictims: 1, inject: withSwitches("net.delay")},
	{name: "unfit", weight: 3, needsHooks: true, fleetOnly: true, inject: withSwitches("node.cannot-lead")},
	{name: "partition", weight: 10, simulated: true, inject: partition},
	{name: "partition-pair", weight: 4, simulated: true, extraVictims: 1, inject: partition},
	{name: "slow-network", weight: 3, simulated: true, inject: slowNetwork},
	{name: "reset-connections", weight: 3, simulated: true, inject: resetConnections},
	{name: "stall", weight: 6, simulated: true, inject: stall},
	{name: Freeze, weight: 40, simulated: true, onRequest: true, anyGroup: true, inject: freeze},
	{name: "frozen-replicas", weight: 3, simulated: true, inject: withSwitches("replica.frozen")},
	{name: "kill-at-any", weight: 5, simulated: true, atPoint: true, inject: killAt},
	{name: "pause-at-any", weight: 5, simulated: true, atPoint: true, inject: pauseAt},
	{name: "hold-at-any", weight: 5, simulated: true, atPoint: true, inject: holdAt},
}

// The places at which a node can be stopped. Only a job's owner reaches those of a change.
var (
	ChangePoints = []string{"change.fenced", "change.pinned", "backfill.scan", "backfill.ingest", "change.built", "change.publishing"}
	writePoints  = []string{"table.statement", "table.commit", "table.commit", "txn.between-prepares", "txn.after-prepare", "shard.after-prepare", "backfill.scan", "backfill.ingest"}

	splitPoints = []string{"split.founded", "split.begun", "split.delivered", "split.saving", "split.copied", "split.sealing", "split.sealed", "split.sealed", "split.activated", "split.activated"}

	// A simulation has time for many more, by the role of the node that is likely to reach them.
	furtherPoints = map[string][]string{
		Owner: {"change.logging", "change.settled", "change.caught-up", "change.locking-gate", "change.closed", "backfill.between-phases",
			"change.up.delete-only", "change.up.write-only", "change.up.backfilled", "change.down.write-only", "change.down.delete-only"},
		EtcdLeader:  {"member.added", "member.promoting", "member.promoted", "member.removing", "table.commit"},
		ShardLeader: {"shard.apply", "shard.before-ingest", "shard.ingested", "replica.send-snapshot", "catchup.read", "shard.after-prepare"},
		anyone: {"table.lock", "table.scan", "table.commit", "table.rebase", "txn.before-prepare", "backfill.load", "backfill.shuffle", "backfill.written",
			"backfill.ingested", "backfill.verify", "backfill.duplicates", "replica.snapshot-ingested"},
	}
)

// Skipped returns the faults and checks that need hooks which this binary lacks.
func (n *Nemesis) Skipped() (names []string) {
	for _, k := range kinds {
		if k.needsHooks && !n.HasHooks {
			names = append(names, k.name)
		}
	}
	if !n.HasHooks {
		names = append(names, "unsynced-loss", "experiments")
	}
	return names
}

// An injection is a fault in progress, on one Node or on its whole group.
type injection struct {
	*Nemesis
	*Node
	ScheduledFault
	kind
	random *rand.Rand
	group  []*Node
}

func (n *Nemesis) newInjection(scheduled ScheduledFault) *injection {
	k, _ := kindNamed(scheduled.Kind) // A fault is drawn from the kinds, or was checked by ParseFault.
	return &injection{Nemesis: n, ScheduledFault: scheduled, kind: k, random: rand.New(rand.NewPCG(scheduled.Seed, 0))}
}

func (a *injection) apply(ctx context.Context, victims []*Node) {
	a.Node, a.group = victims[0], victims
	a.inject(ctx, a)
}

// sustain keeps the fault in force for its duration.
func (a *injection) sustain(ctx context.Context, detail string) {
	a.Record(a.name, strings.TrimSpace(a.Target+" "+detail), a.group, func() { Sleep(ctx, a.Duration) })
}

func kill(ctx context.Context, a *injection) {
	a.Crash()
	a.sustain(ctx, "")
	a.EnsureRunning()
}

func stop(ctx context.Context, a *injection) {
	a.ShutDown()
	a.sustain(ctx, "")
	a.EnsureRunning()
}

func pause(ctx context.Context, a *injection) {
	a.Duration = max(a.Duration, time.Second)
	if a.random.IntN(12) == 0 {
		a.Duration = between(a.random, a.Duration, max(longestPause, 2*a.Duration))
	}
	a.Suspend()
	a.sustain(ctx, "")
	a.Resume()
}

// armPoint arms the fault's point, and waits a while for someone to reach it.
func (a *injection) armPoint(ctx context.Context, action string, reached func() bool) (detail string) {
	ctx, cancel := context.WithTimeout(ctx, pointWait)
	defer cancel()
	if a.Arm(a.Detail, action) != nil || !Await(ctx, reached) {
		return a.Detail + " (not reached)"
	}
	return a.Detail
}

func killAt(ctx context.Context, a *injection) {
	a.expectExit()
	detail := a.armPoint(ctx, "kill", func() bool { return !a.Running() })
	a.Crash()
	a.sustain(ctx, detail)
	a.EnsureRunning()
}

func pauseAt(ctx context.Context, a *injection) {
	detail := a.armPoint(ctx, "pause", a.Paused)
	a.Suspend()
	a.Duration = max(a.Duration, time.Second)
	a.sustain(ctx, detail)
	a.Disarm(a.Detail)
}

// holdAt stops some goroutines while the rest of the node goes on.
func holdAt(ctx context.Context, a *injection) {
	a.sustain(ctx, a.armPoint(ctx, pick(a.random, []string{"hold", "hold-next"}), func() bool { return true }))
	a.Disarm(a.Detail)
}

func withSwitches(switches ...string) func(context.Context, *injection) {
	return func(ctx context.Context, a *injection) { a.switched(ctx, func(*Node) []string { return switches }) }
}

func drift(ctx context.Context, a *injection) {
	a.switched(ctx, func(node *Node) []string {
		if node == a.Node {
			return []string{"clock.fast"}
		}
		return []string{"clock.slow"}
	})
}

// cut severs the victims from all other nodes, in the given ways.
func cut(ways ...string) func(context.Context, *injection) {
	return func(ctx context.Context, a *injection) {
		a.switched(ctx, func(*Node) []string { return a.Cuts(a.group, ways...) })
	}
}

// Cuts returns the switches that sever a group from all other nodes.
func (n *Nemesis) Cuts(group []*Node, ways ...string) (switches []string) {
	for _, way := range ways {
		if way == history.CutEtcd {
			switches = append(switches, way)
			continue
		}
		for _, other := range n.Nodes {
			if !slices.Contains(group, other) {
				switches = append(switches, fmt.Sprintf("%s/%d", way, other.ID))
			}
		}
	}
	return switches
}

// cutLink silences what one node sends to another, by whichever way. Both still reach all others.
func cutLink(ctx context.Context, a *injection) {
	cuts := a.Cuts(a.group, "cut-to")
	a.random.Shuffle(len(cuts), func(i, j int) { cuts[i], cuts[j] = cuts[j], cuts[i] })
	a.switched(ctx, func(*Node) []string { return cuts[:min(1, len(cuts))] })
}

// severLink cuts the link between two nodes, in one direction or in both. In a simulation it drops
// packets, those of etcd too. Otherwise it stalls the connections that one end has opened, or those of both.
func severLink(ctx context.Context, a *injection) {
	others := slices.DeleteFunc(slices.Clone(a.Nodes), func(node *Node) bool { return node == a.Node })
	if len(others) == 0 {
		return
	}
	other := pick(a.random, others)
	ways := [][2]*Node{{a.Node, other}, {other, a.Node}}
	ways = pick(a.random, [][][2]*Node{ways, ways, ways[:1], ways[1:]})
	var cuts []string
	for _, way := range ways {
		from, to, name := way[0], way[1], fmt.Sprint("cut-link/", way[1].ID)
		if a.Machines != nil {
			defer a.Machines.Cut(from.ID, to.ID)()
		} else {
			defer from.Off(name)
			if from.On(name) != nil {
				return
			}
		}
		cuts = append(cuts, fmt.Sprintf("%d>%d", from.ID, to.ID))
	}
	a.Duration += detourTime
	a.sustain(ctx, strings.Join(cuts, " "))
}

// switched keeps switches on for the fault's duration. The fault is skipped if a victim is
// still starting up.
func (a *injection) switched(ctx context.Context, switches func(*Node) []string) {
	for _, node := range a.group {
		defer node.Off(switches(node)...)
		if node.On(switches(node)...) != nil {
			return
		}
	}
	if slices.Contains(switches(a.Node), history.CutEtcd) {
		a.name = history.CutEtcd // The check of leases looks for these.
	}
	a.sustain(ctx, strings.Join(switches(a.Node), " "))
}

// Hold holds whoever reaches a point, on any node, until release is called.
// It needs hooks: a node without them refuses the release, and is restarted for that.
func (n *Nemesis) Hold(point string) (release func()) {
	for _, node := range n.Nodes {
		_ = node.Arm(point, "hold") // If it is not armed, another node may still be.
	}
	return func() {
		for _, node := range n.Nodes {
			node.Disarm(point)
		}
	}
}

// AwaitHeld reports whether someone was held at the point before ctx ended.
func (n *Nemesis) AwaitHeld(ctx context.Context, point string) bool {
	return Await(ctx, func() bool {
		return slices.ContainsFunc(n.Nodes, func(node *Node) bool {
			state, _ := node.Point(point)
			return state.Held > 0
		})
	})
}
