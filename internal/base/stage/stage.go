// Package stage times what a statement waits for at its gateway:
//
//	defer stage.Read.Begin(ctx).End()
//
// No stage contains another, so what they leave of a statement's time is its own computing and its waits for a core.
// Only a statement that works on several shards at once can be in two of them together.
//
// Each wait goes into a metric of the node, and into the Account of its context, if that has one.
package stage

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
)

// A Stage is one kind of wait.
type Stage struct {
	seconds prometheus.Observer
	cause   Cause
}

var seconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "ledgerline_stage_seconds", Help: "Waits of this node's statements, by what they were for.",
	Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16)}, []string{"stage"})

// The stages.
var (
	Round      = Stage{seconds.WithLabelValues("round"), TimeQuorum}       // of the time quorum, as far as no call ran beside it
	Read       = Stage{seconds.WithLabelValues("read"), Shards}            // the calls to the shards' leaders
	Lock       = Stage{seconds.WithLabelValues("lock"), Locks}             // the call for a shard's row locks, with the queue there
	NamedLock  = Stage{seconds.WithLabelValues("named-lock"), Locks}       // an advisory lock, or a table's that takes more than a local note
	Admission  = Stage{seconds.WithLabelValues("admission"), Queue}        // the queue of a saturated node
	Prepare    = Stage{seconds.WithLabelValues("prepare"), Commit}         // one attempt to commit, with its replication
	Receipt    = Stage{seconds.WithLabelValues("receipt"), Commit}         // the gateway's sync of a commit's receipts
	CommitWait = Stage{seconds.WithLabelValues("commit-wait"), TimeQuorum} // for a version's time to pass, unless it had
)

// A Wait is a Stage that has begun.
type Wait struct {
	stage   Stage
	account *Account
	began   time.Time
}

// Begin begins a wait.
func (s Stage) Begin(ctx context.Context) Wait {
	w := Wait{s, AccountOf(ctx), time.Now()}
	w.account.change(s.cause, +1, w.began)
	return w
}

// End counts a wait that ends now.
func (w Wait) End() {
	took := time.Since(w.began)
	w.stage.seconds.Observe(took.Seconds())
	w.account.change(w.stage.cause, -1, w.began.Add(took))
}
