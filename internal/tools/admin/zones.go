package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// minZones is how many zones it takes for none to have half of a quorum.
const minZones = 3

// judgeZones reports each zone whose loss would stop the cluster or some of its shards. Nothing can be done about
// that with two zones, so it then leaves the verdict as it is.
func (s *survey) judgeZones() {
	zoneOf, zones := map[int64]string{}, map[string]bool{}
	var etcd, clock []int64
	for _, node := range s.Nodes {
		zoneOf[node.ID] = node.Zone
		if node.State != "removed" {
			zones[node.Zone] = true
		}
		if node.Etcd {
			etcd = append(etcd, node.ID)
		}
		if members := s.reports[node.Address].TimeMembers; len(members) > 0 {
			clock = members
		}
	}
	if len(zones) < 2 {
		return
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		needsZone := func(quorum []int64) bool {
			outside := slices.DeleteFunc(slices.Clone(quorum), func(id int64) bool { return zoneOf[id] == zone })
			return len(quorum) > 0 && len(outside) <= len(quorum)/2
		}
		var lost []string
		if needsZone(etcd) {
			lost = append(lost, "etcd")
		}
		if needsZone(clock) {
			lost = append(lost, "the time quorum")
		}
		if shards := slices.DeleteFunc(slices.Clone(s.Shards), func(shard Shard) bool { return !needsZone(shard.Replicas) }); len(shards) > 0 {
			lost = append(lost, fmt.Sprintf("%d of %d shards", len(shards), len(s.Shards)))
		}
		what := fmt.Sprintf("the loss of zone %q would stop %s.", zone, strings.Join(lost, " and "))
		switch {
		case len(lost) == 0:
		case len(zones) < minZones:
			s.note(s.Health, what, "It takes three zones to outlive any one.")
		default:
			s.note(Degraded, what, "Members and replicas spread by themselves, over the nodes that are up. If this lasts, add nodes to the smallest zones.")
		}
	}
}
