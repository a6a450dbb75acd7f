package change

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/jobs/catchup"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/table"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/gate"
)

const (
	// outageTimeout is how long a client waits for etcd before it is told that the outcome of its
	// job is unknown.
	outageTimeout = 30 * time.Second
)

// Config is what Jobs needs.
type Config struct {
	Plane     *control.Plane
	Transport *transport.Transport
	Clock     *clock.Clock
	Leases    *lease.Holder
	Txns      *txn.DB
	Backfill  *backfill.Service
	CatchUp   *catchup.Service
	Placement *placement.Map
	// MaxShardBytes is the size beyond which this node, as the owner, has a shard split. With 0 it has none split.
	MaxShardBytes int64
	Tables        *table.DB
	Sequences     *catalog.Sequences
	// CheckUnnamed refuses the drop of an index that a view names. Only the SQL layer can read a view's query.
	CheckUnnamed func(schema *catalog.Schema, index string) error
}

// Jobs is one node's access to schema changes. The methods that begin a job return once it is
// recorded. Their caller must not hold a schema lease (a lease.Hold), or the job would wait for
// it.
type Jobs struct {
	Config
	restricted  bool          // see Restricted
	lockTimeout time.Duration // see WithLockTimeout
	detached    bool          // see Detached
}

// New returns a node's Jobs.
func New(config Config) *Jobs {
	js := &Jobs{Config: config}
	shardCommandMethod.Handle(config.Transport, js.handleShardCommand)
	return js
}

// WithLockTimeout returns Jobs for a client with that lock_timeout. Unless it is 0, a job fails once it
// has been queued for so long behind another, or has waited for so long for a locked row.
func (js *Jobs) WithLockTimeout(timeout time.Duration) *Jobs {
	limited := *js
	limited.lockTimeout = timeout
	return &limited
}

// Detached returns Jobs for a client that does not wait for them. So it has no wait for lock_timeout
// to end, and cannot submit an ALTER TABLE again.
func (js *Jobs) Detached() *Jobs {
	detached := *js
	detached.lockTimeout, detached.detached = 0, true
	return &detached
}

func (js *Jobs) gate(index base.IndexID) gate.Gate {
	return gate.Gate{Txns: js.Txns, Leases: js.Leases, Index: index}
}

// CreateTable begins CREATE TABLE. It takes over t and primaryKey, which are as
// Table.Complete wants them.
func (js *Jobs) CreateTable(ctx context.Context, statement string, t *catalog.Table, primaryKey *catalog.Index) (JobID, error) {
	if err := t.Complete(primaryKey); err != nil {
		return 0, err
	}
	if js.Plane.Version() < wire.V3 && slices.ContainsFunc(t.Indexes, (*catalog.Index).Ranged) {
		return 0, errRangeTooEarly
	}
	return js.submit(ctx, job{Kind: createTable, Statement: statement, Name: t.Name, NewTable: t})
}

// DropTable begins DROP TABLE.
func (js *Jobs) DropTable(ctx context.Context, statement, table string) (JobID, error) {
	return js.submit(ctx, job{Kind: dropTable, Statement: statement, Name: table})
}

// TruncateTable begins TRUNCATE.
func (js *Jobs) TruncateTable(ctx context.Context, statement, table string, restartIdentity bool) (JobID, error) {
	return js.submit(ctx, job{Kind: truncateTable, Statement: statement, Name: table, RestartIdentity: restartIdentity})
}

// DropIndex begins DROP INDEX.
func (js *Jobs) DropIndex(ctx context.Context, statement, index string) (JobID, error) {
	return js.submit(ctx, job{Kind: dropIndex, Statement: statement, Name: index})
}

// SetVisible begins ALTER INDEX ... SET (visible = ...).
func (js *Jobs) SetVisible(ctx context.Context, statement, index string, visible bool) (JobID, error) {
	return js.submit(ctx, job{Kind: alterIndex, Statement: statement, Name: index, Visible: visible})
}

// CreateIndex begins CREATE INDEX, and takes over ix. It samples the table
// first, to refuse a build that the disks cannot hold and to choose the routing.
func (js *Jobs) CreateIndex(ctx context.Context, statement string, table catalog.TableID, ix *catalog.Index, notice func(*pgerr.Error)) (JobID, error) {
	if err := ix.Validate(); err != nil {
		return 0, err
	}
	return js.build(ctx, job{Kind: createIndex, Statement: statement, Name: ix.Name, Table: table, NewIndex: ix}, notice)
}

// Reindex begins REINDEX of a secondary index.
func (js *Jobs) Reindex(ctx context.Context, statement, index string, notice func(*pgerr.Error)) (JobID, error) {
	if js.Plane.Version() < wire.V3 {
		return 0, pgerr.Unsupported("REINDEX before every node has been upgraded")
	}
	hold, err := js.Leases.Hold(ctx)
	if err != nil {
		return 0, err
	}
	hold.Release()
	t, old := hold.Schema.Index(index)
	if err := CheckReindex(hold.Schema, index); err != nil {
		return 0, err
	}
	next := old.Successor(hold.Schema)
	next.Revise(js.Plane.Version())
	return js.build(ctx, job{Kind: createIndex, Statement: statement, Name: index, Table: t.ID, NewIndex: next, Replaces: old.ID}, notice)
}

func (js *Jobs) build(ctx context.Context, j job, notice func(*pgerr.Error)) (JobID, error) {
	j.SideLog = js.Plane.Version() >= wire.V3
	if fault.On("change.no-side-log") {
		j.SideLog = false
	}
	schema, err := js.dryRun(ctx, j)
	if err != nil {
		return 0, err
	}
	if js.Plane.Version() >= wire.V3 {
		j.NewIndex.MarkCurrent()
	}
	sampling := stepTimes{last: time.Now()}
	if j.Rows, err = js.Route(ctx, schema.TableByID(j.Table), j.NewIndex, notice); err != nil {
		return 0, err
	}
	sampling.end("sample")
	j.Profile = sampling.after("")
	return js.record(ctx, j)
}

// Route chooses the routing of a new index from a sample of its table, unless the index has one. It returns
// an estimate of the table's rows, and fails if the disks cannot hold the index.
func (js *Jobs) Route(ctx context.Context, t *catalog.Table, ix *catalog.Index, notice func(*pgerr.Error)) (rows int64, err error) {
	if ix.Ranged() {
		if err := js.fitBuckets(ctx, t, ix); err != nil {
			return 0, err
		}
		estimate, err := js.Backfill.Estimate(ctx, t, ix)
		return estimate.Rows, err
	}
	chooser := catalog.BySample
	if ix.Routed() {
		chooser = catalog.ByUser
	}
	ix.RouteByDefault()
	estimate, err := js.Backfill.Estimate(ctx, t, ix)
	switch {
	case err != nil, chooser == catalog.ByUser:
	case ix.Unique && len(ix.Keys) == 1: // a common value is a duplicate, as the build will report
	case estimate.Skewed:
		spread(ix, notice)
	default:
		ix.Heavy = estimate.Heavy
	}
	if js.Plane.Version() >= wire.V3 {
		ix.RoutedBy = chooser
	}
	if err == nil && ix.RoutedBy == catalog.BySample && ix.BeginsWithTimestamp() && !ix.Local && js.Txns.Shards() > table.MaxWindowShards {
		notice(pgerr.New(pgerr.SuccessfulCompletion, "a scan of this index in order, as for the latest ten, will ask all %d shards", js.Txns.Shards()).
			WithHint("%s makes it ask %d, and puts the newest entries on %d shards at a time.", ix.RangeOption(t), table.MaxWindowShards, codec.BucketSlots))
	}
	return estimate.Rows, err
}

// spread reroutes an index whose first key has too few values to fill the shards evenly.
func spread(ix *catalog.Index, notice func(*pgerr.Error)) {
	remedy := "each entry is kept on the shard of its row"
	if !ix.Unique {
		// A Local index has no routing columns: each entry lives on the shard of its row.
		ix.Routing, ix.Local = nil, true
	} else {
		remedy = "it is routed by all its key columns"
		ix.Routing = nil
		for i := range ix.Keys {
			ix.Routing = append(ix.Routing, i)
		}
	}
	notice(pgerr.New(pgerr.SuccessfulCompletion, "one value of the index's first column is too common for one shard, so %s", remedy).
		WithDetail("A lookup by the first column alone will ask every shard.").
		WithHint("To choose for yourself, add WITH (route_by = '...')."))
}

func (js *Jobs) submit(ctx context.Context, j job) (JobID, error) {
	if _, err := js.dryRun(ctx, j); err != nil {
		return 0, err
	}
	return js.record(ctx, j)
}

// dryRun tries the job's first transition on this node's schema, which it returns, so that a plain
// mistake is reported at once and leaves no job behind.
func (js *Jobs) dryRun(ctx context.Context, j job) (*catalog.Schema, error) {
	hold, err := js.Leases.Hold(ctx)
	if err != nil {
		return nil, err
	}
	hold.Release()
	return hold.Schema, tryStart(j, hold.Schema)
}

// tryStart returns the error for which the job could not start on that schema, if any.
func tryStart(j job, schema *catalog.Schema) error {
	if _, err := j.transition(schema.Edit(), 0); !isBusy(err) {
		return err
	}
	return nil
}

// CheckDropTable returns the error that DropTable would give under
// that schema, if any.
func CheckDropTable(schema *catalog.Schema, table string) error {
	return tryStart(job{Kind: dropTable, Name: table}, schema)
}

// CheckTruncateTable is to TruncateTable what CheckDropTable is to DropTable.
func CheckTruncateTable(schema *catalog.Schema, table string) error {
	return tryStart(job{Kind: truncateTable, Name: table}, schema)
}

// CheckDropIndex is to DropIndex what CheckDropTable is to DropTable.
func CheckDropIndex(schema *catalog.Schema, index string) error {
	return tryStart(job{Kind: dropIndex, Name: index}, schema)
}

// CheckReindex returns the error for which an index cannot be rebuilt under that schema, if any.
func CheckReindex(schema *catalog.Schema, index string) error {
	t, ix := schema.Index(index)
	switch {
	case ix == nil && schema.Has(index):
		return pgerr.New(pgerr.WrongObjectType, "%q is not an index", index)
	case ix == nil:
		return pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", index)
	case ix.Primary:
		return pgerr.Unsupported("REINDEX of the index that holds a table's rows")
	case !ix.State.Reads():
		return catalog.InUse("cannot reindex %q because it is being built or dropped", ix.Name)
	}
	return checkNotReindexed(t, ix)
}

// record gives the job an id and stores it, unless that would pass a limit.
func (js *Jobs) record(ctx context.Context, j job) (JobID, error) {
	now, err := js.Clock.Now()
	if err != nil {
		return 0, err
	}
	if !j.removes() && j.Kind != noteLoss {
		if err := js.Plane.CheckQuota(ctx); err != nil {
			return 0, err
		}
	}
	// etcd counts the writes of a key, which gives ids without contention.
	reply, err := control.RetryIdempotent(js.Plane.Txn(ctx).Then(
		clientv3.OpPut(counterKey, ""),
		clientv3.OpGet(counterKey),
		clientv3.OpGet(activePrefix, clientv3.WithPrefix(), clientv3.WithCountOnly()),
		clientv3.OpGet(recordedKey),
	).Commit)
	if err != nil {
		return 0, err
	}
	j.ID, j.StartedAt = JobID(reply.Responses[1].GetResponseRange().Kvs[0].Version), now.Latest.Time()
	if js.Plane.Version() >= wire.V5 {
		j.LockTimeout, j.Detached = js.lockTimeout, js.detached
	}
	limit := js.queueLimit(&j)
	free := limit - reply.Responses[2].GetResponseRange().Count
	if free <= 0 {
		return 0, errQueueFull(limit)
	}
	var recorded int64
	for _, kv := range reply.Responses[3].GetResponseRange().Kvs {
		recorded = kv.Version
	}
	// Other jobs may be recorded first, and fill the queue.
	stored, err := js.store(ctx, j, clientv3.Compare(clientv3.Version(recordedKey), "<", recorded+free))
	switch {
	case err != nil:
		return 0, err
	case !stored:
		return 0, errQueueFull(limit)
	}
	return j.ID, nil
}

// store writes a new job's record if belowLimit holds, and reports whether the record exists. Once
// belowLimit is false it must stay false. Otherwise a request that etcd applies late could record
// a job that was reported as refused.
func (js *Jobs) store(ctx context.Context, j job, belowLimit clientv3.Cmp) (stored bool, err error) {
	// From here on the job may exist, so a client that cancels needs its id.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), outageTimeout)
	defer cancel()
	active, ended := j.ID.key(activePrefix), j.ID.key(endedPrefix)
	neverEnded := clientv3.Compare(clientv3.ModRevision(ended), "=", 0)
	for {
		reply, err := js.Plane.Txn(ctx).If(j.unchanged(), neverEnded, belowLimit).
			Then(j.put(), clientv3.OpPut(recordedKey, "")).
			Else(clientv3.OpGet(active, clientv3.WithCountOnly()), clientv3.OpGet(ended, clientv3.WithCountOnly())).Commit()
		switch {
		case err == nil:
			return reply.Succeeded || reply.Responses[0].GetResponseRange().Count+reply.Responses[1].GetResponseRange().Count > 0, nil
		case pgerr.Is(err, pgerr.ProgramLimitExceeded):
			return false, err
		}
		if !async.Sleep(ctx, minRetryDelay) {
			return false, errOutcomeUnknown(j.ID)
		}
	}
}

func errOutcomeUnknown(id JobID) error {
	return pgerr.New(pgerr.CompletionUnknown, "the outcome of job %d is unknown: it has not ended, or the control plane is out of reach", id).
		WithHint("Look in ledgerline.jobs, or call ledgerline.wait_job(%d), on another node.", id)
}
