package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/nemesis"
)

const copies = 3

// Settle undoes all drains and pauses of splits, and requires the fleet to come to rest as promised. It
// reports whether it did.
func (o *Operator) Settle(ctx context.Context) bool {
	console := o.clients.NewConsole()
	defer console.Close()
	ctx, cancel := context.WithTimeout(ctx, o.clients.WaitTimeout)
	defer cancel()
	var found error
	for {
		err := o.checkSettled(ctx, console)
		if err == nil {
			return true
		}
		if found == nil || ctx.Err() == nil {
			found = err
		}
		if !nemesis.Sleep(ctx, pollGap) {
			o.clients.Recorder.Incident("fleet", "it does not come to rest: %v", found)
			return false
		}
	}
}

func (o *Operator) checkSettled(ctx context.Context, console client.Console) error {
	members, err := console.Members()
	if err != nil {
		return err
	}
	for _, m := range members {
		if m.State == draining || m.State == drained {
			_ = console.Call("undrain_node", m.ID) // If it fails, the node is not active at the next look.
		}
	}
	console.ResumeSplits()
	shards, err := console.Shards()
	if err != nil {
		return err
	}
	if err := atRest(members, shards, o.removed); err != nil {
		return err
	}
	// The views show the desired placement. A replica that has moved must also be gone from
	// its old node.
	for _, m := range members {
		if node := o.nemesis.Nodes[m.ID-1]; !node.Absent() {
			metrics, err := scrape.Metrics(ctx, node.DSN)
			if hosted := int(metrics["ledgerline_replica_hosted"]); err != nil || hosted != m.Replicas {
				return errors.Join(err, fmt.Errorf("node %d hosts %d replicas: %+v", m.ID, hosted, m))
			}
		}
	}
	return nil
}

// atRest returns what is wrong with a fleet in which no node is down or draining.
func atRest(members []client.Member, shards []client.Shard, gone map[int]bool) (problems error) {
	complain := func(format string, args ...any) { problems = errors.Join(problems, fmt.Errorf(format, args...)) }
	var actives []int
	etcdMembers := 0
	for _, m := range members {
		if m.Etcd {
			etcdMembers++
		}
		if gone[m.ID] {
			if m.State != removed || !empty(m) {
				complain("a node that was removed is %+v", m)
			}
			continue
		}
		actives = append(actives, m.ID)
		if m.State != active || !m.Live || m.Moving > 0 {
			complain("a node that is up is %+v", m)
		}
	}
	// The documents allow a node 10% more or fewer replicas than the mean. One more allows for rounding.
	mean := float64(copies*len(shards)) / float64(len(actives))
	for _, m := range members {
		if off := float64(m.Replicas) - mean; !gone[m.ID] && max(off, -off) > mean/10+1 {
			complain("node %d has %d replicas, and the mean is %.1f", m.ID, m.Replicas, mean)
		}
	}
	if want := min(maxEtcdMembers, len(actives)-(len(actives)+1)%2); etcdMembers != want {
		complain("etcd has %d members, among %d nodes", etcdMembers, len(actives))
	}
	for _, shard := range shards {
		present := slices.DeleteFunc(slices.Clone(actives), func(id int) bool { return !slices.Contains(shard.Replicas, id) })
		if len(shard.Replicas) != copies || len(present) != copies || !slices.Contains(present, shard.Leader) {
			complain("a shard is %+v", shard)
		}
	}
	return problems
}
