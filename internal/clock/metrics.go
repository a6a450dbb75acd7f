package clock

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	silence = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_longest_silence_seconds",
		Help: "The longest that this node has reckoned on from one probe. Beyond 6 s it had no time.",
	})
	width = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_width_seconds",
		Help: "Width of the interval of cluster time after the last probe.",
	})
	inOffice = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_clock_timekeeper",
		Help: "1 while this node is the timekeeper.",
	})
	contradictions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_clock_contradictions_total",
		Help: "Messages that showed a clock to be broken.",
	})
)
