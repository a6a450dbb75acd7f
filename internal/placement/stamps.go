package placement

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/replica"
)

// Stamps keeps the stamp of this node's disk in etcd. It implements
// replica.Stamps.
type Stamps struct{ Plane *control.Plane }

// stampFormat has a fixed width, so that etcd can compare two stamps.
const stampFormat = "%020d sealed=%t"

func (s Stamps) key() string { return fmt.Sprint("stamps/", s.Plane.Self()) }

// Load returns the last stamp reported, or none if the node has never run.
func (s Stamps) Load(ctx context.Context) (stamp replica.Stamp, err error) {
	var response *clientv3.GetResponse
	err = persist(ctx, func() (err error) {
		response, err = s.Plane.Get(ctx, s.key())
		return err
	})
	if err != nil || len(response.Kvs) == 0 {
		return stamp, err
	}
	if _, err := fmt.Sscanf(string(response.Kvs[0].Value), stampFormat, &stamp.Number, &stamp.Sealed); err != nil {
		return stamp, fmt.Errorf("etcd key %s: %w", s.key(), err)
	}
	return stamp, nil
}

// Report records a stamp. A report that arrives late does not lower it.
func (s Stamps) Report(ctx context.Context, stamp replica.Stamp) error {
	value := fmt.Sprintf(stampFormat, stamp.Number, stamp.Sealed)
	return persist(ctx, func() error {
		_, err := s.Plane.OwnTxn(ctx, control.Haste(stamp.Sealed)). // a node that is stopping waits for its seal
										If(clientv3.Compare(clientv3.Value(s.key()), ">", value)).
										Else(clientv3.OpPut(s.key(), value)).
										Commit()
		return err
	})
}
