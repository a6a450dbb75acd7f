package textsearch

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"ledgerline/internal/value/datum/lexeme"
)

// A headline is chosen as PostgreSQL 15 chooses it, whose tests of length and whose ties it follows. The candidates
// begin as covers: runs of tokens from one hit to another, which satisfy the query.

// A token is listed once more for each further term that stands for it. Such an echo is not printed, but counts as a word.
type token struct {
	text              string
	kind              kind
	hit, echo, chosen bool
}

func (t token) words() int {
	if t.kind&(isBlank|isTag|isWhole) != 0 {
		return 0
	}
	return 1
}

func (t token) isSought() bool { return t.hit && !t.echo }

type headline struct {
	Analyzer
	style
	query  *lexeme.Query
	tokens []token
	hits   lexeme.Hits
	places []int // of the hits, in tokens
}

// An excerpt is a run of tokens. Its counts are those by which it is judged, and may be off by one.
type excerpt struct{ first, last, words, sought int }

// tokenBytes is what a token takes, in slices that grow, and with an excerpt.
const tokenBytes = 192

// Headline is ts_headline.
func (a Analyzer) Headline(text string, q *lexeme.Query, options string) (string, error) {
	s, err := parseStyle(options)
	if err != nil {
		return "", err
	}
	h := &headline{Analyzer: a, style: s, query: q}
	h.read(text)
	switch {
	case s.maxFragments > 0:
		h.chooseFragments()
	case s.highlightAll:
		h.choose(excerpt{last: len(h.tokens) - 1})
	default:
		h.chooseBest()
	}
	return h.print(), nil
}

func (h *headline) read(text string) {
	position, size := 0, h.query.Len()
	h.tokenize(text, func(text string, k kind, stem string) {
		if k&hasNoLexeme == 0 {
			position++
		}
		var terms []*lexeme.Query
		if stem != "" {
			h.Step(size)
			terms = h.query.TermsFor(stem)
		}
		h.Reserve(tokenBytes * max(len(terms), 1))
		if terms == nil {
			h.tokens = append(h.tokens, token{text: text, kind: k})
		}
		for i, term := range terms {
			h.hits, h.places = append(h.hits, lexeme.Hit{Term: term, Position: lexeme.At(position, 0)}), append(h.places, len(h.tokens))
			h.tokens = append(h.tokens, token{text: text, kind: k, hit: true, echo: i > 0})
		}
	})
}

// covers yields the shortest one from each hit, unless that is very long.
func (h *headline) covers() iter.Seq2[int, int] {
	longest, size := max(10*min(h.maxWords, len(h.tokens)), 100)*max(min(h.maxFragments, len(h.tokens)), 1), h.query.Len()
	return func(yield func(first, last int) bool) {
		for from, first := range h.places {
			for to := from; to < len(h.places) && h.places[to]-first < longest; to++ {
				h.Step(size * (to + 1 - from))
				if h.hits[from : to+1].Satisfy(h.query) {
					if !yield(first, h.places[to]) {
						return
					}
					break
				}
			}
		}
	}
}

// endsBadly reports whether an excerpt should not begin or end with a token.
func (h *headline) endsBadly(i int) bool {
	t := h.tokens[i]
	return !t.isSought() && (t.kind&^isWord != 0 || len(t.text) <= h.shortWord)
}

// count adds a token to an excerpt's counts, or with the sign -1 takes it off.
func (h *headline) count(e *excerpt, i, sign int) {
	h.Step(1)
	e.words += sign * h.tokens[i].words()
	if h.tokens[i].isSought() {
		e.sought += sign
	}
}

// take returns the tokens from first to last, or as many as have a number of words.
func (h *headline) take(first, last, words int) excerpt {
	e := excerpt{first: first, last: first - 1}
	for e.last < last && e.words < words {
		e.last++
		h.count(&e, e.last, 1)
	}
	return e
}

func (h *headline) opening() excerpt { return h.take(0, len(h.tokens)-1, h.minWords) }

// chooseBest prefers an excerpt with all of its cover, then one with more words of the query, and then one that ends well.
func (h *headline) chooseBest() {
	best, bestRank := h.opening(), []int(nil)
	for first, last := range h.covers() {
		e := h.fit(h.take(first, last, h.maxWords), last)
		rank := []int{0, e.sought, 0}
		if e.last >= last {
			rank[0] = 1
		}
		if !h.endsBadly(e.last) {
			rank[2] = 1
		}
		if slices.Compare(rank, bestRank) > 0 {
			best, bestRank = e, rank
		}
	}
	h.choose(best)
}

// fit gives an excerpt a good length and a good end.
func (h *headline) fit(e excerpt, endOfCover int) excerpt {
	if e.words >= h.maxWords { // the search for an end begins at the next token of the cover
		for i := min(e.last+1, endOfCover); e.words > h.minWords && h.endsBadly(i); i-- {
			h.count(&e, i, -1)
			e.last = i - 1
		}
		return e
	}
	isDone := func(end int) bool { return e.words >= h.maxWords || e.words >= h.minWords && !h.endsBadly(end) }
	for e.last+1 < len(h.tokens) && !isDone(e.last) {
		e.last++
		h.count(&e, e.last, 1)
	}
	for done := e.words >= h.minWords; !done && e.first > 0; done = isDone(e.first) {
		e.first--
		h.count(&e, e.first, 1)
	}
	return e
}

func (h *headline) choose(e excerpt) {
	for i := e.first; i <= e.last; i++ {
		h.tokens[i].chosen = !h.tokens[i].echo
	}
}

// chooseFragments takes those with the most words of the query, and among them the shortest, as long as they do not overlap.
func (h *headline) chooseFragments() {
	var candidates, chosen []excerpt
	for first, last := range h.covers() {
		for first <= last {
			h.Reserve(tokenBytes)
			e := h.nextFragment(first, last)
			candidates, first = append(candidates, e), e.last+1
		}
	}
	slices.SortStableFunc(candidates, func(a, b excerpt) int { return cmp.Or(b.sought-a.sought, a.words-b.words) })
	for _, e := range candidates {
		h.Step(len(chosen))
		if len(chosen) < h.maxFragments && !slices.ContainsFunc(chosen, func(c excerpt) bool { return e.first <= c.last && c.first <= e.last }) {
			e = h.widen(e)
			h.choose(e)
			chosen = append(chosen, e)
		}
	}
	if chosen == nil {
		h.choose(h.opening())
	}
}

// nextFragment returns the beginning of what is left of a cover, from one word of the query to another.
func (h *headline) nextFragment(first, last int) excerpt {
	for first < last && !h.tokens[first].isSought() {
		first++
	}
	e := h.take(first, last, h.maxWords)
	if e.last+1 >= last {
		e.last = last
		return e
	}
	for e.last++; !h.tokens[e.last].isSought(); e.last-- {
		e.words -= h.tokens[e.last].words()
		if e.last == first {
			break
		}
	}
	return e
}

// widen adds context on both sides, up to a fragment that is chosen already.
func (h *headline) widen(core excerpt) excerpt {
	e := core
	for e.first > 0 && e.words-core.words < (h.maxWords-core.words)/2 && !h.tokens[e.first-1].chosen {
		e.first--
		h.count(&e, e.first, 1)
	}
	for ; e.first < core.first && h.endsBadly(e.first); e.first++ {
		h.count(&e, e.first, -1)
	}
	for e.last+1 < len(h.tokens) && e.words < h.maxWords && !h.tokens[e.last+1].chosen {
		e.last++
		h.count(&e, e.last, 1)
	}
	for e.last > core.last && h.endsBadly(e.last) {
		e.last--
	}
	return e
}

func (h *headline) print() string {
	var out strings.Builder
	write := func(texts ...string) {
		for _, text := range texts {
			h.Reserve(2 * len(text))
			out.WriteString(text)
		}
	}
	begun, within := false, false
	for _, t := range h.tokens {
		if t.echo {
			continue
		}
		if t.chosen && begun && !within {
			write(h.delimiter)
		}
		begun, within = begun || t.chosen, t.chosen
		switch {
		case !t.chosen, t.kind&isWhole != 0:
		case t.kind == isTag && !h.highlightAll:
			write(" ")
		case t.hit:
			write(h.startSel, t.text, h.stopSel)
		default:
			write(t.text)
		}
	}
	return out.String()
}
