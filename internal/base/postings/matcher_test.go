package postings

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

const rowIndex, tokenIndex = 0, 1

type entry struct {
	key  []byte
	live bool
}

// A memory holds the two indexes, each in order.
type memory [2][]entry

func (m *memory) Read(index base.IndexID, start, end []byte, reverse bool, limit int, visit func([]byte, bool)) error {
	from, to := m.find(index, start), m.find(index, end)
	for i := range min(to-from, limit) {
		e := m[index][from+i]
		if reverse {
			e = m[index][to-1-i]
		}
		visit(e.key, e.live)
	}
	return nil
}

func (m *memory) find(index base.IndexID, key []byte) int {
	at, _ := slices.BinarySearchFunc(m[index], key, func(e entry, key []byte) int { return bytes.Compare(e.key, key) })
	return at
}

// rowKey returns keys of several lengths.
func rowKey(row int) []byte { return fmt.Appendf(nil, "%06d%s", row, "xx"[:row%3]) }

func tokenKey(token int) []byte { return fmt.Appendf(nil, "t%d\x00", token) }

const tokenCount = 13

func randomQuery(r *rand.Rand, depth int) (_ *Query, holds func(tokens []int) bool) {
	if token := r.IntN(tokenCount + 1); depth == 0 || r.IntN(3) == 0 {
		q := Token(tokenIndex, tokenKey(token))
		q.Partial = r.IntN(4) == 0
		if q.Partial {
			q.Token = bytes.TrimSuffix(q.Token, []byte{0})
		}
		return q, func(tokens []int) bool {
			return slices.ContainsFunc(tokens, func(t int) bool { return bytes.HasPrefix(tokenKey(t), q.Token) })
		}
	}
	parts := make([]*Query, r.IntN(5))
	tests, least := make([]func([]int) bool, len(parts)), min(1+r.IntN(3), len(parts))
	for i := range parts {
		parts[i], tests[i] = randomQuery(r, depth-1)
	}
	return AtLeast(least, parts...), func(tokens []int) bool {
		return len(slices.DeleteFunc(slices.Clone(tests), func(test func([]int) bool) bool { return !test(tokens) })) >= least
	}
}

// TestMatcherFindsWhatAScanWould reads in both directions, between any bounds, over deleted entries, and in pages that end at any step.
func TestMatcherFindsWhatAScanWould(t *testing.T) {
	r, source, rows := rand.New(rand.NewPCG(1, 0)), new(memory), make([][]int, 300)
	for row := range rows {
		source[rowIndex] = append(source[rowIndex], entry{rowKey(row), true})
		for token := range tokenCount {
			if live := r.IntN(4) > 0 && row/30 != token; r.IntN(1+token*token/3) == 0 {
				source[tokenIndex] = append(source[tokenIndex], entry{append(tokenKey(token), rowKey(row)...), live})
				if live {
					rows[row] = append(rows[row], token)
				}
			}
		}
	}
	slices.SortFunc(source[tokenIndex], func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	for range 400 {
		q, holds := randomQuery(r, 3)
		if sent := q; sent != nil {
			q = new(Query)
			if wire.Unmarshal(wire.Marshal(sent), q) != nil {
				t.Fatalf("%+v does not survive its encoding", sent)
			}
		}
		bounds, from, to, reverse := Rows{Index: rowIndex}, 0, len(rows), r.IntN(2) == 0
		if r.IntN(2) == 0 {
			from, to = r.IntN(150), r.IntN(len(rows))
			bounds.Start, bounds.End = rowKey(from), rowKey(to)
		}
		var want []string
		for row := from; row < to; row++ {
			if holds(rows[row]) {
				want = append(want, string(rowKey(row)))
			}
		}
		if reverse {
			slices.Reverse(want)
		}
		if got := readPages(t, q, source, bounds, reverse, 1+r.IntN(200)); !slices.Equal(got, want) {
			t.Fatalf("%+v, reverse %v:\n got %v\nwant %v", q, reverse, got, want)
		}
	}
}

func readPages(t *testing.T, q *Query, source Source, bounds Rows, reverse bool, steps int) (found []string) {
	for {
		m, err := NewMatcher(q, source, bounds, reverse)
		for i := 0; i < steps && err == nil && !m.Done(); i++ {
			var row []byte
			row, err = m.Step()
			if row != nil {
				found = append(found, string(row))
			}
		}
		switch {
		case err != nil:
			t.Fatal(err)
		case m.Done():
			return found
		case reverse:
			bounds.End = m.Resume()
		default:
			bounds.Start = m.Resume()
		}
	}
}

func TestRareTokenLeadsAnIntersection(t *testing.T) {
	const rows, apart = 100_000, 5000
	source := new(memory)
	for token, step := range []int{1, 2, apart} {
		for row := 0; row < rows; row += step {
			source[tokenIndex] = append(source[tokenIndex], entry{append(tokenKey(token), rowKey(row)...), true})
		}
	}
	m, _ := NewMatcher(And(Token(tokenIndex, tokenKey(0)), Token(tokenIndex, tokenKey(1)), Token(tokenIndex, tokenKey(2))), source, Rows{}, false)
	found := 0
	for !m.Done() {
		if row, _ := m.Step(); row != nil {
			found++
		}
	}
	if found != rows/apart || m.Examined > 20*found {
		t.Errorf("found %d rows in %d entries", found, m.Examined)
	}
}

func TestPrefixOfTooManyTokensGivesEveryRow(t *testing.T) {
	source := new(memory)
	for row := range 2 * maxExpansion {
		source[rowIndex] = append(source[rowIndex], entry{rowKey(row), true})
		source[tokenIndex] = append(source[tokenIndex], entry{append(tokenKey(10_000+row), rowKey(row)...), true})
	}
	if got := readPages(t, &Query{Index: tokenIndex, Token: []byte("t"), Partial: true}, source, Rows{}, false, 1000); len(got) != 2*maxExpansion {
		t.Errorf("found %d rows", len(got))
	}
}
