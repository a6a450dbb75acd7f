package admin

import (
	"fmt"
	"slices"
)

// judgeLostWrites reports the shards that stay down because each of their replicas lacks acknowledged writes.
// While one of those is silent, or has them, the way out is to wait for it.
func (s *survey) judgeLostWrites(reporters []string) {
	var shards []int64
	var holders []string
	for _, shard := range s.Shards {
		lacking := slices.DeleteFunc(slices.Clone(reporters), func(address string) bool {
			return !slices.Contains(s.reports[address].LacksWrites, shard.ID) || !slices.Contains(shard.Replicas, s.idOf(address))
		})
		if shard.Leader == 0 && len(lacking) > 0 && len(lacking) == len(shard.Replicas) {
			shards, holders = append(shards, shard.ID), append(holders, lacking...)
		}
	}
	if len(shards) == 0 {
		return
	}
	slices.Sort(holders)
	s.note(NotServing, fmt.Sprintf("the shards %v stay down, because their replicas on %s lack acknowledged writes.", shards, s.names(slices.Compact(holders))),
		"Bring back a newer disk of one of those nodes.",
		"If there is none, accept the loss: restart each of them with its usual command and --trust-disk.")
}
