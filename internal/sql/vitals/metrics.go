package vitals

import (
	"cmp"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
	"ledgerline/internal/kv/shard"
)

var (
	stalledShare = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_stalled_ratio", Help: "The share of the last 30 s in which the node was stopped or starved of CPU, by a sample.",
	})
	longestStall = promauto.NewGauge(prometheus.GaugeOpts{Name: "ledgerline_longest_stall_seconds", Help: "The node's longest stall in the last 30 s."})
	cutLinks     = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ledgerline_cut_link", Help: "1 for each node that this one reaches only through another.",
	}, []string{"peer"})
	shardRates = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ledgerline_shard_busiest_per_second", Help: "The recent reads and writes of the busiest shards that this node leads.",
	}, []string{"shard", "use"})
	keyRates = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ledgerline_shard_hot_key_per_second", Help: "The recent reads or writes of the hottest keys on shards that this node leads.",
	}, []string{"shard", "index", "use", "rank"})
	discardRates = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "ledgerline_shard_discarded_rows_per_second", Help: "The rows that scans have lately examined and not returned, for the indexes with most.",
	}, []string{"index"})
)

// Export brings the metrics up to date. It leaves out the keys themselves, which are data: anyone may read the metrics.
func (s *Service) Export() {
	r := s.report()
	stalledShare.Set(r.Stalls.Share())
	longestStall.Set(r.Stalls.Longest.Seconds())
	for _, family := range []*prometheus.GaugeVec{cutLinks, shardRates, keyRates, discardRates} {
		family.Reset()
	}
	for _, peer := range r.CutLinks {
		cutLinks.WithLabelValues(fmt.Sprint(peer)).Set(1)
	}
	for _, busy := range shard.Top(r.Traffic.Shards, func(a, b shard.Rates) int { return cmp.Compare(b.Reads+b.Writes, a.Reads+a.Writes) }) {
		if busy.Reads+busy.Writes > 0 {
			shardRates.WithLabelValues(fmt.Sprint(busy.Shard), "read").Set(float64(busy.Reads))
			shardRates.WithLabelValues(fmt.Sprint(busy.Shard), "write").Set(float64(busy.Writes))
		}
	}
	for use, keys := range map[string][]shard.KeyRate{"read": r.Traffic.Read, "write": r.Traffic.Written} {
		for rank, k := range keys {
			keyRates.WithLabelValues(fmt.Sprint(k.Shard), fmt.Sprint(k.Index), use, fmt.Sprint(rank+1)).Set(float64(k.Rate))
		}
	}
	for _, k := range r.Traffic.Discarded {
		discardRates.WithLabelValues(fmt.Sprint(k.Index)).Set(float64(k.Rate))
	}
}
