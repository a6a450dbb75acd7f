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
		Help: "Messages whose sender's timestamp was ahead of this node's interval, which proves that a clock is broken.",
	})
)
