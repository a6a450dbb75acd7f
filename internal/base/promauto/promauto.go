//go:build !simulation

package promauto

import (
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// These make a metric and register it.
var (
	NewCounter      = promauto.NewCounter
	NewCounterVec   = promauto.NewCounterVec
	NewGauge        = promauto.NewGauge
	NewGaugeVec     = promauto.NewGaugeVec
	NewHistogram    = promauto.NewHistogram
	NewHistogramVec = promauto.NewHistogramVec
)

// Handler returns an HTTP handler that reports all metrics.
var Handler = promhttp.Handler
