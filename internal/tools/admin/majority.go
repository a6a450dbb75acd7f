package admin

import "slices"

// needed returns the nodes that are down, and have a copy of a shard whose live copies are no majority.
// Copies are rebuilt only under a leader, so to remove such a node mends nothing.
func (s *survey) needed() map[int64]bool {
	live, needed := map[int64]bool{}, map[int64]bool{}
	leaderless := slices.ContainsFunc(s.Shards, func(shard Shard) bool { return shard.Leader == 0 })
	unlisted := false // a shard without a leader may have a further voter that is down
	for _, node := range s.Nodes {
		live[node.ID] = node.Live
		// A shard no longer lists a replica that is to move away, though that votes until a leader has moved it.
		needed[node.ID] = leaderless && !node.Live && node.Moving > 0
		unlisted = unlisted || needed[node.ID]
	}
	for _, shard := range s.Shards {
		down := slices.DeleteFunc(slices.Clone(shard.Replicas), func(id int64) bool { return live[id] })
		if 2*len(down) >= len(shard.Replicas) || unlisted && shard.Leader == 0 {
			for _, id := range down {
				needed[id] = true
			}
		}
	}
	return needed
}

func (s *survey) judgeDownNodes() {
	needed := s.needed()
	for _, node := range s.Nodes {
		name := s.name(node.Address)
		absent, start := s.absence(node.Address)
		switch removed := node.State == "removed"; {
		case needed[node.ID] && removed:
			s.note(Degraded, name+" has been removed, but shards that have lost most of their copies still need its vote.", start,
				"Stop it again once it has no replicas left. If its address cannot be had, restore a backup.")
		case needed[node.ID]:
			s.note(Degraded, name+" "+absent, start, "Do not remove it now: some of its shards have no majority, and so cannot be rebuilt elsewhere.")
		case !node.Live && removed && node.Etcd:
			s.note(Degraded, name+" has been removed, but is still a member of etcd. Another member that crashes would wait for it.",
				"Add a node to take its place, unless three are left.")
		case !node.Live && !removed:
			s.note(Degraded, name+" "+absent, start, "If it is gone for good:\n"+s.removal(node.Address))
		}
	}
}
