package clock

import (
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
)

var (
	silence = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_longest_silence_seconds",
		Help: "The longest time that this node has gone without a new clock sample. A sample expires after 6 s.",
	})
	width = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_width_seconds",
		Help: "Width of the clock's uncertainty interval after the last probe.",
	})
	isTimekeeper = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_timekeeper",
		Help: "1 while this node is the timekeeper.",
	})
	contradictions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_clock_contradictions_total",
		Help: "Messages whose sender's timestamp was ahead of this node's interval, which proves that a clock was behind.",
	})
	epochNumber = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_epoch",
		Help: "The newest epoch of the time quorum that this node knows of. It is 0 while the cluster is being founded.",
	})
	isMember = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_member",
		Help: "1 while this node is a member of the time quorum. Statements on tables need a majority of those.",
	})
	staleSnapshots = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_clock_stale_snapshots_total",
		Help: "Reads that were repeated, because the time quorum was ahead of their snapshot.",
	})
	probesAnswered = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_clock_answered_probes_total",
		Help: "Other nodes' probes of the time that this node has answered.",
	})
	roundsBegun = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_clock_rounds_total",
		Help: "Rounds in which this node has asked the time quorum.",
	})
)
