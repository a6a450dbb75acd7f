package lexeme

import (
	"cmp"
	"math"
	"slices"

	"ledgerline/internal/base/pgerr"
)

// maxHits bounds the memory of RankCovers, which can grow with the product of both sizes.
const maxHits = 1 << 17

// A hit is a word of the document, with the terms of the query that stand for it.
type hit struct {
	at     Position
	lexeme int
	terms  []*Query
}

func compareHits(a, b hit) int {
	return cmp.Or(a.at.number()-b.at.number(), cmp.Compare(a.at, b.at), a.lexeme-b.lexeme)
}

func (d Document) hits(q *Query) ([]hit, error) {
	var all []hit
	terms := q.terms()
	for t, term := range terms {
		for lexeme, list := range d.find(term) {
			for i := range list.len() {
				if term.accepts(list.at(i)) {
					all = append(all, hit{list.at(i), lexeme, terms[t : t+1 : t+1]})
				}
			}
			if len(all) > maxHits {
				return nil, pgerr.New(pgerr.ProgramLimitExceeded, "a query matches too many words of a document for ts_rank_cd")
			}
		}
	}
	slices.SortFunc(all, compareHits)
	merged := all[:0]
	for _, h := range all {
		if last := len(merged) - 1; last >= 0 && compareHits(merged[last], h) == 0 {
			merged[last].terms = append(merged[last].terms, h.terms...)
		} else {
			merged = append(merged, h)
		}
	}
	return merged, nil
}

// An excerpt is the text of some hits: the positions of each term.
type excerpt map[*Query][]int

func (e excerpt) has(term *Query) bool      { return e[term] != nil }
func (e excerpt) locate(term *Query) places { return places{ends: e[term]} }

// extend adds hits, from one on and in one direction, until they match a query. It returns the last, or -1 if they never do.
func (d Document) extend(q *Query, hits []hit, from, direction int) int {
	e, work := excerpt{}, 32*q.Len()
	for i := from; 0 <= i && i < len(hits); i += direction {
		for _, term := range hits[i].terms {
			if at, found := slices.BinarySearch(e[term], hits[i].at.number()); !found {
				e[term], work = slices.Insert(e[term], at, hits[i].at.number()), work+1
			}
		}
		d.Step(work)
		if holds(e, q) {
			return i
		}
	}
	return -1
}

// RankCovers is ts_rank_cd. It adds up the covers: the shortest runs of words that match the query. Each counts less for other words within it.
func (d Document) RankCovers(q *Query, w Weights, normalization int) (float32, error) {
	hits, err := d.hits(q)
	if len(hits) == 0 {
		return 0, err
	}
	var rank, covers, nearness, previous float64
	for last := d.extend(q, hits, 0, 1); last >= 0; covers++ {
		first, lightness := d.extend(q, hits, last, -1), 0.0
		for _, h := range hits[first : last+1] {
			lightness += 1 / float64(w[h.at.weight()])
		}
		start, end := hits[first].at.number(), hits[last].at.number()
		noise := end - start - (last - first)
		if noise < 0 { // several lexemes share a position
			noise = (last - first) / 2
		}
		rank += float64(last-first+1) / lightness / float64(1+noise)
		middle := float64(start+end) / 2
		if covers > 0 && middle > previous {
			nearness += 1 / (middle - previous)
		}
		previous, hits = middle, hits[first+1:]
		last = d.extend(q, hits, 0, 1)
	}
	words, lexemes, distance := d.Vector.words(), float64(d.Vector.Len()), 1.0
	if nearness > 0 {
		distance = covers / nearness
	}
	for bit, divisor := range [...]float64{math.Log(words + 1), words, distance, lexemes, math.Log2(lexemes + 1)} {
		if normalization&(1<<bit) != 0 {
			rank /= divisor
		}
	}
	if normalization&byItself != 0 {
		rank /= rank + 1
	}
	return float32(rank), nil
}
