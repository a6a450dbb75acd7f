package extsort

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"ledgerline/internal/base/packed"
	"ledgerline/internal/storage/spool"
)

// An item stands for a record while it is sorted, so that most comparisons never touch the record
// itself. A key of up to two words that has no value, as most of an index have, needs no record at all.
type item struct {
	word uint64 // a part of the key: see wordOf
	rest uint64 // the key's second word, or else see recordItem
}

// inBuffer marks the item of a record that is not short.
const inBuffer = 1 << 63

func recordItem(word uint64, offset, size int) item {
	return item{word, inBuffer | uint64(size)<<32 | uint64(offset)}
}

func (it item) offset() int { return int(uint32(it.rest)) }
func (it item) size() int   { return int((it.rest - inBuffer) >> 32) }

// isShort reports whether an item can hold a whole record.
func isShort(keyBytes, valueBytes int) bool { return keyBytes <= 2*wordBytes && valueBytes == 0 }

// shortMasks has, for each length of a short key, the bits of the two words that hold its bytes, and those that hold its length.
var shortMasks = func() (masks [16]struct{ bytes, length item }) {
	for n := range 2*wordBytes + 1 {
		ones, zeros := bytes.Repeat([]byte{0xff}, n), make([]byte, n)
		masks[n].length = item{wordOf(zeros), wordOf(zeros[min(n, wordBytes):])}
		masks[n].bytes = item{wordOf(ones) ^ masks[n].length.word, wordOf(ones[min(n, wordBytes):]) ^ masks[n].length.rest}
	}
	return masks
}()

// shortItem returns the item of the short key at the start of some bytes.
func shortItem(key *[packed.Slack]byte, length int) item {
	m := &shortMasks[length&15]
	return item{
		binary.BigEndian.Uint64(key[:])>>(8-lengthBits)&m.bytes.word | m.length.word,
		binary.BigEndian.Uint64(key[wordBytes:])>>(8-lengthBits)&m.bytes.rest | m.length.rest,
	}
}

// shortKey is the inverse of shortItem. The item must have its first word.
func (it item) shortKey(key *[packed.Slack]byte) (length int) {
	binary.BigEndian.PutUint64(key[:], it.word<<(8-lengthBits))
	binary.BigEndian.PutUint64(key[wordBytes:], it.rest<<(8-lengthBits))
	return int(min(it.word%(1<<lengthBits), wordBytes) + it.rest%8)
}

const (
	itemBytes = 16
	// wordBytes is how many bytes of a key a word holds.
	wordBytes = 7
	// wordBits is how many bits it takes, with lengthBits for the length.
	lengthBits = 4
	wordBits   = 8*wordBytes + lengthBits
	// insertionItems is the size up to which insertion beats a radix pass.
	insertionItems = 24
	// maxDigitBits keeps a pass's counters in the L1 cache.
	maxDigitBits = 11
	// maxDigits bounds the passes over the same items.
	maxDigits = 4
)

// wordOf packs the first seven bytes of a key above its length, capped at
// eight. Words that differ order as their keys do. Equal words mean equal
// keys, unless the length is eight.
func wordOf(key []byte) uint64 {
	return packed.Word(key)>>8<<lengthBits | uint64(min(len(key), wordBytes+1))
}

// continues reports whether there is more of the key after this word.
func continues(word uint64) bool { return word&(1<<lengthBits-1) > wordBytes }

// sortItems sorts items whose keys agree in their first depth bytes, and whose words hold what
// follows. It orders them by as many of the highest bits that differ as should tell most apart, and
// then does the same for each group that is still tied. So the tags and leading zeros that fill encoded
// keys cost no pass. Items that came with their first words have them again afterwards.
func (s *Sorter) sortItems(items, scratch []item, depth int) {
	differing := differingBits(items)
	if differing == 0 && depth == 0 {
		defer setWords(items, items[0].word)
	}
	for ; differing == 0; differing = differingBits(items) {
		if !continues(items[0].word) {
			return
		}
		depth += wordBytes
		s.loadWords(items, depth)
	}
	var unsorted uint // so many of the lowest bits
	if len(items) <= insertionItems {
		sortByInsertion(items)
	} else {
		unsorted = s.sortByDigits(items, scratch, differing)
	}
	for start, end := nextTie(items, 0, unsorted); start < end && s.worked(1); start, end = nextTie(items, end, unsorted) {
		s.sortItems(items[start:end], scratch[start:end], depth)
	}
}

// nextTie returns the next group of items whose words agree but for some low bits. It passes over pairs,
// which are the commonest, if it can order them by those bits.
func nextTie(items []item, from int, unsorted uint) (start, end int) {
	tied := uint64(1) << unsorted // words are tied if they differ by less
	for start = from; start+1 < len(items); start++ {
		first, second := items[start].word, items[start+1].word
		if first^second >= tied {
			continue
		}
		for end = start + 2; end < len(items) && items[end].word^first < tied; {
			end++
		}
		if end > start+2 || first == second {
			return start, end
		}
		_, swap := bits.Sub64(second, first, 0)
		items[start], items[start+1] = items[start+int(swap)], items[start+1-int(swap)]
	}
	return 0, 0
}

func (s *Sorter) loadWords(items []item, depth int) {
	for i := range items {
		it := &items[i]
		if it.rest < inBuffer {
			it.word = it.rest
			continue
		}
		key, value, end := spool.LocateShortRecord(s.records, it.offset())
		if end == 0 {
			key, value, _ = spool.LocateRecord(s.records, it.offset())
		}
		it.word = wordOf(s.records[key+depth : value])
	}
}

func setWords(items []item, word uint64) {
	for i := range items {
		items[i].word = word
	}
}

func differingBits(items []item) (differing uint64) {
	first := items[0].word
	for _, it := range items {
		differing |= it.word ^ first
	}
	return differing
}

func sortByInsertion(items []item) {
	for i := 1; i < len(items); i++ {
		it, j := items[i], i
		for ; j > 0 && items[j-1].word > it.word; j-- {
			items[j] = items[j-1]
		}
		items[j] = it
	}
}

// A digit is some neighbouring bits of the words.
type digit struct {
	shift uint
	next  []uint32 // for each of its values, where the next item goes that has it
}

// sortByDigits is a radix sort from the least significant digit, which has no branch to mispredict.
// It returns how many low bits of the words it has ignored.
func (s *Sorter) sortByDigits(items, scratch []item, differing uint64) uint {
	width := min(maxDigitBits, bits.Len(uint(len(items))))
	s.counters = slices.Grow(s.counters[:0], maxDigits<<width)
	digits := make([]digit, 0, maxDigits)
	// Ties is how many others an item would be tied with, if the digits were independent.
	for ties := float64(len(items)); ties > 0.25 && differing != 0 && len(digits) < maxDigits; {
		d := digit{uint(max(0, bits.Len64(differing)-width)), s.counters[len(digits)<<width : (len(digits)+1)<<width]}
		ties *= d.count(items)
		digits, differing = append(digits, d), differing&(1<<d.shift-1)
	}
	from, to := items, scratch
	for _, d := range slices.Backward(digits) {
		d.scatter(to, from)
		from, to = to, from
		s.worked(len(items) / 4)
	}
	if len(digits)%2 == 1 {
		copy(items, scratch)
	}
	return digits[len(digits)-1].shift
}

// count prepares the digit to scatter some items, and returns the chance that two of them agree in it.
func (d digit) count(items []item) float64 {
	next, shift, mask := d.next, d.shift&63, uint64(len(d.next)-1)
	clear(next)
	for i := range items {
		next[items[i].word>>shift&mask]++
	}
	var start, pairs uint64
	for value, count := range next {
		next[value], start, pairs = uint32(start), start+uint64(count), pairs+uint64(count)*uint64(count)
	}
	return float64(pairs-start) / float64(start*start)
}

func (d digit) scatter(to, from []item) {
	next, shift, mask := d.next, d.shift&63, uint64(len(d.next)-1)
	for i := range from {
		position := &next[from[i].word>>shift&mask]
		at := *position
		to[at], *position = from[i], at+1
	}
}
