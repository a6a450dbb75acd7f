package placement

import (
	"fmt"
	"sync"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/kv/replica"
)

// More shards than one transaction takes each store three receipts at once, in any order.
func TestEachShardKeepsItsLatestReceipt(t *testing.T) {
	t.Parallel()
	const shards, receipts = 2 * maxReceiptsPerTxn, 3
	plane := controltest.Start(t).Join(control.Config{})
	builds := NewBuilds(plane)
	receipt := func(shard base.ShardID, index int) (r replica.Receipt) {
		if err := r.UnmarshalText(fmt.Appendf(nil, "%020d %020d %d", 1, index, shard)); err != nil {
			t.Fatal(err)
		}
		return r
	}
	var keeping sync.WaitGroup
	for shard := range base.ShardID(shards) {
		for index := range receipts {
			r := receipt(shard, 1+(index+int(shard))%receipts)
			keeping.Go(func() {
				if err := builds.Keep(t.Context(), shard, r); err != nil {
					t.Error(err)
				}
			})
		}
	}
	keeping.Wait()
	for shard := range base.ShardID(shards) {
		if record, err := (Voters{Plane: plane}).Load(t.Context(), shard); err != nil || record.Built != receipt(shard, receipts) {
			t.Errorf("shard %d has %v, with error %v", shard, record.Built, err)
		}
	}
}
