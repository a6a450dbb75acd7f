package sql

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/pace"
)

var (
	parses = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_parses_total", Help: "Statements that were not found in the cache."})
	plans = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_plans_total", Help: "Plans made."})
	retries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_sql_retries_total", Help: "Autocommit statements run again after a conflict."})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_sql_errors_total", Help: "Errors returned to clients."}, []string{"sqlstate"})
	durations = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ledgerline_sql_statement_seconds", Help: "Time taken by queries and writes, with their commits.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16)}, []string{"kind"})
	readDurations, writeDurations = durations.WithLabelValues("read"), durations.WithLabelValues("write")
)

// observe records how long the client waited. Index builds pace themselves by it.
func observe(write bool, took time.Duration) {
	if write {
		pace.Writes.Observe(took)
		writeDurations.Observe(took.Seconds())
	} else {
		pace.Reads.Observe(took)
		readDurations.Observe(took.Seconds())
	}
}
