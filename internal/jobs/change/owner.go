package change

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/schema/lease"
)

const (
	// OwnerRole is that of the node which drives the jobs, and publishes the catalog's versions.
	OwnerRole = "owner"
	// reportInterval is how often progress is written to etcd, if there is any.
	reportInterval = 200 * time.Millisecond
	// resignAfter is how long an owner goes without a lease before it gives up.
	resignAfter = 3 * time.Second
	// maxNamed is how many nodes or shards waiting_for names.
	maxNamed = 3
)

var owning = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_change_owner", Help: "1 on the node that drives schema changes."})

// An owner drives every job, for one term.
type owner struct {
	*Jobs
	term         control.Term
	leaseTracker *lease.Tracker
	publisher    *publisher
	gcNow        chan struct{}
	working      sync.WaitGroup

	beginningSplits sync.Mutex // so that two jobs do not both add the same shards

	mu   sync.Mutex
	runs map[JobID]*run
}

// Run stands for election as the owner, and serves each term, until ctx ends.
func (js *Jobs) Run(ctx context.Context) {
	js.Plane.Lead(ctx, OwnerRole, func(ctx context.Context, term control.Term) {
		if js.Leases.Confirm(ctx, false) != nil { // it takes over from one whose time may have been ahead
			async.Sleep(ctx, reportInterval)
			return
		}
		slog.Info("driving schema changes", "term", term.Number)
		owning.Inc()
		defer owning.Dec()
		ctx, resign := context.WithCancel(ctx)
		o := &owner{Jobs: js, term: term, leaseTracker: js.Leases.Track(ctx), gcNow: make(chan struct{}, 1), runs: map[JobID]*run{}}
		o.publisher = newPublisher(o)
		for _, work := range []func(context.Context){o.watch, o.reread, o.report, o.indexGC, o.trimHistory, o.eraseParents, o.splitLargeShards, o.expireRows, o.publisher.run} {
			o.working.Go(func() { contain.Keep(ctx, work) })
		}
		o.serveWhileLeased(ctx)
		resign()
		o.working.Wait()
		o.leaseTracker.Wait()
	})
}

// serveWhileLeased returns when the term ends, or when the node has had no schema lease for
// resignAfter. A node that reaches etcd but not the timekeeper has no cluster time, and so no
// lease. If it did not resign it could stay the owner for ever, with every job stalled.
func (o *owner) serveWhileLeased(ctx context.Context) {
	for leased := time.Now(); time.Since(leased) < resignAfter && async.Sleep(ctx, reportInterval); {
		if o.Leases.Check() == nil {
			leased = time.Now()
		}
	}
}

func (o *owner) watch(ctx context.Context) {
	o.Plane.Watch(ctx, activePrefix, func(update control.Update) {
		if fault.On("change.deaf-owner") {
			return
		}
		for _, change := range update.Changes {
			if !change.Deleted {
				o.handleRecord(ctx, change.Value, change.Revision)
			}
		}
	})
}

func (o *owner) reread(ctx context.Context) {
	for async.Sleep(ctx, rereadInterval) {
		if reply, err := o.Plane.Get(ctx, activePrefix, clientv3.WithPrefix()); err == nil {
			for _, kv := range reply.Kvs {
				o.handleRecord(ctx, kv.Value, kv.ModRevision)
			}
		}
	}
}

// handleRecord passes a job's record to its run, which it starts if there is none.
func (o *owner) handleRecord(ctx context.Context, value []byte, revision int64) {
	defer contain.Catch(new(error)) // so that the other jobs get their records
	j, err := decodeJob(value, revision)
	if err != nil {
		slog.Error("cannot drive a job", "error", err)
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if r := o.runs[j.ID]; r != nil {
		r.observe(j)
		return
	}
	r := &run{owner: o, job: j, times: stepTimes{last: time.Now()}}
	o.runs[j.ID] = r
	o.working.Go(func() {
		r.drive(ctx)
		o.mu.Lock()
		defer o.mu.Unlock()
		delete(o.runs, j.ID)
	})
}

// report keeps each job's progress in etcd, where every node can read it.
func (o *owner) report(ctx context.Context) {
	for async.Sleep(ctx, reportInterval) {
		o.mu.Lock()
		runs := slices.Collect(maps.Values(o.runs))
		o.mu.Unlock()
		for _, r := range runs {
			id, progress := r.current().ID, r.progress()
			if r.reported != nil && progress == *r.reported {
				continue
			}
			active := clientv3.Compare(clientv3.CreateRevision(id.key(activePrefix)), ">", 0)
			if _, err := o.write(ctx, []clientv3.Cmp{active}, putJSON(id.key(progressPrefix), progress)); err == nil {
				r.reported = &progress
			}
		}
	}
}

// write commits ops and returns their revision, or errStale if the term is over
// or a condition fails.
func (o *owner) write(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	reply, err := o.Plane.Txn(ctx).If(append(conditions, o.term.Guard())...).Then(ops...).Commit()
	if err != nil {
		return 0, err
	}
	if !reply.Succeeded {
		return 0, errStale
	}
	return reply.Header.Revision, nil
}

// A waitReason says what a job is waiting for, as shown in ledgerline.jobs. Its zero value is the empty text.
type waitReason struct {
	mu       sync.Mutex
	describe func() string
}

func (w *waitReason) set(describe func() string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.describe = describe
}

func (w *waitReason) setText(text string) { w.set(func() string { return text }) }

func (w *waitReason) String() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.describe == nil {
		return ""
	}
	return w.describe()
}

// settle waits until no node holds a lease on a catalog version below the given one.
func (o *owner) settle(ctx context.Context, version uint64, w *waitReason) error {
	defer w.set(nil)
	return o.leaseTracker.AwaitSettled(ctx, version, func(stragglers []lease.Record) {
		w.setText(listFirst(stragglers, func(r lease.Record) string {
			if r.Version == lease.PlaceholderVersion {
				return fmt.Sprintf("node %d: it is trying to get a lease", r.Node)
			}
			end := o.Clock.RecentTimeline(ctx).TimeAt(r.End)
			return fmt.Sprintf("node %d: its lease on schema version %d runs until %s", r.Node, r.Version, end.UTC().Format("15:04:05.0 MST"))
		}))
	})
}

// listFirst describes the first few of a list.
func listFirst[T any](all []T, describe func(T) string) string {
	var parts []string
	for _, one := range all[:min(len(all), maxNamed)] {
		parts = append(parts, describe(one))
	}
	if len(all) > maxNamed {
		parts = append(parts, fmt.Sprintf("and %d more", len(all)-maxNamed))
	}
	return strings.Join(parts, "; ")
}
