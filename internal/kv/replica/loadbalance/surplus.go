package loadbalance

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
)

// A leadership moves whole. So one that takes much of a node fits nowhere else, and that node can stay saturated beside
// peers that have little to do: those that have just joined, say. Halves of it would fit. A split copies the shard and cannot be
// undone, so it takes far more than a transfer does. Nodes that share their cores are never unequal enough.
const (
	// The node must be above saturatedPercent, and a replica of the shard below sparePercent.
	saturatedPercent, sparePercent = 85, 50
	// minSplitRate, in requests a second, tells a shard's own load from that of another process on its machine.
	minSplitRate = 1000
	// splitAfter is how many measurements in a row must find the same shard.
	splitAfter = 30
)

// A Surplus watches for a shard that should be split for its load. The zero value is ready.
type Surplus struct {
	shard  base.ShardID
	streak int
}

// Observe takes each measurement, with the transfers that are possible. own is unknown if the load says nothing of the future.
// It returns the shard that is too busy, once it has been for long enough.
func (s *Surplus) Observe(own Load, candidates []Transfer) (shard base.ShardID, tooBusy bool) {
	rate, measurements := float64(minSplitRate), splitAfter
	if fault.On("replica.hasty-splits") {
		rate, measurements = 1, 1
	}
	var busiest Transfer
	for _, t := range candidates {
		if t.Load.Percent < sparePercent && t.Rate > busiest.Rate {
			busiest = t
		}
	}
	switch _, movable := Choose(own, candidates); {
	case movable || own.Percent <= saturatedPercent || busiest.Rate < rate:
		s.streak = 0
	case busiest.Shard != s.shard && !s.isNearlyAsBusy(candidates, busiest):
		s.shard, s.streak = busiest.Shard, 1
	default:
		s.streak++
	}
	return s.shard, s.streak >= measurements
}

// isNearlyAsBusy keeps two equal shards from ending each other's streaks.
func (s *Surplus) isNearlyAsBusy(candidates []Transfer, busiest Transfer) bool {
	for _, t := range candidates {
		if t.Shard == s.shard && t.Load.Percent < sparePercent && t.Rate > busiest.Rate/2 {
			return true
		}
	}
	return false
}
