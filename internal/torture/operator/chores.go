package operator

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/scrape"
	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/history"
	"ledgerline/internal/torture/nemesis"
)

const (
	mostRest = 2 * time.Second // between chores
	// longestOutage bounds the wait for a node that is away to be rebuilt, which
	// does not happen while too many are down.
	longestOutage = 15 * time.Second
	longestLoan   = 12 * time.Second
	// A node is given up only if this many stay: five for etcd, and one to drain.
	fewestLeft = 6
	// Every node's --join names the founders, so one with an empty disk needs some.
	fewestFounders = 3
	mostSeats      = 5
)

// doChores begins with a join, and then goes through all kinds in any order.
func (s *shift) doChores() {
	chores := []func(){s.join, s.join, s.retire, s.lose, s.stayAway, s.lend}
	for s.join(); ; {
		for _, i := range s.random.Perm(len(chores)) {
			if !nemesis.Sleep(s.working, s.upTo(mostRest)) {
				return
			}
			chores[i]()
		}
	}
}

// join starts the next spare node. They come one at a time, and so get their ids in order.
func (s *shift) join() {
	i := slices.IndexFunc(s.nemesis.Nodes, func(node *nemesis.Node) bool { return node.Absent() && !s.removed[node.ID] })
	if i < 0 {
		return
	}
	node := s.nemesis.Nodes[i]
	node.Enter()
	if s.require(node, "listed at its address", func(m client.Member) bool { return strings.HasSuffix(node.HTTP, "/"+m.Address) }) {
		s.count(Joined)
	}
}

// retire drains a node and removes it. Now and then nobody remembers to stop it.
func (s *shift) retire() {
	node := s.choose(nil)
	if !s.canSpare(node) || !s.require(node, "drained and removed", func(m client.Member) bool {
		if m.State == drained && empty(m) {
			_ = s.Order("remove_node", node.ID)
		} else if m.State != draining && m.State != removed {
			_ = s.Order("drain_node", node.ID) // again, if it was undone meanwhile
		}
		return m.State == removed
	}) {
		return
	}
	s.removed[node.ID] = true
	s.count("retired")
	if s.random.IntN(3) > 0 && s.nemesis.Seize(s.working, node, false, func() {
		node.ShutDown()
		s.nemesis.Record(history.CleanStop, "for good", []*nemesis.Node{node}, node.Leave)
	}) {
		s.nemesis.Replaced(node)
	}
}

// lose kills a node for good, with its disk. It is removed at once, or after its
// replicas have had time to be rebuilt without that.
func (s *shift) lose() {
	node := s.choose(s.nemesis.Fragile())
	if !s.canSpare(node) || !s.takeAway(node, true, node.Leave) {
		return
	}
	s.removed[node.ID] = true
	s.nemesis.Record("lost-for-good", "", []*nemesis.Node{node}, func() {
		if s.random.IntN(2) == 0 {
			s.awaitRebuilt(node)
		}
		if s.require(node, "removed and rebuilt", func(m client.Member) bool {
			if m.State != removed && !m.Live {
				_ = s.Order("remove_node", node.ID)
			}
			return m.State == removed && empty(m)
		}) {
			s.nemesis.Replaced(node)
			s.count("lost-and-rebuilt")
		}
	})
}

// stayAway keeps a node down until it has been replaced, and brings it back with
// its own disk, an older one or none.
func (s *shift) stayAway() {
	disk := []string{"own", "old", "empty"}[s.random.IntN(3)]
	node := s.choose(nil)
	if disk != "own" {
		node = s.choose(s.nemesis.Fragile())
	}
	copied := filepath.Join(s.nemesis.Scratch, "away")
	defer os.RemoveAll(copied)
	if !s.takeAway(node, disk != "own", func() {
		if disk == "old" && node.CopyDisk(copied) != nil {
			disk = "own"
		} else if disk == "old" {
			nemesis.Sleep(s.working, time.Second)
		}
		node.Leave()
	}) {
		return
	}
	s.nemesis.Record("stay-away", disk, []*nemesis.Node{node}, func() {
		if s.awaitRebuilt(node) {
			s.count("back-after-rebuilt")
		}
	})
	var err error
	switch disk {
	case "old":
		err = node.RestoreDisk(copied)
	case "empty":
		err = os.RemoveAll(node.Dir)
	}
	if err != nil {
		s.clients.Recorder.Incident("checker", "the %s disk of node %d: %v", disk, node.ID, err)
	}
	node.Enter()
}

// lend makes one node count as busy and the others as idle, until it has lent a
// lead. No lead moves during a build, so those wait meanwhile.
func (s *shift) lend() {
	if !s.nemesis.Hooked {
		return
	}
	s.clients.Build(s.working, func(_, _ func()) {
		busy := s.choose(s.nemesis.Holder(s.working, nemesis.HotLeader, s.random))
		for _, node := range s.nemesis.Nodes {
			load := "node.idle"
			if node == busy {
				load = "node.busy"
			}
			if !node.Paused() && node.On(load) == nil {
				defer node.Drop(load)
			}
		}
		ctx, cancel := context.WithTimeout(s.working, longestLoan)
		defer cancel()
		lent := func() float64 {
			metrics, _ := scrape.Metrics(ctx, busy.HTTP)
			return metrics[LeadsMoved]
		}
		for before := lent(); nemesis.Sleep(ctx, lookGap) && lent() <= before; {
		}
	})
}

// LeadsMoved counts the leads that a node has lent or given back.
const LeadsMoved = "ledgerline_replica_moves_for_load_total"

// choose returns the given node, or if that is nil one that matters.
func (s *shift) choose(node *nemesis.Node) *nemesis.Node {
	roles := []string{nemesis.EtcdLeader, nemesis.EtcdVoter, nemesis.Timekeeper, nemesis.Owner, nemesis.HotLeader}
	if node == nil {
		node = s.nemesis.Holder(s.working, roles[s.random.IntN(len(roles))], s.random)
	}
	for node == nil || node.Absent() {
		node = s.nemesis.Nodes[s.random.IntN(len(s.nemesis.Nodes))]
	}
	return node
}

// canSpare reports whether the cluster can do without a node for good.
func (s *shift) canSpare(node *nemesis.Node) bool {
	members, _ := s.Members()
	left, founders, seats := 0, 0, 0
	for _, m := range members {
		if m.Etcd {
			seats++
		}
		if m.ID != node.ID && !s.removed[m.ID] {
			if left++; m.ID <= len(s.nemesis.Nodes)-s.nemesis.Spares {
				founders++
			}
		}
	}
	return !s.removed[node.ID] && left >= fewestLeft && founders >= fewestFounders && seats >= mostSeats
}

// takeAway gives up if the node is not to be had soon: another may have become
// the only one that may lose data.
func (s *shift) takeAway(node *nemesis.Node, losesData bool, leave func()) bool {
	ctx, cancel := context.WithTimeout(s.working, longestOutage)
	defer cancel()
	return s.nemesis.Seize(ctx, node, losesData, leave)
}

func (s *shift) awaitRebuilt(node *nemesis.Node) bool {
	ctx, cancel := context.WithTimeout(s.working, longestOutage)
	defer cancel()
	_, rebuilt := s.await(ctx, node, func(m client.Member) bool { return m.State == dead && empty(m) })
	return rebuilt
}
