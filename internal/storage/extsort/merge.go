package extsort

import (
	"bytes"
	"math"
	"math/bits"

	"ledgerline/internal/storage/spool"
)

// A reader is a position in one run.
type reader struct {
	word       uint64 // of key after the shared prefix, or above every word once the run has ended
	record     []byte
	key, value []byte // within record
	ended      bool
	rest       []byte // of the current block
	blocks     run    // not read yet
	keys       *Range
	buffer     []byte
}

func (r *reader) advance(s *Sorter) {
	if len(r.rest) == 0 && !r.nextBlock(s) {
		r.word, r.key, r.ended = math.MaxUint64, nil, true
		return
	}
	key, value, rest := spool.CutRecord(r.rest)
	r.record, r.key, r.value, r.rest = r.rest[:len(r.rest)-len(rest)], key, value, rest
	r.word = wordOf(r.key[len(s.shared):])
}

func (r *reader) nextBlock(s *Sorter) bool {
	for len(r.rest) == 0 && len(r.blocks) > 0 && s.err == nil {
		r.rest, s.err = s.spool.Get(r.blocks[0].Block, &r.buffer)
		r.blocks = r.blocks[1:]
		r.rest = r.keys.trim(r.rest, len(r.blocks) == 0)
	}
	return len(r.rest) > 0
}

// A tournament merges runs with a tree of losers (Knuth, volume 3, 5.4.1): one
// comparison for each level, where a heap needs two.
type tournament struct {
	sorter  *Sorter
	readers []reader // reader i is leaf len(readers)+i
	losers  []player // for each inner node, from 1, who lost there
	winner  int      // -1 before the first record
}

// A player carries its reader's word, so that most games look at nothing else.
type player struct {
	word   uint64
	reader int
}

func (s *Sorter) merge(runs []run, keys Range) *Iterator {
	t := &tournament{sorter: s, readers: make([]reader, len(runs)), losers: make([]player, len(runs)), winner: -1}
	for i := range t.readers {
		t.readers[i].blocks, t.readers[i].keys = keys.blocksOf(runs[i]), &keys
		t.readers[i].advance(s)
	}
	return &Iterator{sorter: s, tournament: t}
}

// next returns the reader that holds the next record.
func (t *tournament) next() *reader {
	if t.winner < 0 {
		t.winner = t.play(1).reader
		return &t.readers[t.winner]
	}
	t.readers[t.winner].advance(t.sorter)
	winner := player{t.readers[t.winner].word, t.winner}
	for node := uint(t.winner+len(t.readers)) / 2; node > 0; node /= 2 {
		rival := &t.losers[node]
		// The outcome cannot be predicted, so they swap by a mask, not a branch.
		_, beaten := bits.Sub64(rival.word, winner.word, 0)
		if rival.word == winner.word && t.breakTie(rival.reader, winner.reader) {
			beaten = 1
		}
		words, readers := (rival.word^winner.word)&-beaten, (rival.reader^winner.reader)&-int(beaten)
		rival.word, rival.reader = rival.word^words, rival.reader^readers
		winner.word, winner.reader = winner.word^words, winner.reader^readers
	}
	t.winner = winner.reader
	return &t.readers[t.winner]
}

// play fills in the subtree under node, and returns its winner.
func (t *tournament) play(node int) player {
	if leaf := node - len(t.readers); leaf >= 0 {
		return player{t.readers[leaf].word, leaf}
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if loser.word < winner.word || loser.word == winner.word && t.breakTie(loser.reader, winner.reader) {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// breakTie gives equal keys to the older run, which keeps the sort stable.
func (t *tournament) breakTie(i, j int) bool {
	order := bytes.Compare(t.readers[i].key, t.readers[j].key)
	return order < 0 || order == 0 && i < j
}
