package control

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"

	"ledgerline/internal/control/courier"
	"ledgerline/internal/control/etcdclient"
	"ledgerline/internal/transport"
)

// A Haste says whether anything waits for a write.
type Haste bool

// A Routine write may be held back for a moment, to share a transaction.
const Routine, Urgent Haste = false, true

// UseCouriers has OwnTxn go by package courier from now on. It must be called before
// any OwnTxn. The function that it returns serves other nodes until ctx ends.
func (p *Plane) UseCouriers(t *transport.Transport) (serve func(ctx context.Context)) {
	p.courier = courier.New(pb.NewKVClient(p.client), t, p.cluster.LeasePeriod)
	return func(ctx context.Context) { p.courier.Run(etcdclient.Repeatable(ctx)) }
}

// OwnTxn is Txn for what every node writes again and again, to keys that are its
// own. It must do no harm if applied twice, or late. Its reply says only whether
// the conditions held.
func (p *Plane) OwnTxn(ctx context.Context, haste Haste) clientv3.Txn {
	ctx = etcdclient.Repeatable(ctx)
	if p.courier == nil {
		return p.Txn(ctx)
	}
	return prefixed(p.courier.Client(haste == Urgent)).Txn(ctx)
}

func prefixed(client pb.KVClient) clientv3.KV {
	return namespace.NewKV(clientv3.NewKVFromKVClient(client, nil), keyPrefix)
}
