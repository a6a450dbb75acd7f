package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"ledgerline/internal/tools/nodehttp"
	"ledgerline/internal/tools/scrape"
)

const (
	// metricsPoll is how often the nodes are asked whether some work of theirs has begun or ended.
	metricsPoll = 500 * time.Millisecond
	// maxAsked nodes stand for all in a large cluster.
	maxAsked = 8

	// collectedAtStart is how many old versions show that the traffic's garbage is being collected, and not just the load's.
	collectedAtStart = 100
	// buildJitter spreads the builds of a series over the servers' cycles of flushes and collections.
	buildJitter = 10 * time.Second

	collectionTimeout, settleTimeout = 5 * time.Minute, time.Minute
)

// askNodes returns the metrics of some nodes, summed. It leaves out a node that does not answer.
func (c *coordinator) askNodes(ctx context.Context) (sums map[string]float64, answers int) {
	sums = make(map[string]float64)
	for _, address := range c.server.nodes[:min(len(c.server.nodes), maxAsked)] {
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
		metrics, err := scrape.MetricsOf(ctx, nodehttp.Node{DSN: c.DSNs[0], Address: address})
		cancel()
		if err == nil {
			answers++
		}
		for name, value := range metrics {
			sums[name] += value
		}
	}
	return sums, answers
}

// awaitMetric returns once a metric's sum is as wanted, or at once for PostgreSQL.
func (c *coordinator) awaitMetric(ctx context.Context, name string, timeout time.Duration, wanted func(float64) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("gave up waiting for %s after %v", name, timeout))
	defer cancel()
	for c.server.nodes != nil {
		if sums, answers := c.askNodes(ctx); answers > 0 && wanted(sums[name]) {
			break
		}
		if err := sleep(ctx, metricsPoll); err != nil {
			return err
		}
	}
	return nil
}

// awaitCollection returns at a random time after garbage collection has begun.
func (c *coordinator) awaitCollection(ctx context.Context) error {
	err := c.awaitMetric(ctx, "ledgerline_shard_versions_collected_total", collectionTimeout, func(n float64) bool { return n >= collectedAtStart })
	if err != nil {
		return err
	}
	return sleep(ctx, rand.N(buildJitter))
}

// awaitSettled returns once the nodes have ended a build's own work, which may outlast its statement.
func (c *coordinator) awaitSettled(ctx context.Context) error {
	return c.awaitMetric(ctx, "ledgerline_backfill_jobs", settleTimeout, func(jobs float64) bool { return jobs == 0 })
}
