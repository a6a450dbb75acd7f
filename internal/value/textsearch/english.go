package textsearch

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"

	"ledgerline/internal/value/unichar"
)

// stopWords are those of PostgreSQL's english, in order.
var stopWords = strings.Fields(`
	a about above after again against all am an and any are as at be because been before being below between both but by can
	did do does doing don down during each few for from further had has have having he her here hers herself him himself his
	how i if in into is it its itself just me more most my myself no nor not now of off on once only or other our ours
	ourselves out over own s same she should so some such t than that the their theirs them themselves then there these they
	this those through to too under until up very was we were what when where which while who whom why will with you your
	yours yourself yourselves`)

// A stemmer remembers the words that it has met lately. Most of a text is a few thousand words, and to stem one takes thirty times as long as to look it up.
type stemmer struct {
	env    snowballstem.Env
	recent [1 << 13]struct{ word, lexeme string }
}

var (
	stemmers    = sync.Pool{New: func() any { return new(stemmer) }}
	stemmerSeed = maphash.MakeSeed()
)

const (
	maxRememberedBytes = 24
	maxStemmedBytes    = 1000 // as in PostgreSQL: anything longer is no word
)

// normalize returns a word's stem, or "" for a stop word.
func (s *stemmer) normalize(word string) string {
	if len(word) > maxRememberedBytes {
		return s.stem(word)
	}
	slot := &s.recent[maphash.String(stemmerSeed, word)%uint64(len(s.recent))]
	if slot.word != word {
		slot.word = strings.Clone(word) // or it would keep its document alive
		slot.lexeme = s.stem(slot.word)
	}
	return slot.lexeme
}

func (s *stemmer) stem(word string) string {
	small := unichar.Lower(word)
	if _, isStop := slices.BinarySearch(stopWords, small); isStop {
		return ""
	} else if len(word) > maxStemmedBytes {
		return small
	}
	s.env.SetCurrent(small)
	english.Stem(&s.env)
	return s.env.Current()
}
