package placement

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/replica"
)

// DiskEpochs keeps this node's disk epoch in etcd. It implements replica.DiskEpochStore.
type DiskEpochs struct{ Plane *control.Plane }

// epochFormat has a fixed width, so that etcd can compare two epochs as strings.
const epochFormat = "%020d clean=%t"

func (s DiskEpochs) key() string { return fmt.Sprint("disk-epochs/", s.Plane.Self()) }

// Load returns the last epoch reported, or zero if the node has never run.
func (s DiskEpochs) Load(ctx context.Context) (epoch replica.DiskEpoch, err error) {
	var response *clientv3.GetResponse
	err = retry(ctx, func() (err error) {
		response, err = s.Plane.Get(ctx, s.key())
		return err
	})
	if err != nil || len(response.Kvs) == 0 {
		return epoch, err
	}
	if _, err := fmt.Sscanf(string(response.Kvs[0].Value), epochFormat, &epoch.Number, &epoch.Clean); err != nil {
		return epoch, fmt.Errorf("etcd key %s: %w", s.key(), err)
	}
	return epoch, nil
}

// Report records an epoch. A report that arrives late does not lower it.
func (s DiskEpochs) Report(ctx context.Context, epoch replica.DiskEpoch) error {
	value := fmt.Sprintf(epochFormat, epoch.Number, epoch.Clean)
	return retry(ctx, func() error {
		_, err := s.Plane.IdempotentTxn(ctx).
			If(clientv3.Compare(clientv3.Value(s.key()), ">", value)).
			Else(clientv3.OpPut(s.key(), value)).
			Commit()
		return err
	})
}
