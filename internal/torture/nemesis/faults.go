package nemesis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/torture/history"
)

const (
	killAll      = history.KillAll
	longestPause = time.Minute
	// pointWait is how long a trap stays set before it is sprung by hand.
	pointWait = 2 * time.Second
)

// A kind is one way of doing harm.
type kind struct {
	name       string
	weight     int
	hooked     bool // it needs a binary built with -tags faults
	losesData  bool // that the node had synced
	trap       bool // it waits for its victim at a point
	ofFleets   bool // it is drawn only for a fleet, so that the seeds of small clusters keep their meaning
	companions int  // further nodes that it takes
	inject     func(context.Context, *attack)
}

var kinds = []kind{
	{name: "kill", weight: 10, inject: kill},
	{name: killAll, weight: 4},
	{name: history.CleanStop, weight: 2, inject: stop},
	{name: "pause", weight: 10, inject: pause},
	{name: "empty-disk", weight: 2, losesData: true, inject: emptyDisk},
	{name: "old-disk", weight: 3, losesData: true, inject: oldDisk},
	{name: "corrupt-file", weight: 2, losesData: true, inject: corruptFile},
	{name: "kill-at", weight: 8, hooked: true, trap: true, inject: killAt},
	{name: "pause-at", weight: 10, hooked: true, trap: true, inject: pauseAt},
	{name: "hold-at", weight: 6, hooked: true, trap: true, inject: holdAt},
	{name: "isolate", weight: 5, hooked: true, inject: cut("cut-to", "cut-from", history.CutEtcd)},
	{name: "split", weight: 3, hooked: true, companions: 1, inject: cut("cut-to", "cut-from")},
	{name: "cut-peers", weight: 3, hooked: true, inject: cut("cut-to", "cut-from")},
	{name: "mute", weight: 3, hooked: true, inject: cut("cut-to")},
	{name: "deafen", weight: 3, hooked: true, inject: cut("cut-from")},
	{name: "cut-link", weight: 3, hooked: true, inject: cutLink},
	{name: "cut-from-etcd", weight: 5, hooked: true, inject: cutFromEtcd},
	{name: "delay", weight: 4, hooked: true, inject: suffer("net.delay")},
	{name: "slow-disk", weight: 3, hooked: true, inject: suffer("disk.slow")},
	{name: "full-disk", weight: 3, hooked: true, inject: suffer("disk.full")},
	{name: "drift", weight: 2, hooked: true, companions: 1, inject: drift},
	{name: "wide-clock", weight: 3, hooked: true, inject: suffer("clock.wide")},
	{name: "hung-disk", weight: 2, hooked: true, inject: suffer("disk.hung")},
	{name: "never-adopt", weight: 3, hooked: true, inject: suffer("lease.never-adopt")},
	{name: "deaf-watch", weight: 2, hooked: true, inject: suffer("catalog.deaf", "lease.deaf-census", "change.deaf-owner")},
	{name: "stale-map", weight: 4, hooked: true, ofFleets: true, inject: suffer("placement.stale")},
	{name: "lossy", weight: 4, hooked: true, ofFleets: true, companions: 1, inject: suffer("net.lossy")},
	{name: "unfit", weight: 3, hooked: true, ofFleets: true, inject: suffer("node.unfit")},
}

// The places at which a node can be stopped. Only a job's owner reaches those of a change.
var (
	ChangePoints = []string{"change.fenced", "change.pinned", "backfill.scan", "backfill.ingest", "change.built", "change.publishing"}
	writePoints  = []string{"table.statement", "table.commit", "table.commit", "txn.between-prepares", "txn.after-prepare", "shard.after-vote", "backfill.scan", "backfill.ingest"}
)

// Skipped returns the faults that these nodes cannot suffer.
func (n *Nemesis) Skipped() (names []string) {
	for _, k := range kinds {
		if k.hooked && !n.Hooked {
			names = append(names, k.name)
		}
	}
	if !n.Hooked {
		names = append(names, "unsynced-loss")
	}
	return names
}

// An attack is a fault under way, on a Node or on its whole group.
type attack struct {
	*Nemesis
	*Node
	Order
	kind
	random *rand.Rand
	group  []*Node
}

func (n *Nemesis) newAttack(order Order) *attack {
	k, _ := kindNamed(order.Kind) // An order is drawn from the kinds, or was checked by ParseOrder.
	return &attack{Nemesis: n, Order: order, kind: k, random: rand.New(rand.NewPCG(order.Chance, 0))}
}

func (a *attack) strike(ctx context.Context, victims []*Node) {
	a.Node, a.group = victims[0], victims
	a.inject(ctx, a)
}

// last keeps the fault in force for its duration.
func (a *attack) last(ctx context.Context, detail string) {
	a.Record(a.name, strings.TrimSpace(a.Aim+" "+detail), a.group, func() { Sleep(ctx, a.Duration) })
}

func kill(ctx context.Context, a *attack) {
	a.Crash()
	a.last(ctx, "")
	a.Revive()
}

func stop(ctx context.Context, a *attack) {
	a.ShutDown()
	a.last(ctx, "")
	a.Revive()
}

func pause(ctx context.Context, a *attack) {
	if a.Duration = max(a.Duration, time.Second); a.random.IntN(12) == 0 {
		a.Duration = between(a.random, a.Duration, max(longestPause, 2*a.Duration))
	}
	a.Suspend()
	a.last(ctx, "")
	a.Resume()
}

// setTrap arms the order's point, and waits a while for someone to reach it.
func (a *attack) setTrap(ctx context.Context, action string, sprung func() bool) (detail string) {
	ctx, cancel := context.WithTimeout(ctx, pointWait)
	defer cancel()
	if a.Arm(a.Detail, action) != nil || !Await(ctx, sprung) {
		return a.Detail + " (not reached)"
	}
	return a.Detail
}

func killAt(ctx context.Context, a *attack) {
	a.doom()
	detail := a.setTrap(ctx, "kill", func() bool { return !a.Running() })
	a.Crash()
	a.last(ctx, detail)
	a.Revive()
}

func pauseAt(ctx context.Context, a *attack) {
	detail := a.setTrap(ctx, "pause", a.Paused)
	a.Suspend()
	a.Duration = max(a.Duration, time.Second)
	a.last(ctx, detail)
	a.Disarm(a.Detail)
}

// holdAt stops some goroutines while the rest of the node goes on.
func holdAt(ctx context.Context, a *attack) {
	a.last(ctx, a.setTrap(ctx, pick(a.random, []string{"hold", "hold-next"}), func() bool { return true }))
	a.Disarm(a.Detail)
}

func suffer(switches ...string) func(context.Context, *attack) {
	return func(ctx context.Context, a *attack) { a.switched(ctx, func(*Node) []string { return switches }) }
}

func drift(ctx context.Context, a *attack) {
	a.switched(ctx, func(node *Node) []string {
		if node == a.Node {
			return []string{"clock.fast"}
		}
		return []string{"clock.slow"}
	})
}

// cut severs the victims from all other nodes, in the given ways.
func cut(ways ...string) func(context.Context, *attack) {
	return func(ctx context.Context, a *attack) {
		a.switched(ctx, func(*Node) []string { return a.Cuts(a.group, ways...) })
	}
}

// cutFromEtcd mostly cuts a node off from its couriers too, if it has any. Otherwise
// it can still renew its lease through them, and the check of leases must not count the cut.
func cutFromEtcd(ctx context.Context, a *attack) {
	couriers := slices.DeleteFunc(a.couriers(a.Node), func(id int) bool { return id == a.ID })
	if len(couriers) > 0 && a.random.IntN(3) == 0 {
		defer a.Off(history.CutEtcd)
		if a.On(history.CutEtcd) == nil {
			a.last(ctx, "but not from its couriers")
		}
		return
	}
	switches := []string{history.CutEtcd}
	for _, id := range couriers {
		switches = append(switches, fmt.Sprint("cut-to/", id))
	}
	suffer(switches...)(ctx, a)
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

// cutLink severs two nodes that both still reach all others.
func cutLink(ctx context.Context, a *attack) {
	cuts := a.Cuts(a.group, "cut-to")
	a.random.Shuffle(len(cuts), func(i, j int) { cuts[i], cuts[j] = cuts[j], cuts[i] })
	a.switched(ctx, func(*Node) []string { return cuts[:min(1, len(cuts))] })
}

// switched keeps switches on for the fault's duration. A victim that is still
// starting up escapes.
func (a *attack) switched(ctx context.Context, switches func(*Node) []string) {
	for _, node := range a.group {
		defer node.Off(switches(node)...)
		if node.On(switches(node)...) != nil {
			return
		}
	}
	if slices.Contains(switches(a.Node), history.CutEtcd) {
		a.name = history.CutEtcd // The check of leases looks for these.
	}
	a.last(ctx, strings.Join(switches(a.Node), " "))
}

// Hold holds whoever reaches a point, on any node, until release is called.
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
