package store

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
)

var (
	flushes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_store_flushes_total", Help: "Memtable flushes that have ended."})
	compactedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_store_compacted_bytes_total", Help: "Size of the files that compactions have written."})
)

func countCompaction(compaction pebble.CompactionInfo) {
	if compaction.Reason == "move" {
		return
	}
	for _, t := range compaction.Output.Tables {
		compactedBytes.Add(float64(t.Size))
	}
}
