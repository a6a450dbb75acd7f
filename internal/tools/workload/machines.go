package workload

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/nodehttp"
	"ledgerline/internal/tools/workload/orders"
	"ledgerline/internal/tools/workload/report"
)

const (
	profileLength   = 4 * time.Second
	annotateTimeout = 8 * time.Second
	busyOrdersNamed = 10
)

// startProfiles has the chosen nodes profile their CPU, if this is the chosen phase.
func (c *coordinator) startProfiles(ctx context.Context, phase string) {
	if phase != c.ProfilePhase {
		return
	}
	for _, node := range c.Profile {
		c.profiles.Go(func() {
			if err := saveProfile(ctx, nodehttp.Node{DSN: c.DSNs[0], Address: node}, c.ProfilePrefix+hostOf(node)+".pprof"); err != nil {
				fmt.Fprintf(c.out, "No profile of %s: %v\n", node, err)
			}
		})
	}
}

func saveProfile(ctx context.Context, node nodehttp.Node, path string) error {
	ctx, cancel := context.WithTimeout(ctx, profileLength+connectTimeout)
	defer cancel()
	profile, err := node.Get(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", profileLength.Seconds()))
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o644)
}

// annotateMachines adds to the machines in the result the shards that they lead now, and which
// of the busiest orders those hold. This is only informative, so errors are ignored.
func (c *coordinator) annotateMachines(ctx context.Context) {
	if c.server.nodes == nil || len(c.result.Phases) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, annotateTimeout)
	defer cancel()
	status, _ := admin.ReadStatus(ctx, c.DSNs)
	shardsLed := make(map[string][]int64)
	for _, shard := range status.Shards {
		if i := slices.IndexFunc(status.Nodes, func(n admin.Node) bool { return n.ID == shard.Leader }); i >= 0 {
			shardsLed[status.Nodes[i].Address] = append(shardsLed[status.Nodes[i].Address], shard.ID)
		}
	}
	var busy []int64 // the shard of each order
	if share, err := orders.NewData(c.result.Seed, c.result.Rows).Share(0, int64(c.Processes)); err == nil && share.Common != nil {
		values := ""
		for _, id := range share.Common[:min(len(share.Common), busyOrdersNamed)] {
			values += fmt.Sprintf(", (ledgerline.shard_of('orders', %d))", id)
		}
		busy, _ = column[int64](ctx, c.DSNs, "VALUES"+values[1:])
	}
	name := func(machines []report.Machine) {
		for i := range machines {
			m := &machines[i]
			m.Holds = append(slices.Clip(m.Holds), fmt.Sprintf("leads %v", shardsLed[m.Address]))
			for rank, shard := range busy {
				if slices.Contains(shardsLed[m.Address], shard) {
					m.Holds = append(m.Holds, fmt.Sprintf("busiest order #%d", rank+1))
				}
			}
		}
	}
	for _, phase := range c.result.Phases {
		name(phase.Fleet.Busiest)
	}
}
