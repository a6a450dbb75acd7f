package sql

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
	"ledgerline/internal/resource/pace"
)

var (
	parses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_parses_total", Help: "Statements that were parsed because the plan cache did not hold them."})
	plans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_plans_total", Help: "Plans built, generic or for particular parameter values."})
	overruns = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_overruns_total", Help: "Statements in which a scan did far more work than the planner had estimated."})
	retries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_retries_total", Help: "Autocommit statements retried after a conflict."})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_sql_errors_total", Help: "Errors returned to clients."}, []string{"sqlstate"})
	durations = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ledgerline_sql_statement_seconds", Help: "Time taken by queries and writes, with their commits.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16)}, []string{"kind"})
	readDurations, writeDurations = durations.WithLabelValues("read"), durations.WithLabelValues("write")
)

// observe records how long the client waited. The pacing of index builds uses these latencies.
func (e *Engine) observe(write bool, began time.Time) {
	took := time.Since(began)
	if took < 100*time.Millisecond { // long work need not make way for other long work
		pace.NoteRequest()
	}
	if write {
		e.WriteLatency.Observe(began.Add(took), took)
		pace.Writes.Observe(took)
		writeDurations.Observe(took.Seconds())
	} else {
		e.ReadLatency.Observe(began.Add(took), took)
		pace.Reads.Observe(took)
		readDurations.Observe(took.Seconds())
	}
}
