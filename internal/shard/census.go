package shard

import "slices"

const (
	censusCounters = 1 << 10
	// maxCountedKeys bounds the work for one claim.
	maxCountedKeys = 64
)

// A census counts the keys that a leader's claims change, by hash. It tells
// most reads by key that they need not look through the claims.
type census struct {
	counts    [censusCounters]int32
	uncounted int // claims with too many keys
}

// add counts a claim's changes in, or with -1 out again.
func (c *census) add(changes prefixList, n int) {
	if changes.len() > maxCountedKeys {
		c.uncounted += n
		return
	}
	for i := range changes.len() {
		c.counts[hashOf(changes.at(i))%censusCounters] += int32(n)
	}
}

// mayHave reports whether a claim may change one of some whole keys.
func (c *census) mayHave(keys []Span) bool {
	return c.uncounted > 0 || slices.ContainsFunc(keys, func(key Span) bool { return c.counts[hashOf(key)%censusCounters] > 0 })
}
