// Package lexeme has the values of text search: a Vector (tsvector) lists the normalized words of a
// document, its lexemes, with their positions, and a Query (tsquery) is a condition on them. It reads and
// prints both (scanner.go, vector_text.go, query_text.go), matches them (match.go) and ranks the match (rank.go).
// Package textsearch makes them from text.
//
// Both are stored in PostgreSQL's binary format, in which equal values have equal bytes. Only the Parse
// functions take input that may be malformed.
package lexeme

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"ledgerline/internal/base/pgerr"
)

// These limits are PostgreSQL's.
const (
	MaxBytes     = 2046      // of one lexeme
	MaxPosition  = 1<<14 - 1 // later words all have this one
	MaxPositions = 256       // of one lexeme

	maxVectorBytes = 1<<20 - 1
)

var errBinary = pgerr.New(pgerr.InvalidBinaryRepresentation, "incorrect binary data format for a value of text search")

// A Weight marks the part of a document that a word is in: from 0 for D, the default, to 3 for A.
type Weight uint16

// WeightNamed reads a letter in either case.
func WeightNamed(letter byte) (Weight, bool) {
	at := strings.IndexByte("DCBAdcba", letter)
	return Weight(at % 4), at >= 0
}

func (w Weight) letter() byte { return "DCBA"[w] }

// A Position is the number of a word in its document, with its Weight in the top bits.
type Position uint16

// At returns a position. A number that is too large is cut down.
func At(number int, w Weight) Position { return Position(min(number, MaxPosition)) | Position(w)<<14 }

func (p Position) number() int    { return int(p & MaxPosition) }
func (p Position) weight() Weight { return Weight(p >> 14) }

// positions are those of one lexeme, in order, in two bytes each.
type positions string

func (p positions) len() int          { return len(p) / 2 }
func (p positions) at(i int) Position { return Position(p[2*i])<<8 | Position(p[2*i+1]) }

// A Vector is the count of its lexemes, and then each of them in order: its text, a zero byte, and the count and list of its positions.
type Vector string

const countBytes = 4

// Len returns the number of lexemes.
func (v Vector) Len() int { return int(binary.BigEndian.Uint32([]byte(v[:countBytes]))) }

func (v Vector) all(yield func(string, positions) bool) {
	for rest := string(v[countBytes:]); rest != ""; {
		end := strings.IndexByte(rest, 0)
		next := end + 3 + 2*int(positions(rest[end+1:]).at(0))
		if !yield(rest[:end], positions(rest[end+3:next])) {
			return
		}
		rest = rest[next:]
	}
}

// Lexemes yields them in order.
func (v Vector) Lexemes() iter.Seq[string] {
	return func(yield func(string) bool) { v.all(func(text string, _ positions) bool { return yield(text) }) }
}

// A Word is one occurrence of a lexeme. Its position is 0 if that is not known.
type Word struct {
	Text     string
	Position Position
}

// NewVector returns the vector of some words, which it reorders. It keeps so many of each lexeme's first positions.
func NewVector(words []Word, maxPositions int) (Vector, error) {
	slices.SortFunc(words, func(a, b Word) int {
		if order := strings.Compare(a.Text, b.Text); order != 0 {
			return order
		}
		return cmp.Or(a.Position.number()-b.Position.number(), cmp.Compare(b.Position, a.Position))
	})
	out := make([]byte, countBytes, countBytes+12*len(words))
	var lexemes, size, countAt, count, last int
	for i, word := range words {
		if i == 0 || word.Text != words[i-1].Text {
			if len(word.Text) > MaxBytes {
				return "", pgerr.New(pgerr.ProgramLimitExceeded, "word is too long (%d bytes, max %d bytes)", len(word.Text), MaxBytes).AsInPostgres()
			}
			out = append(append(out, word.Text...), 0, 0, 0)
			lexemes, size, countAt, count, last = lexemes+1, size+len(word.Text), len(out)-2, 0, 0
		}
		if word.Position.number() > last && count < maxPositions {
			out, size, count, last = binary.BigEndian.AppendUint16(out, uint16(word.Position)), size+2, count+1, word.Position.number()
			binary.BigEndian.PutUint16(out[countAt:], uint16(count))
		}
	}
	if size > maxVectorBytes {
		return "", pgerr.New(pgerr.ProgramLimitExceeded, "string is too long for tsvector (%d bytes, max %d bytes)", size, maxVectorBytes)
	}
	binary.BigEndian.PutUint32(out, uint32(lexemes))
	return Vector(out), nil
}

// appendWords is the inverse of NewVector.
func (v Vector) appendWords(words []Word) []Word {
	for text, list := range v.all {
		if list == "" {
			words = append(words, Word{Text: text})
		}
		for i := range list.len() {
			words = append(words, Word{text, list.at(i)})
		}
	}
	return words
}

// edit returns the vector of the words that change keeps.
func (v Vector) edit(change func(*Word) (keep bool)) Vector {
	words := v.appendWords(nil)
	kept := words[:0]
	for i := range words {
		if change(&words[i]) {
			kept = append(kept, words[i])
		}
	}
	v, _ = NewVector(kept, MaxPositions) // it has not grown
	return v
}

// Strip returns v without positions.
func (v Vector) Strip() Vector { return v.edit(func(w *Word) bool { w.Position = 0; return true }) }

// Delete returns v without some lexemes.
func (v Vector) Delete(chosen func(lexeme string) bool) Vector {
	return v.edit(func(w *Word) bool { return !chosen(w.Text) })
}

// WithWeight gives a weight to all the positions of some lexemes.
func (v Vector) WithWeight(weight Weight, chosen func(lexeme string) bool) Vector {
	return v.edit(func(w *Word) bool {
		if w.Position != 0 && chosen(w.Text) {
			w.Position = At(w.Position.number(), weight)
		}
		return true
	})
}

// Concat returns the vector of one document followed by another.
func (v Vector) Concat(next Vector) (Vector, error) {
	words, last := v.appendWords(nil), 0
	for _, word := range words {
		last = max(last, word.Position.number())
	}
	first := len(words)
	words = next.appendWords(words)
	for i := first; i < len(words); i++ {
		if p := &words[i].Position; *p != 0 {
			*p = At(last+p.number(), p.weight())
		}
	}
	return NewVector(words, MaxPositions)
}

// A binaryReader reads a client's value. Once it has failed, it reads zeros.
type binaryReader struct {
	rest   string
	failed bool
}

func (r *binaryReader) number(size int) (n int) {
	r.failed = r.failed || len(r.rest) < size
	if r.failed {
		return 0
	}
	for i := range size {
		n = n<<8 | int(r.rest[i])
	}
	r.rest = r.rest[size:]
	return n
}

func (r *binaryReader) lexeme() (text string) {
	text, rest, found := strings.Cut(r.rest, "\x00")
	r.rest, r.failed = rest, r.failed || !found || text == "" || len(text) > MaxBytes || !utf8.ValidString(text)
	return text
}

// ParseBinaryVector reads PostgreSQL's binary format.
func ParseBinaryVector(data string) (Vector, error) {
	r := binaryReader{rest: data}
	var words []Word
	for lexemes := r.number(countBytes); lexemes > 0 && !r.failed; lexemes-- {
		text := r.lexeme()
		words = append(words, Word{Text: text})
		for count := r.number(2); count > 0 && !r.failed; count-- {
			words = append(words, Word{text, Position(r.number(2))})
		}
	}
	if r.failed || r.rest != "" {
		return "", errBinary
	}
	return NewVector(words, MaxPositions)
}
