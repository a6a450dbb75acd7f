package extsort

import (
	"math/bits"
	"slices"
	"sync"
)

// A buffer may be far larger than a core's cache. So a sample sort first distributes its items into
// buckets of neighbouring keys, in one pass. Each bucket is radix sorted in the cache when its turn comes.
const (
	// chunkItems is the unit in which buckets grow. A pass reuses the chunks that it has read, so it
	// takes little memory of its own.
	chunkItems = 512
	// A pass aims at buckets of bucketItems to twice that. One above maxBucketItems gets another.
	bucketItems    = 3 << 10
	maxBucketItems = 16 * bucketItems
	// maxLevels makes 256 buckets, whose last cache lines all stay in the L1 cache.
	maxLevels = 8
	// oversampling is how many items are sampled for each bucket.
	oversampling = 16
)

// A bucket is a list of items whose keys agree in their first depth bytes, and whose words hold what follows.
type bucket struct {
	chunks    []*[chunkItems]item
	count     int
	depth     int
	firstWord uint64 // of all its keys, if depth is not 0
	sorted    bool
}

func (b *bucket) chunk(i int) []item { return b.chunks[i][:min(chunkItems, b.count-i*chunkItems)] }

// spareChunks has those that have been read. One sort fills them while another empties its own, and so
// touches no new memory, whose page faults can cost more than the sorting.
var spareChunks = sync.Pool{New: func() any { return new([chunkItems]item) }}

// room returns the free end of the bucket's last chunk, which is never empty.
func (b *bucket) room() []item {
	if b.count == len(b.chunks)*chunkItems {
		b.chunks = append(b.chunks, spareChunks.Get().(*[chunkItems]item))
	}
	return b.chunks[len(b.chunks)-1][b.count%chunkItems:]
}

// endInput makes the buffer's items its first bucket.
func (s *Sorter) endInput() {
	if s.input.count > 0 {
		s.buckets, s.input = append(s.buckets, s.input), bucket{}
	}
}

// nextSorted removes some of the buffer's smallest items, and returns them in order. They are valid until
// the next call. It returns none once the buffer is empty, or the sort has failed.
func (s *Sorter) nextSorted() []item {
	for len(s.buckets) > 0 && s.err == nil {
		last := len(s.buckets) - 1
		b := s.buckets[last]
		s.buckets = s.buckets[:last]
		if b.count <= maxBucketItems || b.sorted {
			return s.sortBucket(b)
		}
		s.divide(b)
	}
	return nil
}

// sortBucket sorts a small bucket. Of a large one that is sorted, it returns the start and leaves the rest.
func (s *Sorter) sortBucket(b bucket) []item {
	items := slices.Grow(s.items[:0], min(b.count, maxBucketItems))
	for ; b.count > 0 && len(items) < maxBucketItems; b.chunks, b.count = b.chunks[1:], b.count-chunkItems {
		items = append(items, b.chunk(0)...)
		spareChunks.Put(b.chunks[0])
	}
	if b.count > 0 {
		s.buckets = append(s.buckets, b)
	}
	s.items, s.scratch = items, slices.Grow(s.scratch[:0], cap(items))[:len(items)]
	s.sortItems(items, s.scratch, b.depth)
	if b.depth > 0 {
		setWords(items, b.firstWord)
	}
	return items
}

// divide replaces a bucket by smaller ones or, if all its words are equal, by one that has the next words.
func (s *Sorter) divide(b bucket) {
	first := b.chunks[0][0].word
	for i := range b.chunks {
		if chunk := b.chunk(i); chunk[0].word != first || differingBits(chunk) != 0 {
			s.distribute(b)
			return
		}
		s.worked(chunkItems / 8)
	}
	b.sorted = !continues(first)
	if !b.sorted {
		if b.depth == 0 {
			b.firstWord = first
		}
		b.depth += wordBytes
		for i := 0; i < len(b.chunks) && s.worked(chunkItems); i++ {
			s.loadWords(b.chunk(i), b.depth)
		}
	}
	s.buckets = append(s.buckets, b)
}

func (s *Sorter) distribute(b bucket) {
	tree := newSplitters(&b)
	parts := slices.Repeat([]bucket{{depth: b.depth, firstWord: b.firstWord}}, 1<<tree.levels)
	var numbers [chunkItems]uint8
	var filling [1 << maxLevels]struct {
		chunk *[chunkItems]item
		count uint
	}
	for c := 0; c < len(b.chunks) && s.worked(chunkItems); c++ {
		tree.classify(&numbers, b.chunks[c])
		for i, it := range b.chunk(c) {
			f := &filling[numbers[i]]
			if f.count%chunkItems == 0 {
				part := &parts[numbers[i]]
				part.count = int(f.count)
				f.chunk = (*[chunkItems]item)(part.room())
			}
			f.chunk[f.count%chunkItems] = it
			f.count++
		}
		spareChunks.Put(b.chunks[c])
	}
	for number, part := range slices.Backward(parts) {
		part.count = int(filling[number].count)
		if part.count > 0 {
			s.buckets = append(s.buckets, part)
		}
	}
}

// splitters is a search tree of words, in which node i has the children 2i and 2i+1. Its leaves are buckets.
type splitters struct {
	nodes  [1 << maxLevels]uint64
	levels int
}

// newSplitters divides a bucket about evenly. A word that is a splitter twice gets a bucket of its own, so
// the tree separates some of the words unless they are all equal.
func newSplitters(b *bucket) *splitters {
	t := &splitters{levels: min(maxLevels, bits.Len(uint(b.count/bucketItems))-1)}
	sample := make([]uint64, oversampling<<t.levels)
	for i := range sample {
		const goldenRatio = 0x9e3779b97f4a7c15 // its multiples fall in step with no period of the input
		at, _ := bits.Mul64(uint64(i)*goldenRatio, uint64(b.count))
		sample[i] = b.chunks[at/chunkItems][at%chunkItems].word
	}
	slices.Sort(sample)
	for rank := 1; rank < 1<<t.levels; rank++ {
		word := sample[rank*oversampling]
		if next := (rank + 1) * oversampling; next < len(sample) && sample[next] == word && (rank == 1 || sample[(rank-1)*oversampling] < word) {
			word = max(word, 1) - 1
		}
		t.nodes[(1<<t.levels|rank)>>(bits.TrailingZeros(uint(rank))+1)] = word
	}
	return t
}

// classify finds the bucket of each item. It has no branch to mispredict, and four searches overlap.
func (t *splitters) classify(numbers *[chunkItems]uint8, items *[chunkItems]item) {
	child := func(node, word uint64) uint64 {
		_, above := bits.Sub64(t.nodes[uint8(node)], word, 0)
		node, _ = bits.Add64(node, node, above)
		return node
	}
	leaves := uint64(1) << t.levels
	for i := 0; i <= chunkItems-4; i += 4 {
		four := (*[4]item)(items[i:])
		var a, b, c, d uint64 = 1, 1, 1, 1
		for a < leaves {
			a, b, c, d = child(a, four[0].word), child(b, four[1].word), child(c, four[2].word), child(d, four[3].word)
		}
		*(*[4]uint8)(numbers[i:]) = [4]uint8{uint8(a - leaves), uint8(b - leaves), uint8(c - leaves), uint8(d - leaves)}
	}
}
