package node

import (
	"context"
	"net"

	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/port"
	"ledgerline/internal/transport"
)

// layers holds what the later layers need of the earlier ones.
type layers struct {
	plane     *control.Plane
	transport *transport.Transport
	clock     *clock.Clock
}

func (n *node) start(ctx context.Context) error {
	for _, step := range []func(context.Context) error{n.open, n.joinCluster} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	n.ready.Store(new(func() error { _, err := n.clock.Now(); return err }))
	return nil
}

// joinCluster gives the node its ID, its peers and the time.
func (n *node) joinCluster(ctx context.Context) (err error) {
	n.plane, err = control.Join(ctx, control.Config{
		Dir: n.Dir, Address: n.Advertise, Zone: n.Zone, Join: n.Join, Etcd: n.Etcd,
		Shards: n.Shards, LeasePeriod: n.LeasePeriod, Retention: n.Retention,
		TrustDisk: n.TrustDisk, Mux: n.mux, Listen: func() net.Listener { return n.port.Listener(port.GRPC) },
	})
	if err != nil {
		return err
	}
	n.onStop(n.plane.Close)
	n.stopOn(n.plane.Failed())

	n.transport = transport.New(transport.Config{Self: n.plane.Self(), Cluster: n.plane.Cluster().ID, Resolve: n.plane.Address})
	n.onStop(n.transport.Close)
	n.clock = clock.New(n.plane, n.transport)
	n.transport.Serve(n.port.Listener(port.Peer))
	n.spawn(n.clock.Run)
	return nil
}
