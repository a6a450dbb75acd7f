package backfill

import (
	"cmp"
	"math"
	"slices"

	"ledgerline/internal/schema/catalog"
)

const (
	// Fewer than minSkewEntries entries do not predict how a table will be distributed.
	minSkewEntries = 1000
	// A value must occur minOccurrences times in the samples. That gives its frequency to within
	// about a quarter.
	minOccurrences = 16

	// A routing value with n entries, in an index of N entries on S shards, has n/(N/S) shares:
	// one share is an average shard's entries. A value with at least one share is heavy, and is
	// split into round(partsPerShare * shares) parts. So each part is about a quarter of an
	// average shard.
	partsPerShare = 4
	// maxHeavyValues bounds the list in an index's definition.
	maxHeavyValues = 64

	// An index is skewed if its heavy values together have more than half of its N entries, and
	// the commonest has more than
	//
	//	N * min(max(skewShares/S, minSkewFraction), maxSkewFraction)
	//
	// where S is the number of shards. Without the upper bound, no value could pass with two
	// shards. Without the lower bound, a merely popular value would pass with many shards, and
	// every read of the index would then have to ask all of them.
	skewShares      = 2
	minSkewFraction = 0.05
	maxSkewFraction = 0.75
)

// valueCounts counts the routing values in the samples of an index.
type valueCounts struct {
	shards  int
	samples int
	entries float64 // of the whole index
	byHash  map[uint64]*valueCount
}

// A valueCount is what the samples say of one routing value.
type valueCount struct {
	hash          uint64
	entries       float64 // in the whole index
	times         int
	samples, last int // how many have it, and the number of the last
}

// add counts one shard's sample, each of whose entries stands for weight of them.
func (c *valueCounts) add(hashes []uint64, weight float64) {
	c.samples++
	for _, hash := range hashes {
		s := c.byHash[hash]
		if s == nil {
			s = &valueCount{hash: hash}
			c.byHash[hash] = s
		}
		if s.last != c.samples {
			s.samples, s.last = s.samples+1, c.samples
		}
		s.entries, s.times, c.entries = s.entries+weight, s.times+1, c.entries+weight
	}
}

// common returns the values that clearly have a shard's share, the commonest first. It leaves out
// a value that occurs in few of the sampled shards. Such a value is correlated with the table's
// own routing columns, and says nothing of the other shards.
func (c *valueCounts) common() (common []*valueCount) {
	if c.shards == 1 || c.entries < minSkewEntries {
		return nil
	}
	for _, s := range c.byHash {
		if c.shares(s) >= 1 && s.times >= minOccurrences && 2*s.samples > c.samples {
			common = append(common, s)
		}
	}
	slices.SortFunc(common, func(a, b *valueCount) int {
		return cmp.Or(cmp.Compare(b.entries, a.entries), cmp.Compare(a.hash, b.hash))
	})
	return common
}

// shares returns how many times a shard's share of the entries a value has.
func (c *valueCounts) shares(s *valueCount) float64 { return s.entries / c.entries * float64(c.shards) }

func (c *valueCounts) skewed() bool {
	common, together := c.common(), 0.0
	for _, s := range common {
		together += s.entries
	}
	limit := min(max(skewShares/float64(c.shards), minSkewFraction), maxSkewFraction)
	return together > c.entries/2 && common[0].entries > limit*c.entries
}

// heavy returns the values to divide, as catalog.Index wants them.
func (c *valueCounts) heavy() (heavy []catalog.HeavyValue) {
	for _, s := range c.common() {
		if s.entries >= minSkewEntries && len(heavy) < maxHeavyValues {
			heavy = append(heavy, catalog.HeavyValue{Hash: s.hash, Parts: int(math.Round(partsPerShare * c.shares(s)))})
		}
	}
	slices.SortFunc(heavy, func(a, b catalog.HeavyValue) int { return cmp.Compare(a.Hash, b.Hash) })
	return heavy
}
