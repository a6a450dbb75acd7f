package workload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"ledgerline/internal/admin"
	"ledgerline/internal/workload/orders"
	"ledgerline/internal/workload/report"
)

const (
	profileLength   = 4 * time.Second
	holdingsTimeout = 8 * time.Second
	busyOrdersNamed = 10
)

// startProfiles has the chosen nodes profile their CPU, if this is the chosen phase.
func (c *coordinator) startProfiles(ctx context.Context, phase string) {
	if phase != c.ProfilePhase {
		return
	}
	for _, node := range c.Profile {
		c.profiles.Go(func() {
			if err := saveProfile(ctx, node, c.ProfilePrefix+hostOf(node)+".pprof"); err != nil {
				fmt.Fprintf(c.out, "No profile of %s: %v\n", node, err)
			}
		})
	}
}

func saveProfile(ctx context.Context, node, path string) error {
	ctx, cancel := context.WithTimeout(ctx, profileLength+connectTimeout)
	defer cancel()
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", node, profileLength.Seconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, profile)
	}
	return os.WriteFile(path, profile, 0o644)
}

// nameHoldings says of the machines that a result names which shards they lead
// now, and which of the busiest orders are there. It only explains, so it may fail.
func (c *coordinator) nameHoldings(ctx context.Context) {
	if c.server.nodes == nil || len(c.result.Phases) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	status, _ := admin.ReadStatus(ctx, c.DSNs)
	leads := make(map[string][]int64)
	for _, shard := range status.Shards {
		if i := slices.IndexFunc(status.Nodes, func(n admin.Node) bool { return n.ID == shard.Leader }); i >= 0 {
			leads[status.Nodes[i].Address] = append(leads[status.Nodes[i].Address], shard.ID)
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
			m.Holds = append(slices.Clip(m.Holds), fmt.Sprintf("leads %v", leads[m.Address]))
			for rank, shard := range busy {
				if slices.Contains(leads[m.Address], shard) {
					m.Holds = append(m.Holds, fmt.Sprintf("busiest order #%d", rank+1))
				}
			}
		}
	}
	for _, phase := range c.result.Phases {
		name(phase.Fleet.Busiest)
	}
}
