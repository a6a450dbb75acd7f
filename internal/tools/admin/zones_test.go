package admin

import (
	"strings"
	"testing"
)

func TestStatusNamesAZoneThatCouldStopTheCluster(t *testing.T) {
	// Each letter is a node's zone, in upper case for a member of etcd. The one shard is on the last three.
	for nodes, want := range map[string]string{
		"AAAAAa":  "healthy",
		"AaABaBC": "healthy",
		"AAAaBC":  `degraded: the loss of zone "a" would stop etcd.`,
		"ABCcb":   `degraded: the loss of zone "c" would stop 1 of 1 shards.`,
		"AAB":     `healthy: the loss of zone "a" would stop etcd and 1 of 1 shards.`,
	} {
		var s survey
		for i, zone := range strings.Split(nodes, "") {
			s.Nodes = append(s.Nodes, Node{ID: int64(i + 1), Zone: strings.ToLower(zone), Etcd: zone < "a", Live: true, State: "active"})
		}
		last := int64(len(nodes))
		s.Shards = []Shard{{Leader: last, Replicas: []int64{last - 2, last - 1, last}}}
		s.judge()
		got := string(s.Health)
		for _, problem := range s.Problems {
			got += ": " + problem.What
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", nodes, got, want)
		}
	}
}
