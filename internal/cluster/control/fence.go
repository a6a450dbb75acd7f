package control

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/etcdclient"
)

// A Fence is the keys that must still exist for a write to take effect. They stand for the writer's locks, and none
// is ever written again once it is deleted. So a write that a pause or a slow network has delayed does nothing
// after another may have those locks. An empty Fence always holds.
type Fence []string

// MaxFenceKeys leaves room in a transaction for the write's own conditions.
const MaxFenceKeys = etcdclient.MaxTxnOps - 8

// ErrFenced is the outcome of a write whose Fence has fallen.
var ErrFenced = pgerr.New(pgerr.AdminShutdown, "the statement was not carried out, because its session's advisory locks were lost")

// Conditions returns what the write's transaction has to compare.
func (f Fence) Conditions() []clientv3.Cmp {
	conditions := make([]clientv3.Cmp, len(f))
	for i, key := range f {
		conditions[i] = clientv3.Compare(clientv3.Version(key), ">", 0)
	}
	return conditions
}

// Check returns ErrFenced if the Fence has fallen. It tells a writer whether that is why its transaction has failed.
func (f Fence) Check(ctx context.Context, kv clientv3.KV) error {
	if len(f) == 0 {
		return nil
	}
	reply, err := kv.Txn(ctx).If(f.Conditions()...).Commit()
	if err == nil && !reply.Succeeded {
		return ErrFenced
	}
	return err
}
