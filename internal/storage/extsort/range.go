package extsort

import (
	"slices"
	"strings"

	"ledgerline/internal/storage/spool"
)

const (
	// boundBytes is how much of its first key is remembered for each block. Keys that agree in
	// that many bytes always fall in the same range.
	boundBytes = 64
	// minRangeBlocks keeps a range worth a merge of its own, which reads up to
	// two blocks of each run in vain.
	minRangeBlocks = 128
)

// A Range is the keys from one bound up to, but without, another. An empty
// bound is none. Neither is longer than boundBytes, so a key that is cut to
// that length still falls on the same side.
type Range struct {
	from, to string
	// If the input has stayed in the buffer, a range is some of its buckets instead.
	records []byte
	buckets []bucket
}

func (s *Sorter) rangesOfBuffer(n int) (ranges []Range) {
	left := s.input.count
	n = max(1, min(n, (len(s.records)+itemBytes*left)/(minRangeBlocks*blockBytes)))
	s.endInput()
	for n > 1 && len(s.buckets) == 1 && left > maxBucketItems && !s.buckets[0].sorted && s.err == nil {
		whole := s.buckets[0]
		s.buckets = nil
		s.divide(whole)
	}
	for ; len(s.buckets) > 0 || len(ranges) == 0; n-- {
		first := len(s.buckets)
		for others := left - left/n; first > 0 && (left > others || first == len(s.buckets)); {
			first--
			left -= s.buckets[first].count
		}
		ranges, s.buckets = append(ranges, Range{records: s.records, buckets: slices.Clone(s.buckets[first:])}), s.buckets[:first]
	}
	return ranges
}

// rangesOf cuts at the blocks' first keys, which are an even sample of all.
func rangesOf(runs []run, n int) []Range {
	var firsts []string
	for _, r := range runs {
		for _, b := range r {
			firsts = append(firsts, b.first)
		}
	}
	n = min(n, len(firsts)/minRangeBlocks)
	if n > 1 {
		slices.Sort(firsts)
	}
	ranges := []Range{{}}
	for i := 1; i < n; i++ {
		if last, bound := &ranges[len(ranges)-1], firsts[i*len(firsts)/n]; bound > last.from {
			last.to = bound
			ranges = append(ranges, Range{from: bound})
		}
	}
	return ranges
}

// blocksOf returns those of a run's blocks that may hold keys of the range.
func (r Range) blocksOf(blocks run) run {
	below := func(bound string) int {
		n, _ := slices.BinarySearchFunc(blocks, bound, func(b block, bound string) int { return strings.Compare(b.first, bound) })
		return n
	}
	if r.to != "" {
		blocks = blocks[:below(r.to)]
	}
	return blocks[max(0, below(r.from)-1):]
}

// trim cuts a block that blocksOf returned down to the records of the range.
// Only the last can reach beyond it.
func (r Range) trim(records []byte, last bool) []byte {
	if last && r.to != "" {
		records = records[:len(records)-len(skipBelow(records, r.to))]
	}
	return skipBelow(records, r.from)
}

func skipBelow(records []byte, bound string) []byte {
	for len(records) > 0 {
		key, _, rest := spool.CutRecord(records)
		if string(key) >= bound {
			break
		}
		records = rest
	}
	return records
}
