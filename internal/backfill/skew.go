package backfill

import (
	"cmp"
	"math"
	"slices"

	"ledgerline/internal/catalog"
)

const (
	// Fewer than leastSkewEntries say nothing of what a table will become.
	leastSkewEntries = 1000
	// leastSightings of a value tell its share to within a quarter or so.
	leastSightings = 16

	// A value is heavy if it has a shard's share of the entries. It gets
	// partsPerShare parts for each, so a part adds a quarter to its shard.
	partsPerShare = 4
	// maxHeavyValues bounds the list in an index's definition.
	maxHeavyValues = 64

	// An index is skewed if common values have most of its entries, and one has
	// skewShares times a shard's share. The bounds keep that possible with few shards,
	// and with many keep merely popular values from making every read ask all of them.
	skewShares        = 2
	leastSkewFraction = 0.05
	mostSkewFraction  = 0.75
)

// A census counts the routing values in the samples of an index.
type census struct {
	shards  int
	samples int
	entries float64 // of the whole index
	byHash  map[uint64]*sighting
}

// A sighting is what the samples say of one routing value.
type sighting struct {
	hash          uint64
	entries       float64 // in the whole index
	times         int
	samples, last int // how many have it, and the number of the last
}

// add counts one shard's sample, each of whose entries stands for weight of them.
func (c *census) add(hashes []uint64, weight float64) {
	c.samples++
	for _, hash := range hashes {
		s := c.byHash[hash]
		if s == nil {
			s = &sighting{hash: hash}
			c.byHash[hash] = s
		}
		if s.last != c.samples {
			s.samples, s.last = s.samples+1, c.samples
		}
		s.entries, s.times, c.entries = s.entries+weight, s.times+1, c.entries+weight
	}
}

// common returns the values that are sure to have a shard's share, the commonest
// first. A value that few samples have goes with the table's own routing columns.
// It says nothing of the shards that were not sampled.
func (c *census) common() (common []*sighting) {
	if c.shards == 1 || c.entries < leastSkewEntries {
		return nil
	}
	for _, s := range c.byHash {
		if c.shares(s) >= 1 && s.times >= leastSightings && 2*s.samples > c.samples {
			common = append(common, s)
		}
	}
	slices.SortFunc(common, func(a, b *sighting) int {
		return cmp.Or(cmp.Compare(b.entries, a.entries), cmp.Compare(a.hash, b.hash))
	})
	return common
}

// shares returns how many times a shard's share of the entries a value has.
func (c *census) shares(s *sighting) float64 { return s.entries / c.entries * float64(c.shards) }

func (c *census) skewed() bool {
	common, together := c.common(), 0.0
	for _, s := range common {
		together += s.entries
	}
	limit := min(max(skewShares/float64(c.shards), leastSkewFraction), mostSkewFraction)
	return together > c.entries/2 && common[0].entries > limit*c.entries
}

// heavy returns the values to divide, as catalog.Index wants them.
func (c *census) heavy() (heavy []catalog.HeavyValue) {
	for _, s := range c.common() {
		if s.entries >= leastSkewEntries && len(heavy) < maxHeavyValues {
			heavy = append(heavy, catalog.HeavyValue{Hash: s.hash, Parts: int(math.Round(partsPerShare * c.shares(s)))})
		}
	}
	slices.SortFunc(heavy, func(a, b catalog.HeavyValue) int { return cmp.Compare(a.Hash, b.Hash) })
	return heavy
}
