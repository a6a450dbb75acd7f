package operator

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/torture/client"
)

func TestWhatIsNotAtRest(t *testing.T) {
	for want, damage := range map[string]func([]client.Member, []client.Shard){
		"":                     func([]client.Member, []client.Shard) {},
		"was removed":          func(m []client.Member, _ []client.Shard) { m[4].Replicas = 1 },
		"that is up":           func(m []client.Member, _ []client.Shard) { m[0].State = dead },
		"has 0 replicas":       func(m []client.Member, _ []client.Shard) { m[3].Replicas = 0 },
		"etcd has 4 members":   func(m []client.Member, _ []client.Shard) { m[3].Etcd = true },
		"Replicas:[1 2 5]":     func(_ []client.Member, s []client.Shard) { s[0].Replicas[2] = 5 },
		"Leader:0 Replicas:[1": func(_ []client.Member, s []client.Shard) { s[0].Leader = 0 },
	} {
		var members []client.Member
		var shards []client.Shard
		for i := range 4 {
			members = append(members, client.Member{ID: i + 1, State: active, Live: true, Etcd: i < 3, Replicas: 3})
			shards = append(shards, client.Shard{ID: i, Leader: i + 1, Replicas: []int{i + 1, (i+1)%4 + 1, (i+2)%4 + 1}})
		}
		members = append(members, client.Member{ID: 5, State: removed})
		damage(members, shards)
		err := atRest(members, shards, map[int]bool{5: true})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
