// Package sample draws a random sample of a table's rows from its shards, with an estimate of how many it has.
// It reads a bounded part of each shard (shard/sample.go), and has no bias however the keys are spread.
package sample

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
)

// Shards is the part of txn.DB that samples come from.
type Shards interface {
	Layout() *hashspace.Layout
	Self() base.NodeID
	Sample(ctx context.Context, request *shard.SampleRequest) (*shard.Sample, error)
}

const (
	// ShardsAtOnce is how many shards a round of a sample asks.
	ShardsAtOnce = 16
	// Rows that are routed by their whole key are spread evenly, so a few shards stand for all. If those have
	// too few rows, as with a small table on many shards, more are asked.
	maxShards = 128
	// minEntries is the smallest sample that tells a shard's size well.
	minEntries = 16
	// maxDrawnBytes bounds the replies of one round of requests.
	maxDrawnBytes = 8 << 20
)

// Draw returns about so many entries of a table's primary index, with an estimate of how many it has.
// It asks so many shards at once.
func Draw(ctx context.Context, shards Shards, t *catalog.Table, wanted, atOnce int) (entries []shard.SampledEntry, rows float64, err error) {
	layout := shards.Layout()
	d := drawing{shards: shards, live: layout.Live(), index: t.Primary().ID, wanted: wanted, atOnce: atOnce, samples: make([]*shard.Sample, len(layout.Live()))}
	if t.Primary().SpreadsEvenly() {
		err = d.fromFewShards(ctx)
	} else {
		err = d.fromAllShards(ctx)
	}
	if errors.Is(err, txn.ErrRetired) {
		return Draw(ctx, shards, t, wanted, atOnce)
	} else if err != nil {
		return nil, 0, err
	}
	var share float64 // of all hashes, that the sampled shards own
	for i, sample := range d.samples {
		if sample != nil {
			share += layout.Range(d.live[i]).Share()
		}
	}
	all, _ := d.together()
	all.Even(wanted, rand.New(rand.NewPCG(0, 0)))
	rows = math.Round(float64(all.Weight()) / share)
	return slices.DeleteFunc(all.Entries, func(e shard.SampledEntry) bool { return e.Key == nil }), rows, nil
}

// A drawing gathers the shards' samples of one index.
type drawing struct {
	shards         Shards
	live           []base.ShardID
	index          base.IndexID
	wanted, atOnce int
	samples        []*shard.Sample // by position in live; nil if it has not been asked
}

func (d *drawing) fromFewShards(ctx context.Context) error {
	all := len(d.samples)
	spread, offset := min(all, maxShards), int(d.shards.Self())*ShardsAtOnce // so that the nodes do not all ask the same shards
	for so, asked := d.together(); asked < spread && so.Weight() < int64(d.wanted/4); so, asked = d.together() {
		entries := map[int]int{}
		for i := asked; i < min(asked+ShardsAtOnce, spread); i++ {
			entries[(offset+i*all/spread)%all] = d.wanted / min(all, ShardsAtOnce)
		}
		if err := d.ask(ctx, entries); err != nil {
			return err
		}
	}
	return nil
}

// fromAllShards is for a table that may have most of its rows on a few shards. It takes a
// small sample of each shard, and then a larger one of those that have turned out large.
func (d *drawing) fromAllShards(ctx context.Context) error {
	first, entries := max(d.wanted/len(d.samples), minEntries), map[int]int{}
	for id := range d.samples {
		entries[id] = first
	}
	if err := d.ask(ctx, entries); err != nil {
		return err
	}
	all, _ := d.together()
	total := float64(all.Weight() + 1)
	clear(entries)
	for id, sample := range d.samples {
		if due := int(float64(d.wanted) * float64(sample.Weight()) / total); due > 2*first {
			entries[id] = due
		}
	}
	return d.ask(ctx, entries)
}

// ask samples some shards, each for its number of entries.
func (d *drawing) ask(ctx context.Context, entries map[int]int) error {
	group, ctx := contain.WithContext(ctx)
	// Even a slow sample of hundreds of shards asks several at once, or it would not end in time.
	group.SetLimit(max(d.atOnce, len(entries)/maxShards))
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		request := &shard.SampleRequest{Shard: d.live[id], Index: d.index, Entries: entries[id], Bytes: maxDrawnBytes / len(entries)}
		group.Go(func() (err error) {
			d.samples[id], err = d.shards.Sample(ctx, request)
			return err
		})
	}
	return group.Wait()
}

// together returns the samples so far as one, and of how many shards they are.
func (d *drawing) together() (all *shard.Sample, asked int) {
	all = new(shard.Sample)
	for _, sample := range d.samples {
		if sample != nil {
			all.Entries, asked = append(all.Entries, sample.Entries...), asked+1
		}
	}
	return all, asked
}
