package extsort

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/cockroachdb/crlib/crbytes"

	"ledgerline/internal/storage/spool"
)

// A merge compares offset-value codes (Conner 1977; Do and Graefe 2023). A key's code says in which word it
// first differs from a smaller key, and holds that word. Codes that are relative to the same key order
// as their keys do, unless they are equal. So however long a prefix the keys share, most games of the
// tournament are one comparison of integers.
const (
	codedWords = 1<<(64-wordBits) - 1 // keys that agree in so many words all have the code 0
	codedBytes = codedWords * wordBytes
	firstWord  = codedWords << wordBits // marks the code of a key that differs in its first word
	endedCode  = math.MaxUint64
)

func codeOf(key, smaller []byte) uint64 {
	// Equal words that say that the key goes on are skipped.
	skipped := max(0, min(crbytes.CommonPrefix(key, smaller), len(smaller)-1)) / wordBytes
	if skipped >= codedWords {
		return 0
	}
	return uint64(codedWords-skipped)<<wordBits | wordOf(key[skipped*wordBytes:])
}

// A reader is a position in one run.
type reader struct {
	block                []byte
	keyAt, valueAt, next int    // within block: the parts of the current record, and the record after it
	word                 uint64 // the first of its key
	blocks               run    // not read yet
	buffer               []byte
}

func (r *reader) key() []byte { return r.block[r.keyAt:r.valueAt] }

// A tournament merges runs with a tree of losers (Knuth, volume 3, 5.4.1): one
// comparison for each level, where a heap needs two.
type tournament struct {
	sorter *Sorter
	keys   Range
	// Reader i is leaf len(readers)+i. Some may have no run, so that all leaves are at one depth.
	readers []reader
	losers  []player // for each inner node, from 1, who lost there, with a code relative to who won
	winner  player
	// spent says that the winner's record has been returned, and was the last of its block.
	spent    bool
	previous []byte
}

type player struct {
	code   uint64
	reader int
}

func (s *Sorter) merge(runs []run, keys Range) *Iterator {
	leaves := 1 << bits.Len(uint(len(runs)-1))
	t := &tournament{sorter: s, keys: keys, readers: make([]reader, leaves), losers: make([]player, leaves)}
	for i, run := range runs {
		t.readers[i].blocks = keys.blocksOf(run)
	}
	t.winner = t.play(1)
	return &Iterator{sorter: s, tournament: t}
}

// play fills in the subtree under node, and returns its winner.
func (t *tournament) play(node int) player {
	if leaf := node - len(t.readers); leaf >= 0 {
		return player{t.nextBlock(&t.readers[leaf]), leaf}
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if loser.code == winner.code {
		winner, loser = t.breakTie(winner, loser)
	} else if loser.code < winner.code {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// nextBlock moves a reader to the first record of its next block, and returns that record's code.
func (t *tournament) nextBlock(r *reader) uint64 {
	s, last := t.sorter, r.key()
	t.previous = append(t.previous[:0], last[:min(len(last), codedBytes+1)]...)
	for r.block = nil; len(r.block) == 0; r.blocks = r.blocks[1:] {
		if len(r.blocks) == 0 || s.err != nil {
			return endedCode
		}
		r.block, s.err = s.spool.Get(r.blocks[0].Block, &r.buffer)
		r.block = t.keys.trim(r.block, len(r.blocks) == 1)
	}
	r.keyAt, r.valueAt, r.next = spool.LocateRecord(r.block, 0)
	r.word = wordOf(r.key())
	return codeOf(r.key(), t.previous)
}

// fill stores the next records, and returns how many. It stops before it would read over any of them.
func (t *tournament) fill(keys, values [][]byte) (n int) {
	winner := t.winner
	if t.spent {
		winner.code, t.spent = t.nextBlock(&t.readers[winner.reader]), false
		winner = t.replay(winner)
	}
	for ; n < len(keys) && winner.code != endedCode; winner = t.replay(winner) {
		r := &t.readers[winner.reader]
		keys[n], values[n] = r.key(), r.block[r.valueAt:r.next]
		n++
		if r.next == len(r.block) {
			t.spent = true
			break
		}
		keyAt, valueAt, next := spool.LocateShortRecord(r.block, r.next)
		if next == 0 {
			keyAt, valueAt, next = spool.LocateRecord(r.block, r.next)
		}
		word := wordOf(r.block[keyAt:valueAt])
		winner.code = firstWord | word
		if word == r.word {
			winner.code = codeOf(r.block[keyAt:valueAt], r.key())
		}
		r.keyAt, r.valueAt, r.next, r.word = keyAt, valueAt, next, word
	}
	t.winner = winner
	return n
}

// replay has the last winner's successor play its way up, and returns the new winner.
func (t *tournament) replay(winner player) player {
	losers := t.losers
	for node := uint(winner.reader+len(losers)) / 2; node > 0; node /= 2 {
		rival := losers[node]
		if rival.code == winner.code {
			winner, losers[node] = t.breakTie(winner, rival)
			continue
		}
		// The outcome cannot be predicted, so they swap by a mask, not a branch.
		_, beaten := bits.Sub64(rival.code, winner.code, 0)
		codes, readers := (rival.code^winner.code)&-beaten, (rival.reader^winner.reader)&-int(beaten)
		losers[node], winner = player{rival.code ^ codes, rival.reader ^ readers}, player{winner.code ^ codes, winner.reader ^ readers}
	}
	return winner
}

// breakTie decides between equal codes. It gives equal keys to the older run, which keeps the sort stable.
func (t *tournament) breakTie(a, b player) (winner, loser player) {
	if a.code == endedCode {
		return a, b
	}
	first, second := t.readers[a.reader].key(), t.readers[b.reader].key()
	if order := bytes.Compare(first, second); order > 0 || order == 0 && a.reader > b.reader {
		a, b, first, second = b, a, second, first
	}
	return a, player{codeOf(second, first), b.reader}
}
