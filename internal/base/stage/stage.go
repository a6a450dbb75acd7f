// Package stage times what a statement waits for at its gateway:
//
//	defer stage.Read.End(time.Now())
//
// No stage contains another, so what they leave of a statement's time is its own computing and its waits for a core.
// Only a statement that works on several shards at once can be in two of them together.
package stage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
)

// A Stage is one kind of wait.
type Stage struct{ seconds prometheus.Observer }

var seconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "ledgerline_stage_seconds", Help: "Waits of this node's statements, by what they were for.",
	Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16)}, []string{"stage"})

// The stages.
var (
	Round      = Stage{seconds.WithLabelValues("round")}       // of the time quorum, as far as no call ran beside it
	Read       = Stage{seconds.WithLabelValues("read")}        // the calls to the shards' leaders
	Lock       = Stage{seconds.WithLabelValues("lock")}        // the call for a shard's row locks, with the queue there
	Prepare    = Stage{seconds.WithLabelValues("prepare")}     // one attempt to commit, with its replication
	Receipt    = Stage{seconds.WithLabelValues("receipt")}     // the gateway's sync of a commit's receipts
	CommitWait = Stage{seconds.WithLabelValues("commit-wait")} // for a version's time to pass, unless it had
)

// End counts a wait that ends now.
func (s Stage) End(began time.Time) { s.seconds.Observe(time.Since(began).Seconds()) }
