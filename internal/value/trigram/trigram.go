// Package trigram compares texts by their runs of three characters, as PostgreSQL's pg_trgm does.
//
// A word is a run of letters and digits, in lower case. It has two spaces before it and one after,
// so "Cat" gives "  c", " ca", "cat" and "at ". Indexes hold these trigrams, so they never change.
package trigram

import (
	"slices"
	"unicode/utf8"

	"ledgerline/internal/value/unichar"
)

// A Trigram is three characters. Trigrams sort as their texts do.
type Trigram uint64

const (
	runeBits = 21
	runeMask = 1<<runeBits - 1
)

// Append appends the trigram's text.
func (t Trigram) Append(dst []byte) []byte {
	return utf8.AppendRune(utf8.AppendRune(utf8.AppendRune(dst, rune(t>>(2*runeBits))), rune(t>>runeBits&runeMask)), rune(t&runeMask))
}

// A window slides over a text. A zero stands for a character that is not known.
type window struct {
	found  []Trigram
	last   Trigram
	inWord bool
}

const padding = ' '<<runeBits | ' '

func (w *window) shift(r rune) {
	w.last = (w.last<<runeBits | Trigram(r)) & (1<<(3*runeBits) - 1)
	if w.last>>(2*runeBits) != 0 {
		w.found = append(w.found, w.last)
	}
}

func (w *window) add(r rune) {
	if r < 'a' || r > 'z' {
		r = unichar.ToLower(r)
		if !unichar.IsAlnum(r) {
			w.endWord()
			return
		}
	}
	w.inWord = true
	w.shift(r)
}

func (w *window) endWord() {
	if w.inWord {
		w.shift(' ')
	}
	w.last, w.inWord = padding, false
}

func (w *window) addUnknown() { w.last, w.inWord = 0, false }

// Append appends the trigrams of a text, in its order.
func Append(dst []Trigram, text string) []Trigram {
	w := window{found: dst, last: padding}
	for _, r := range text {
		w.add(r)
	}
	w.endWord()
	return w.found
}

// Distinct sorts trigrams in place, and drops the repeated ones.
func Distinct(list []Trigram) []Trigram {
	slices.Sort(list)
	return slices.Compact(list)
}

// OfLike returns distinct trigrams that every text has which matches a pattern of LIKE or ILIKE.
func OfLike(pattern string) []Trigram {
	w, escaped := window{last: padding}, false
	for _, r := range pattern {
		switch {
		case escaped:
			escaped = false
			w.add(r)
		case r == '\\':
			escaped = true
		case r == '%' || r == '_':
			w.addUnknown()
		default:
			w.add(r)
		}
	}
	w.endWord()
	return Distinct(w.found)
}

// OfSubstring returns distinct trigrams that every text has which contains some characters, in either case.
func OfSubstring(characters []rune) []Trigram {
	var w window
	for _, r := range characters {
		if unichar.ToLower(unichar.ToUpper(r)) == unichar.ToLower(r) {
			w.add(r)
		} else { // such as the final sigma
			w.addUnknown()
		}
	}
	return Distinct(w.found)
}
