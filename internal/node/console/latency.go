package console

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/resource/latency"
)

const (
	// ownLatencyPath is for other nodes.
	ownLatencyPath = "/latency"
	// maxSampledNodes bounds what an open console costs a large cluster.
	maxSampledNodes = 16
	sampleTimeout   = time.Second
)

type histories struct{ Reads, Writes latency.Series }

func ownLatency(node Node, r *http.Request) (any, error) {
	since := firstSecond(r)
	return histories{node.Engine.ReadLatency.Since(since), node.Engine.WriteLatency.Since(since)}, nil
}

func firstSecond(r *http.Request) int64 {
	since, _ := strconv.ParseInt(r.FormValue("since"), 10, 64)
	return max(since, time.Now().Add(-latency.Window).Unix())
}

// A point is one second of the traffic.
type point struct {
	Statements        uint64  // scaled up to all live nodes
	ReadP99, WriteP99 float64 // in milliseconds; 0 if there were none
}

// clusterLatency merges the histories of the live nodes, or of evenly spaced ones if there are many.
// Seconds are those of each node's wall clock, which is good enough for a chart.
func clusterLatency(node Node, r *http.Request) (any, error) {
	nodes, err := node.Plane.Nodes(r.Context())
	if err != nil {
		return nil, err
	}
	var live []string
	for _, n := range nodes {
		if n.Live {
			live = append(live, n.Address)
		}
	}
	now, since := time.Now().Unix(), firstSecond(r)
	return sampleLatency(live, since, now, func(sampled []string) []histories {
		return peerhttp.Gather[histories](r.Context(), node.Dial, sampled, fmt.Sprint(ownLatencyPath, "?since=", since), sampleTimeout)
	}), nil
}

func sampleLatency(live []string, since, now int64, ask func(addresses []string) []histories) map[string]any {
	var sampled []string
	for i := range min(len(live), maxSampledNodes) {
		sampled = append(sampled, live[i*len(live)/min(len(live), maxSampledNodes)])
	}
	all := histories{latency.Series{}, latency.Series{}}
	for _, h := range ask(sampled) {
		all.Reads.Add(h.Reads)
		all.Writes.Add(h.Writes)
	}
	p99 := func(h latency.Histogram) float64 { return float64(h.Quantile(0.99).Microseconds()) / 1000 }
	points := map[int64]point{}
	for second := since; second < now; second++ { // the present second is not over
		reads, writes := all.Reads[second], all.Writes[second]
		if count := reads.Count() + writes.Count(); count > 0 {
			points[second] = point{count * uint64(len(live)) / uint64(len(sampled)), p99(reads), p99(writes)}
		}
	}
	return map[string]any{"now": now, "points": points, "sampled": len(sampled), "live": len(live)}
}
