package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// outageRows are so many that they lie on every shard of a small cluster.
const outageRows = 40

// LongestOutage keeps writing to every shard through each of the given nodes, to rows that nobody
// else writes, for as long as during runs. It returns the longest time for which one of those nodes
// acknowledged no such write.
func (c *Clients) LongestOutage(ctx context.Context, ids []int, during func()) (time.Duration, error) {
	table := fmt.Sprintf("torture%d_outage", c.Seed)
	admin := &connection{node: c.node(ids[0]), simple: true}
	defer admin.close()
	if _, err := admin.queryWithRetry(ctx, "CREATE TABLE IF NOT EXISTS "+table+" (id int PRIMARY KEY, writes int)"); err != nil {
		return 0, err
	}
	ctx, stop := context.WithCancel(ctx)
	longest := make([]time.Duration, len(ids))
	var writers sync.WaitGroup
	for i, id := range ids {
		write := fmt.Sprintf("INSERT INTO %s SELECT n, 0 FROM generate_series(%d, %d) AS n ON CONFLICT (id) DO UPDATE SET writes = %[1]s.writes + 1",
			table, id*outageRows, (id+1)*outageRows-1)
		writers.Go(func() {
			conn := &connection{node: c.node(id)}
			defer conn.close()
			for acknowledged := time.Now(); sleep(ctx, retryGap); {
				_, err := conn.query(ctx, write)
				longest[i] = max(longest[i], time.Since(acknowledged))
				if err == nil {
					acknowledged = time.Now()
				}
			}
		})
	}
	sleep(ctx, 4*retryGap)
	during()
	stop()
	writers.Wait()
	return slices.Max(longest), nil
}
