package operator

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

const (
	maxPause = 2 * time.Second // between operations
	// longestOutage bounds the wait for a node that is away to be rebuilt, which
	// does not happen while too many are down.
	longestOutage       = 15 * time.Second
	longestTransferWait = 12 * time.Second
	// A node is removed for good only if this many remain: five for etcd, and one to drain.
	minNodesLeft = 6
	// Every node's --join names the founders, so one with an empty disk needs some.
	minFounders    = 3
	maxEtcdMembers = 5
)

// runOperations begins with a join, and then goes through all kinds in any order.
func (s *worker) runOperations() {
	operations := []func(){s.join, s.join, s.decommission, s.loseForGood, s.stayAway, s.transferForLoad}
	for s.join(); ; {
		for _, i := range s.random.Perm(len(operations)) {
			if !nemesis.Sleep(s.working, s.upTo(maxPause)) {
				return
			}
			operations[i]()
		}
	}
}

// keepReplacing adds a node and removes another, for as long as there are spare nodes. A node is
// removed only once it is empty, so the cluster may be smaller than canSpare allows.
func (s *worker) keepReplacing() {
	founders := s.nemesis.Nodes[:len(s.nemesis.Nodes)-s.nemesis.Spares]
	foundersLeft := len(founders)
	for range s.nemesis.Spares {
		if !nemesis.Sleep(s.working, s.upTo(maxPause)) {
			return
		}
		s.join()
		nodes := slices.DeleteFunc(slices.Clone(s.nemesis.Nodes), func(node *nemesis.Node) bool {
			return node.Absent() || s.removed[node.ID] || slices.Contains(founders, node) && foundersLeft <= minFounders
		})
		node := nodes[s.random.IntN(len(nodes)-1)] // the last has just joined
		if slices.Contains(founders, node) {
			foundersLeft--
		}
		s.retire(node)
	}
}

// join starts the next spare node. They come one at a time, and so get their ids in order.
func (s *worker) join() {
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

func (s *worker) decommission() {
	if node := s.choose(nil); s.canSpare(node) {
		s.retire(node)
	}
}

// retire drains a node and removes it. One time in three it leaves the removed node running.
func (s *worker) retire(node *nemesis.Node) {
	if !s.require(node, "drained and removed", func(m client.Member) bool {
		if m.State == drained && empty(m) {
			_ = s.Call("remove_node", node.ID)
		} else if m.State != draining && m.State != removed {
			_ = s.Call("drain_node", node.ID) // again, if it was undone meanwhile
		}
		return m.State == removed
	}) {
		return
	}
	s.removed[node.ID] = true
	s.count("retired")
	if s.random.IntN(3) > 0 && s.nemesis.Reserve(s.working, node, false, func() {
		node.ShutDown()
		s.nemesis.Record(history.CleanStop, "for good", []*nemesis.Node{node}, node.Leave)
	}) {
		s.nemesis.Replaced(node)
	}
}

// loseForGood kills a node for good, with its disk. It is removed at once, or after its
// replicas have had time to be rebuilt without that.
func (s *worker) loseForGood() {
	node := s.choose(s.nemesis.DataLossNode())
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
				_ = s.Call("remove_node", node.ID)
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
func (s *worker) stayAway() {
	disk := []string{"own", "old", "empty"}[s.random.IntN(3)]
	node := s.choose(nil)
	if disk != "own" {
		node = s.choose(s.nemesis.DataLossNode())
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

// transferForLoad makes one node count as busy and the others as idle, until it has made a
// load-based leadership transfer. No such transfer happens during a build, so builds are held
// off meanwhile.
func (s *worker) transferForLoad() {
	if !s.nemesis.HasHooks {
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
				defer node.TryOff(load)
			}
		}
		ctx, cancel := context.WithTimeout(s.working, longestTransferWait)
		defer cancel()
		transfers := func() float64 {
			metrics, _ := scrape.Metrics(ctx, busy.DSN)
			return metrics[LoadTransfers]
		}
		for before := transfers(); nemesis.Sleep(ctx, pollGap) && transfers() <= before; {
		}
	})
}

// LoadTransfers is the metric that counts a node's load-based leadership transfers, in either direction.
const LoadTransfers = "ledgerline_replica_load_based_transfers_total"

// choose returns the given node, or if that is nil, one that has a role.
func (s *worker) choose(node *nemesis.Node) *nemesis.Node {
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
func (s *worker) canSpare(node *nemesis.Node) bool {
	members, _ := s.Members()
	left, founders, etcdMembers := 0, 0, 0
	for _, m := range members {
		if m.Etcd {
			etcdMembers++
		}
		if m.ID != node.ID && !s.removed[m.ID] {
			left++
			if m.ID <= len(s.nemesis.Nodes)-s.nemesis.Spares {
				founders++
			}
		}
	}
	return !s.removed[node.ID] && left >= minNodesLeft && founders >= minFounders && etcdMembers >= maxEtcdMembers
}

// takeAway reserves a node and calls leave. It gives up if the node is not free soon, because
// another node may have become the only one that may lose data.
func (s *worker) takeAway(node *nemesis.Node, losesData bool, leave func()) bool {
	ctx, cancel := context.WithTimeout(s.working, longestOutage)
	defer cancel()
	return s.nemesis.Reserve(ctx, node, losesData, leave)
}

func (s *worker) awaitRebuilt(node *nemesis.Node) bool {
	ctx, cancel := context.WithTimeout(s.working, longestOutage)
	defer cancel()
	_, rebuilt := s.await(ctx, node, func(m client.Member) bool { return m.State == dead && empty(m) })
	return rebuilt
}
