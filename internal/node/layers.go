package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/certs"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/jobs/catchup"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/jobs/split"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/port"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/sql"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/pgwire"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/sql/usage"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table"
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
	usage     *usage.Counter
	backfill  *backfill.Service
	jobs      *change.Jobs
	engine    *sql.Engine
	work      *quota.Quota // for expressions wherever they run, and for sorts and groups
}

func (n *node) start(ctx context.Context) error {
	for _, step := range []func(context.Context) error{
		n.loadCredentials,
		n.open,
		n.awaitDiskSpace,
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
	n.spawn(n.scrubIdleData)
	n.spawn(n.freeSpaceWhileFull)
	return nil
}

// joinCluster gives the node its ID, and proves that the directory is its own.
func (n *node) joinCluster(ctx context.Context) (err error) {
	n.plane, err = control.Join(ctx, control.Config{
		Dir: n.Dir, Address: n.Advertise, Zone: n.Zone, Join: n.Join, Etcd: n.Etcd,
		Shards: n.Shards, LeasePeriod: n.LeasePeriod, Retention: n.Retention,
		Awaiting: func(silent []string) { n.etcdAwaits.Store(&silent) },
		Dial:     n.dial, DialEtcd: n.dialEtcd, Certs: certs.Dir(n.Certs),
		TrustDisk: n.TrustDisk, Mux: n.mux, Listen: func() net.Listener { return n.port.Listener(port.GRPC) },
	})
	if errors.Is(err, control.ErrIdentityDamaged) && n.canRejoin() {
		if !n.awaitMember(ctx) {
			return err
		}
		// The identity goes last, so that a crash cannot leave data without one.
		if err := n.setAside(slices.Concat([]string{control.EtcdDir, storeDir, raftDir, usageFile}, control.IdentityFiles)...); err != nil {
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
	if n.store, err = n.openOrReplaceStore(); err != nil {
		return err
	}
	n.closeOnStop("the store", n.store.Close)
	n.takeSpare()
	n.mux.HandleFunc("GET /debug/store", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, n.store.Metrics()) })
	return nil
}

// connectToPeers starts the transport, the clock, and the updates of the shard map.
func (n *node) connectToPeers(context.Context) error {
	n.transport = transport.New(transport.Config{Self: n.plane.Self(), Cluster: n.plane.Cluster().ID, Resolve: n.plane.Address, Dial: n.dial})
	n.onStop(n.transport.Close)
	n.clock = clock.New(n.plane, n.transport)
	n.transport.Serve(n.port.Listener(port.Peer))
	n.spawn(n.clock.Run)
	n.spawn(n.placement.Run)
	return nil
}

// serveShards starts this node's replicas, and the transaction layer that reaches all shards.
func (n *node) serveShards(ctx context.Context) (err error) {
	n.work = quota.New(n.budget.queries)
	n.shards, err = shard.NewHost(shard.Config{
		Store: n.store, Transport: n.transport, Clock: n.clock,
		Pushdowns: table.Pushdowns{Work: n.work}, CacheBytes: n.budget.rows, ScratchDir: filepath.Join(n.Dir, ingestDir),
		IsChild:   func(id base.ShardID) bool { return int(id) >= n.placement.Layout().Founded() },
		KeepBuilt: placement.Builds{Plane: n.plane}.Keep,
		Elsewhere: n.placement.OtherReplica, Version: n.plane.Version, Retention: n.plane.Cluster().Retention, LeasePeriod: n.plane.Cluster().LeasePeriod,
	})
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(n.placement.Layout().Live()), func(id base.ShardID) bool {
		return !slices.Contains(n.placement.Holders(id), n.plane.Self())
	})
	n.shards.Hold(own)
	witness := replica.NewWitness(n.transport, nil, filepath.Join(n.Dir, raftDir), n.placement.Nodes)
	n.txns = txn.New(txn.Config{
		Transport: n.transport, Clock: n.clock, Shards: n.placement, Host: n.shards, Witness: witness,
		Version: n.plane.Version, WindowBytes: n.budget.commits,
	})
	n.leases = lease.Start(lease.Config{Plane: n.plane, Clock: n.clock, OldestSnapshot: n.txns.OldestSnapshot})
	n.onStop(n.leases.Close)
	n.shards.ServeNodeLease(n.leases.End)

	n.replicas, err = replica.Open(ctx, replica.Config{
		Dir: filepath.Join(n.Dir, raftDir), Store: n.store, Transport: n.transport,
		Placement: n.placement, DiskEpochs: placement.DiskEpochs{Plane: n.plane}, Voters: placement.Voters{Plane: n.plane}, Witness: witness,
		TrustDisk: n.TrustDisk, AnnounceLoss: n.announceLoss, NewMachine: n.shards.NewMachine, BacklogBytes: n.budget.backlog, MoveRate: n.MoveRate,
		ForgetBuilt: placement.Builds{Plane: n.plane}.Forget, Fit: n.canLead, Full: n.disk.Full, Usage: new(usageMeter).read,
	})
	if err != nil {
		return err
	}
	n.closeOnStop("the replicas", n.replicas.Close)
	n.stopOn(n.replicas.Failed())
	n.clock.SetPeers(clock.Peers{List: n.placement.Peers, Cover: n.placement.Cover, SoleVoter: n.replicas.IsSoleVoter})
	n.spawn(n.shards.Run)
	balancer := &placement.Balancer{
		Map: n.placement, Transport: n.transport, DeadAfter: n.DeadAfter, CatchUpProgress: n.replicas.CatchUpProgress, Full: n.disk.Full,
		Sizes: n.txns.Sizes,
	}
	n.spawn(balancer.Run)
	n.spawn(func(ctx context.Context) {
		n.plane.ReconcileMembers(ctx, func(id base.NodeID) bool { return n.placement.State(id) != placement.Active })
	})
	n.spawn(func(ctx context.Context) { n.plane.FollowVersion(ctx, n.Dir) })
	n.spawn(func(ctx context.Context) { n.plane.RaiseVersion(ctx, n.placement.Removed) })
	n.spawn(n.txns.Recover)
	n.spawn(func(ctx context.Context) { n.txns.CompareShards(ctx, own, n.announceLoss) })
	n.usage = usage.New(usage.Config{Plane: n.plane, Transport: n.transport, Shards: n.shards, Leases: n.leases, File: filepath.Join(n.Dir, usageFile)})
	n.spawn(n.usage.Run)
	n.onStop(n.usage.Close) // once the shards have resigned, and serve no more reads
	n.onStop(func() { n.replicas.Resign(n.stopBegan.Add(resignTimeout)) })
	n.spawn(func(ctx context.Context) { n.txns.RunGCCoordinator(ctx, n.plane, n.leases.OldestSnapshot) })
	return nil
}

// announceLoss has every node distrust the indexes, before a shard goes on without acknowledged writes.
func (n *node) announceLoss(ctx context.Context) error {
	if !n.started.Load() {
		return errors.New("the node is still starting")
	}
	slog.Warn("a shard goes on without acknowledged writes: every secondary index needs a REINDEX")
	return n.jobs.NoteLoss(ctx)
}

// runJobs starts the node's services for backfills and splits, and campaigns to own the schema-change jobs.
func (n *node) runJobs(context.Context) (err error) {
	n.backfill, err = backfill.Open(backfill.Config{
		Dir: filepath.Join(n.Dir, backfillDir), Memory: n.budget.backfill, ExprMemory: n.work,
		Transport: n.transport, Placement: n.placement, Store: n.store, Shards: n.shards, Txns: n.txns, Version: n.plane.Version,
		WorkerCommand: n.WorkerCommand,
	})
	if err != nil {
		return err
	}
	n.onStop(n.backfill.Close)
	catchUp := catchup.New(catchup.Config{Transport: n.transport, Shards: n.shards, Txns: n.txns, ExprMemory: n.work, NewPacer: n.backfill.NewPacedWorker})
	sequences := catalog.NewSequences(n.plane)
	tables := table.New(table.Config{
		Txns: n.txns, Clock: n.clock, Leases: n.leases, Version: n.plane.Version, Sequences: sequences,
		BufferBytes: n.budget.writes, CommitBytes: n.budget.commits, ScanBytes: n.budget.scans, Work: n.work,
	})
	n.jobs = change.New(change.Config{
		Plane: n.plane, Transport: n.transport, Clock: n.clock, Leases: n.leases, Txns: n.txns, Backfill: n.backfill, CatchUp: catchUp,
		Placement: n.placement, MaxShardBytes: n.MaxShardBytes,
		Tables: tables, Sequences: sequences, CheckUnnamed: ddl.CheckStillUnnamed,
	})
	n.spawn(n.jobs.Run)
	splits := &split.Service{Config: split.Config{
		Placement: n.placement, Transport: n.transport, Replicas: n.replicas, Shards: n.shards, Txns: n.txns,
		Store: n.store, Dir: n.Dir, Definitions: n.jobs.Definitions, NewWorker: n.backfill.NewPacedWorker,
	}}
	n.spawn(splits.Run)
	return nil
}

func (n *node) serveSQL(context.Context) error {
	statistics := stats.NewCache(stats.Config{Shards: n.txns, Plane: n.plane, Leases: n.leases, Bytes: n.budget.statistics})
	n.spawn(statistics.Run)
	n.spawn(statistics.Follow)
	advisoryLocks := advisory.New(n.plane, n.clock)
	advisoryLocks.RowWaits = system.Cluster{Txns: n.txns}.RowWaits
	n.onStop(advisoryLocks.Close)
	n.engine = sql.New(sql.Config{
		Cluster: system.Cluster{
			Plane: n.plane, Placement: n.placement, Leases: n.leases, Txns: n.txns, Jobs: n.jobs, Backfill: n.backfill,
			Statistics: statistics, Usage: n.usage, Store: n.store,
			Activity: activity.Service{Plane: n.plane, Transport: n.transport}, Advisory: advisoryLocks,
		},
		Tables:         n.jobs.Tables,
		Sequences:      n.jobs.Sequences,
		StatementBytes: n.budget.statements,
		SessionBytes:   n.budget.sessions,
		Work:           n.work,
		SpillDir:       filepath.Join(n.Dir, spillDir),
	})
	n.spawn(admission.WatchMemory)
	server := pgwire.Serve(n.port.Listener(port.SQL), pgwire.Config{
		Engine: n.engine, Credentials: n.credentials, MaxLogins: n.budget.logins(), MaxClients: n.budget.clients(),
		SessionBytes: n.budget.connections, MessageBytes: n.budget.messages,
	})
	n.onStop(server.Close)
	n.onStop(n.turnClientsAway)
	return nil
}
