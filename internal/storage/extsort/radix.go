package extsort

import (
	"encoding/binary"
	"math/bits"

	"ledgerline/internal/storage/spool"
)

// An item stands for a record while it is sorted, so that most comparisons
// never touch the record itself.
type item struct {
	word   uint64 // a part of the key: see wordOf
	offset uint32 // of the record in the buffer
	size   uint32 // of the record
}

const (
	itemBytes = 16
	// wordBytes is how many bytes of a key a word holds.
	wordBytes = 7
	// insertionItems is the size up to which insertion beats a radix pass.
	insertionItems = 24
	// maxRadixBits keeps a pass's counters and write positions in the L1 cache.
	maxRadixBits = 8
)

// wordOf packs the first seven bytes of a key above its length, capped at
// eight. Words that differ order as their keys do. Equal words mean equal
// keys, unless the length is eight.
func wordOf(key []byte) uint64 {
	if len(key) > wordBytes {
		return binary.BigEndian.Uint64(key)&^0xff | (wordBytes + 1)
	}
	word := uint64(len(key))
	for i, b := range key {
		word |= uint64(b) << (56 - 8*i)
	}
	return word
}

// continues reports whether there is more of the key after this word.
func continues(word uint64) bool { return word&0xff > wordBytes }

// sortItems sorts items whose keys agree in their first depth bytes, and whose
// words hold what follows. Each pass splits on the highest bits that differ,
// so the tags and leading zeros that fill encoded keys cost no pass.
func (s *Sorter) sortItems(items, scratch []item, depth int) {
	if len(items) < 2 || !s.worked(len(items)/4) {
		return
	}
	differing := differingBits(items)
	for differing == 0 {
		if !continues(items[0].word) {
			return
		}
		depth += wordBytes
		for i := range items {
			key, _, _ := spool.CutRecord(s.records[items[i].offset:])
			items[i].word = wordOf(key[depth:])
		}
		differing = differingBits(items)
	}
	if len(items) <= insertionItems {
		s.sortFew(items, scratch, depth)
		return
	}

	width := min(maxRadixBits, bits.Len(uint(len(items)))-1)
	shift := uint(max(0, bits.Len64(differing)-width))
	mask := uint8(1<<width - 1)
	var ends [1 << maxRadixBits]uint32
	for _, it := range items {
		ends[uint8(it.word>>shift)&mask]++
	}
	start := uint32(0)
	for digit, count := range ends[:int(mask)+1] {
		ends[digit], start = start, start+count
	}
	for _, it := range items {
		end := &ends[uint8(it.word>>shift)&mask]
		scratch[*end] = it
		*end++
	}
	copy(items, scratch)
	start = 0
	for _, end := range ends[:int(mask)+1] {
		if end-start > 1 {
			s.sortItems(items[start:end], scratch[start:end], depth)
		}
		start = end
	}
}

func differingBits(items []item) (differing uint64) {
	first := items[0].word
	for _, it := range items {
		differing |= it.word ^ first
	}
	return differing
}

// sortFew sorts by insertion, and then settles ties by what follows the words.
func (s *Sorter) sortFew(items, scratch []item, depth int) {
	for i := 1; i < len(items); i++ {
		it, j := items[i], i
		for ; j > 0 && items[j-1].word > it.word; j-- {
			items[j] = items[j-1]
		}
		items[j] = it
	}
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for end < len(items) && items[end].word == items[start].word {
			end++
		}
		if end-start > 1 {
			s.sortItems(items[start:end], scratch[start:end], depth)
		}
	}
}
