package stats

import (
	"context"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/table/sample"
)

// A sample of a large table takes most of a second of CPU time, which would delay a busy cluster's
// requests. So one that nobody waits for pauses after each shard that took at least minCostly, for
// pauseFactor times as long. It pauses for at most maxPause at a time, and about maxPaused in all.
const (
	minCostly   = 10 * time.Millisecond
	pauseFactor = 15
	maxPause    = time.Second
	maxPaused   = 12 * time.Second
)

// pausingShards makes those pauses for one sample, until hurry is called.
type pausingShards struct {
	sample.Shards
	unhurried context.Context
	hurry     context.CancelFunc
	paused    atomic.Int64 // a time.Duration
}

func (p *pausingShards) pausedFor() time.Duration { return time.Duration(p.paused.Load()) }

// Sample implements sample.Shards.
func (p *pausingShards) Sample(ctx context.Context, request *shard.SampleRequest) (*shard.Sample, error) {
	began := time.Now()
	reply, err := p.Shards.Sample(ctx, request)
	if ended := time.Now(); err == nil && ended.Sub(began) >= minCostly && p.pausedFor() < maxPaused {
		async.Sleep(p.unhurried, min(pauseFactor*ended.Sub(began), maxPause))
		p.paused.Add(int64(time.Since(ended)))
	}
	return reply, err
}
