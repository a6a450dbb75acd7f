package change

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/jobs/catchup"
	"ledgerline/internal/jobs/routing"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/table"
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
	CheckUnnamed func(schema *catalog.Schema, index catalog.Name) error
}

// Jobs is one node's access to schema changes. The methods that begin a job return once it is
// recorded. Their caller must not hold a schema lease (a lease.Hold), or the job would wait for
// it.
type Jobs struct {
	Config
	Router routing.Router

	restricted  bool                 // see Restricted
	lockTimeout time.Duration        // see WithLockTimeout
	detached    bool                 // see Detached
	id          JobID                // see Numbered
	locks       func() control.Fence // see Fenced
	holders     *sync.Map            // the set of this node's Stages and commits, by holder
	runBatches  *atomic.Pointer[batchRunner]
}

// New returns a node's Jobs.
func New(config Config) *Jobs {
	js := &Jobs{Config: config, Router: routing.Router{Txns: config.Txns, Backfill: config.Backfill}, holders: new(sync.Map), runBatches: new(atomic.Pointer[batchRunner])}
	holdsMethod.Handle(config.Transport, js.handleHolds)
	turnMethod.Handle(config.Transport, js.handleTurn)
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

// Fenced returns Jobs for a client that may have locks. A job is recorded only while the fence of those stands.
func (js *Jobs) Fenced(locks func() control.Fence) *Jobs {
	fenced := *js
	fenced.locks = locks
	return &fenced
}

// Detached returns Jobs for a client that does not wait for them. So it has no wait for lock_timeout
// to end, and cannot submit an ALTER TABLE again.
func (js *Jobs) Detached() *Jobs {
	detached := *js
	detached.lockTimeout, detached.detached = 0, true
	return &detached
}

// Numbered returns Jobs that can begin one job, and the id that this will have.
func (js *Jobs) Numbered(ctx context.Context) (*Jobs, JobID, error) {
	reply, err := control.RetryIdempotent(js.Plane.Txn(ctx).Then(clientv3.OpPut(counterKey, ""), clientv3.OpGet(counterKey)).Commit)
	if err != nil {
		return nil, 0, err
	}
	numbered := *js
	numbered.id = JobID(reply.Responses[1].GetResponseRange().Kvs[0].Version)
	return &numbered, numbered.id, nil
}

func (js *Jobs) gate(index base.IndexID) gate.Gate {
	return gate.Gate{Txns: js.Txns, Leases: js.Leases, Index: index}
}

func (js *Jobs) submit(ctx context.Context, j job) (JobID, error) {
	if _, err := js.dryRun(ctx, j); err != nil {
		return 0, err
	}
	return js.record(ctx, j)
}

func (js *Jobs) submitAndWait(ctx context.Context, j job) error {
	id, err := js.submit(ctx, j)
	if err != nil {
		return err
	}
	return js.Wait(ctx, id)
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

// record gives the job an id and stores it, unless that would pass a limit.
func (js *Jobs) record(ctx context.Context, j job) (JobID, error) {
	now, err := js.Clock.Now()
	if err != nil {
		return 0, err
	}
	if !j.rules().removes() && j.Kind != noteLoss {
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
	j.ID, j.StartedAt = cmp.Or(js.id, JobID(reply.Responses[1].GetResponseRange().Kvs[0].Version)), now.Latest.Stored()
	j.LockTimeout, j.Detached = js.lockTimeout, js.detached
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
	conditions := []clientv3.Cmp{clientv3.Compare(clientv3.Version(recordedKey), "<", recorded+free)}
	var fence control.Fence
	if js.locks != nil {
		fence = js.locks()
	}
	fault.Reach("change.recording")
	stored, err := js.store(ctx, j, append(conditions, fence.Conditions()...))
	switch {
	case err != nil:
		return 0, err
	case !stored:
		return 0, cmp.Or(fence.Check(ctx, js.Plane), errQueueFull(limit))
	}
	return j.ID, nil
}

// store writes a new job's record if some conditions hold, and reports whether the record exists. Once
// one is false it must stay false. Otherwise a request that etcd applies late could record
// a job that was reported as refused.
func (js *Jobs) store(ctx context.Context, j job, conditions []clientv3.Cmp) (stored bool, err error) {
	// From here on the job may exist, so a client that cancels needs its id.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), outageTimeout)
	defer cancel()
	active, ended := j.ID.key(activePrefix), j.ID.key(endedPrefix)
	conditions = append(conditions, j.unchanged(), clientv3.Compare(clientv3.ModRevision(ended), "=", 0))
	for {
		reply, err := js.Plane.Txn(ctx).If(conditions...).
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
