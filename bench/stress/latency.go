package main

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/tools/overload"
)

const warmUp = 2 * time.Second

// idle sends nothing.
func (b *bench) idle(ctx context.Context) error {
	time.Sleep(calmDuration)
	spent, err := b.costOf(ctx, func() { time.Sleep(*duration) })
	if err == nil {
		fmt.Printf("each of %d idle nodes takes in a second %s\n", *nodes, spent.each(float64(*nodes)*duration.Seconds()))
	}
	return err
}

// peak sends the mix flat out.
func (b *bench) peak(ctx context.Context) error {
	if _, err := b.findPeak(ctx, *duration); err != nil {
		return err
	}
	return b.audit(ctx)
}

func (b *bench) findPeak(ctx context.Context, length time.Duration) (rate float64, err error) {
	clients := b.start(ctx, max(calmConnections, *nodeConnections**nodes), 0)
	defer clients.Stop()
	stats, seconds, cost, err := b.measure(ctx, length, clients)
	if err != nil {
		return 0, err
	}
	rate = float64(stats[0].Answered) / seconds
	fmt.Printf("peak %.0f requests/s on %d nodes; %s; errors: %s\n", rate, *nodes, cost, describe(stats[0].Errors))
	return rate, nil
}

// latency times reads and writes, four to one, at half of the peak.
func (b *bench) latency(ctx context.Context) (err error) {
	rate := *load
	if rate == 0 {
		if rate, err = b.findPeak(ctx, calmDuration); err != nil {
			return err
		}
		rate /= 2
	}
	t := b.table
	streams := []stream{
		{"read", 0.8 * rate, calmConnections, t.Read},
		{"write", 0.2 * rate, calmConnections, overload.Mix(share(10, t.Insert), share(9, t.Update), share(1, t.Transfer))},
	}
	loads := b.startStreams(ctx, streams)
	stats, seconds, cost, err := b.measure(ctx, *duration, loads...)
	for _, clients := range loads {
		clients.Stop()
	}
	if err != nil {
		return err
	}
	fmt.Printf("offered %.0f requests/s; %s\n", rate, cost)
	for i, s := range stats {
		at := func(quantile float64) float64 { return float64(s.Latency.ValueAtQuantile(quantile)) / 1000 }
		fmt.Printf("%s p50 %.3f ms, p99 %.2f ms, %.0f/s; errors: %s\n", streams[i].name, at(50), at(99), float64(s.Answered)/seconds, describe(s.Errors))
	}
	return b.audit(ctx)
}

// measure lets some clients warm up, and returns what they then do in a period, and what a request costs the nodes.
func (b *bench) measure(ctx context.Context, length time.Duration, loads ...*overload.Clients) (stats []overload.Stats, seconds float64, cost string, err error) {
	time.Sleep(warmUp)
	answered := 0.0
	spent, err := b.costOf(ctx, func() {
		for _, clients := range loads {
			clients.Take()
		}
		began := time.Now()
		time.Sleep(length)
		for i, clients := range loads {
			stats = append(stats, clients.Take())
			answered += float64(stats[i].Answered)
		}
		seconds = time.Since(began).Seconds()
	})
	return stats, seconds, "a request takes " + spent.each(answered), err
}
