package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"

	"ledgerline/internal/admission"
	"ledgerline/internal/backfill"
	"ledgerline/internal/catalog"
	"ledgerline/internal/change"
	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/lease"
	"ledgerline/internal/pgwire"
	"ledgerline/internal/placement"
	"ledgerline/internal/port"
	"ledgerline/internal/replica"
	"ledgerline/internal/shard"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/store"
	"ledgerline/internal/table"
	"ledgerline/internal/transport"
	"ledgerline/internal/txn"
)

// layers holds what the later layers need of the earlier ones.
type layers struct {
	plane     *control.Plane
	store     *store.Store
	transport *transport.Transport
	clock     *clock.Clock
	placement *placement.Map
	shards    *shard.Host
	txns      *txn.DB
	leases    *lease.Holder
	replicas  *replica.Host
	backfill  *backfill.Service
	jobs      *change.Jobs
}

func (n *node) start(ctx context.Context) error {
	for _, step := range []func(context.Context) error{
		n.open,
		n.awaitRoom,
		n.joinCluster,
		n.openStore, // before the transport, so that it outlasts every handler
		n.connectToPeers,
		n.serveShards,
		n.runJobs,
		n.serveSQL,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	n.started.Store(true)
	n.spawn(n.discardDamaged)
	return nil
}

// joinCluster gives the node its ID, and proves that the directory is its own.
func (n *node) joinCluster(ctx context.Context) (err error) {
	n.plane, err = control.Join(ctx, control.Config{
		Dir: n.Dir, Address: n.Advertise, Zone: n.Zone, Join: n.Join, Etcd: n.Etcd,
		Shards: n.Shards, LeasePeriod: n.LeasePeriod, Retention: n.Retention,
		TrustDisk: n.TrustDisk, Mux: n.mux, Listen: func() net.Listener { return n.port.Listener(port.GRPC) },
	})
	if errors.Is(err, control.ErrIdentityDamaged) && n.canRejoin() {
		if !n.awaitMember(ctx) {
			return err
		}
		// The identity goes last, so that a crash cannot leave data without one.
		if err := n.setAside(slices.Concat([]string{control.EtcdDir, storeDir, raftDir}, control.IdentityFiles)...); err != nil {
			return err
		}
		n.restart(err)
	}
	if err != nil {
		return err
	}
	n.onStop(n.plane.Close)
	n.stopOn(n.plane.Failed())
	n.placement, err = placement.Open(ctx, n.plane)
	return err
}

func (n *node) openStore(context.Context) (err error) {
	if n.store, err = n.openSoundStore(); err != nil {
		return err
	}
	n.closeOnStop("the store", n.store.Close)
	n.mux.HandleFunc("GET /debug/store", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, n.store.Metrics()) })
	return nil
}

// connectToPeers gives the node its peers and the time.
func (n *node) connectToPeers(context.Context) error {
	n.transport = transport.New(transport.Config{Self: n.plane.Self(), Cluster: n.plane.Cluster().ID, Resolve: n.plane.Address})
	n.onStop(n.transport.Close)
	n.spawn(n.plane.UseCouriers(n.transport))
	n.clock = clock.New(n.plane, n.transport)
	n.transport.Serve(n.port.Listener(port.Peer))
	n.spawn(n.clock.Run)
	n.spawn(func(ctx context.Context) { n.placement.Run(ctx, n.transport) })
	return nil
}

// serveShards starts this node's replicas, and its way in to all the others.
func (n *node) serveShards(ctx context.Context) (err error) {
	n.shards, err = shard.NewHost(shard.Config{
		Store: n.store, Transport: n.transport, Clock: n.clock,
		Programs: table.Programs{}, CacheBytes: n.budget.rows, ScratchDir: filepath.Join(n.Dir, ingestDir),
		Elsewhere: n.placement.Elsewhere,
	})
	if err != nil {
		return err
	}
	n.txns = txn.New(txn.Config{Transport: n.transport, Clock: n.clock, Shards: n.placement, Host: n.shards, WindowBytes: n.budget.commits})
	n.leases = lease.Start(lease.Config{Plane: n.plane, Clock: n.clock, OldestSnapshot: n.txns.OldestSnapshot})
	n.onStop(n.leases.Close)

	n.replicas, err = replica.Open(ctx, replica.Config{
		Dir: filepath.Join(n.Dir, raftDir), Store: n.store, Transport: n.transport,
		Placement: n.placement, Stamps: placement.Stamps{Plane: n.plane}, TrustDisk: n.TrustDisk,
		NewMachine: n.shards.NewMachine, BacklogBytes: n.budget.backlog, MoveRate: n.MoveRate,
		Fit: n.fit, Full: n.disk.Full, Usage: new(usageMeter).read,
	})
	if err != nil {
		return err
	}
	n.closeOnStop("the replicas", n.replicas.Close)
	n.stopOn(n.replicas.Failed())
	n.spawn(n.shards.Run)
	balancer := &placement.Balancer{
		Map: n.placement, Transport: n.transport, DeadAfter: n.DeadAfter, Headway: n.replicas.Headway, Full: n.disk.Full,
	}
	n.spawn(balancer.Run)
	n.spawn(func(ctx context.Context) {
		n.plane.TendMembers(ctx, func(id transport.NodeID) bool { return n.placement.State(id) != placement.Active })
	})
	n.spawn(n.txns.Recover)
	n.onStop(n.replicas.Resign)
	n.spawn(func(ctx context.Context) { n.txns.Steward(ctx, n.plane, n.leases.OldestSnapshot) })
	return nil
}

// runJobs has the node take its part in schema changes.
func (n *node) runJobs(context.Context) (err error) {
	n.backfill, err = backfill.Open(backfill.Config{
		Dir: filepath.Join(n.Dir, backfillDir), Memory: n.budget.backfill,
		Transport: n.transport, Placement: n.placement, Store: n.store, Shards: n.shards, Txns: n.txns,
	})
	if err != nil {
		return err
	}
	n.onStop(n.backfill.Close)
	n.jobs = change.New(change.Config{Plane: n.plane, Transport: n.transport, Clock: n.clock, Leases: n.leases, Txns: n.txns, Backfill: n.backfill})
	n.spawn(n.jobs.Run)
	return nil
}

func (n *node) serveSQL(context.Context) error {
	engine := sql.New(sql.Config{
		Cluster: system.Cluster{
			Plane: n.plane, Placement: n.placement, Leases: n.leases, Txns: n.txns, Jobs: n.jobs, Backfill: n.backfill,
		},
		Tables: table.New(table.Config{
			Txns: n.txns, Clock: n.clock, Leases: n.leases, Referee: n.jobs,
			BufferBytes: n.budget.writes, CommitBytes: n.budget.commits, ScanBytes: n.budget.scans,
		}),
		Sequences:      catalog.NewSequences(n.plane),
		StatementBytes: n.budget.statements,
		WorkBytes:      n.budget.queries,
		SpillDir:       filepath.Join(n.Dir, spillDir),
	})
	n.spawn(admission.WatchMemory)
	n.onStop(pgwire.Serve(n.port.Listener(port.SQL), engine, n.budget.connections, n.budget.messages).Close)
	n.onStop(n.turnClientsAway)
	return nil
}
