package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/storage/disk"
)

// receiptsPath gives the receipts on a node's disk from the moment that it listens. Its transport needs etcd,
// whose members may be the very nodes that are about to start on old disks.
const receiptsPath = "/receipts"

func (n *node) reportReceipts(w http.ResponseWriter, r *http.Request) {
	if r.FormValue("cluster") != fmt.Sprint(control.ClusterOf(n.Dir)) {
		http.Error(w, "this node is not of that cluster", http.StatusServiceUnavailable)
		return
	}
	stored, err := replica.StoredReceipts(disk.FS, filepath.Join(n.Dir, raftDir))
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(stored)
}

// askForReceipts returns nothing if the node is down, or of a release without receiptsPath.
func (n *node) askForReceipts(ctx context.Context, id base.NodeID) []byte {
	address, err := n.plane.Address(ctx, id)
	if err != nil {
		return nil
	}
	path := fmt.Sprint(receiptsPath, "?cluster=", n.plane.Cluster().ID)
	answers := peerhttp.Gather[[]byte](ctx, n.dial, []string{address}, path, time.Minute) // ctx ends sooner
	if len(answers) == 0 {
		return nil
	}
	return answers[0]
}
