package extsort

import (
	"bytes"
	"math"

	"ledgerline/internal/spool"
)

// A reader is a position in one run.
type reader struct {
	word       uint64 // of key, or above every word once the run has ended
	key, value []byte
	ended      bool
	rest       []byte // of the current block
	blocks     run    // not read yet
	buffer     []byte
}

func (r *reader) advance(s *Sorter) {
	if len(r.rest) == 0 && !r.nextBlock(s) {
		r.word, r.key, r.ended = math.MaxUint64, nil, true
		return
	}
	r.key, r.value, r.rest = spool.CutRecord(r.rest)
	r.word = wordOf(r.key)
}

func (r *reader) nextBlock(s *Sorter) bool {
	if len(r.blocks) == 0 || s.err != nil {
		return false
	}
	r.rest, s.err = s.spool.Get(r.blocks[0], &r.buffer)
	r.blocks = r.blocks[1:]
	return s.err == nil
}

// A tournament merges runs with a tree of losers (Knuth, volume 3, 5.4.1): one
// comparison for each level, where a heap needs two.
type tournament struct {
	sorter  *Sorter
	readers []reader // reader i is leaf len(readers)+i
	losers  []int    // for each inner node, from 1, the reader that lost there
	winner  int      // -1 before the first record
}

func (s *Sorter) merge(runs []run) *Iterator {
	t := &tournament{sorter: s, readers: make([]reader, len(runs)), losers: make([]int, len(runs)), winner: -1}
	for i := range t.readers {
		t.readers[i].blocks = runs[i]
		t.readers[i].advance(s)
	}
	return &Iterator{sorter: s, tournament: t}
}

// next returns the reader that holds the next record.
func (t *tournament) next() *reader {
	if t.winner < 0 {
		t.winner = t.play(1)
		return &t.readers[t.winner]
	}
	winner := t.winner
	t.readers[winner].advance(t.sorter)
	for node := (winner + len(t.readers)) / 2; node > 0; node /= 2 {
		if rival := t.losers[node]; t.before(rival, winner) {
			t.losers[node], winner = winner, rival
		}
	}
	t.winner = winner
	return &t.readers[winner]
}

// play fills in the subtree under node, and returns its winner.
func (t *tournament) play(node int) int {
	if node >= len(t.readers) {
		return node - len(t.readers)
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.before(loser, winner) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

func (t *tournament) before(i, j int) bool {
	if a, b := t.readers[i].word, t.readers[j].word; a != b {
		return a < b
	}
	return t.breakTie(i, j)
}

// breakTie gives equal keys to the older run, which keeps the sort stable.
func (t *tournament) breakTie(i, j int) bool {
	order := bytes.Compare(t.readers[i].key, t.readers[j].key)
	return order < 0 || order == 0 && i < j
}
