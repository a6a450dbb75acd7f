package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// NewestVersion returns the number of the last version that etcd has, without reading its definitions.
func NewestVersion(ctx context.Context, etcd clientv3.KV) (uint64, error) {
	reply, err := etcd.Get(ctx, headKey, clientv3.WithKeysOnly())
	if err != nil || len(reply.Kvs) == 0 {
		return firstVersion, err
	}
	return firstVersion + uint64(reply.Kvs[0].Version), nil
}
