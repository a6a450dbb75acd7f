package node

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/catalog"
)

// fenceInterval is far less than a replica needs, after it has replayed its log, to be elected and serve.
const fenceInterval = 100 * time.Millisecond

// compareCatalogWithShards ends the node if its shards have been written under a schema version that the operator's etcd lacks.
// They remember that in every release. It goes on looking, since a replica may learn it from its log or from a peer.
func (n *node) compareCatalogWithShards(ctx context.Context) {
	for published := uint64(0); ctx.Err() == nil; async.Sleep(ctx, fenceInterval) {
		fence := n.shards.HighestFence()
		if fence <= published {
			continue
		}
		newest, err := catalog.NewestVersion(ctx, n.plane)
		if err != nil {
			continue
		}
		if newest < fence {
			n.fail(control.GoneBack(fmt.Sprintf("schema version %d, which this node's shards have seen", fence)))
			return
		}
		published = newest
	}
}
