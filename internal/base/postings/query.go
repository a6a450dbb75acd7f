// Package postings searches inverted indexes. An entry of such an index is a token followed by the key
// of a row, so the entries of one token, its posting list, are in the order of their rows. A Query combines
// such lists, and a Matcher walks them side by side, skipping what cannot match.
//
//	q := postings.And(postings.Token(index, red), postings.Or(postings.Token(index, small), postings.Token(index, large)))
//	m, err := postings.NewMatcher(q, source, rows, reverse)
//
// Invariants:
//   - No token is a prefix of another, and neither is a row's key.
//   - A Matcher gives each matching row once, in order. One step does bounded work for each token.
package postings

import (
	"iter"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// MaxTokens bounds a Query, each of whose tokens takes a buffer at every shard. It also bounds its depth.
const MaxTokens = 4096

// A Query is a set of rows. A nil one is all of them.
type Query struct {
	// A leaf has the rows with a token or, if it is Partial, with any token that begins so.
	// A Partial one may have others too.
	Index   base.IndexID
	Token   []byte
	Partial bool

	// Any other has the rows that are in at least so many of its parts.
	Least int
	Parts []*Query
}

// Token returns the rows that have a token.
func Token(index base.IndexID, token []byte) *Query { return &Query{Index: index, Token: token} }

// And returns the rows that are in every part.
func And(parts ...*Query) *Query { return AtLeast(len(parts), parts...) }

// Or returns the rows that are in any part, and so none if there are no parts.
func Or(parts ...*Query) *Query { return AtLeast(1, parts...) }

// AtLeast returns the rows that are in so many of the parts.
func AtLeast(least int, parts ...*Query) *Query {
	q := &Query{Least: least}
	for _, part := range parts {
		if part == nil {
			q.Least--
		} else if !part.IsEmpty() {
			q.Parts = append(q.Parts, part)
		}
	}
	switch {
	case q.Least <= 0:
		return nil
	case q.Least > len(q.Parts):
		return &Query{Least: 1}
	case len(q.Parts) == 1:
		return q.Parts[0]
	}
	return q
}

// IsEmpty reports whether q has no rows, whatever the indexes hold.
func (q *Query) IsEmpty() bool { return q != nil && q.Least > len(q.Parts) }

func (q *Query) isLeaf() bool { return q.Least == 0 }

// Leaves yields the parts of q that name a token.
func (q *Query) Leaves() iter.Seq[*Query] {
	return func(yield func(*Query) bool) { q.walk(yield) }
}

func (q *Query) walk(yield func(*Query) bool) bool {
	if q == nil {
		return true
	} else if q.isLeaf() {
		return yield(q)
	}
	return !slices.ContainsFunc(q.Parts, func(part *Query) bool { return !part.walk(yield) })
}

// Tokens counts the leaves.
func (q *Query) Tokens() (count int) {
	for range q.Leaves() {
		count++
	}
	return count
}

// Wire implements wire.Message.
func (q *Query) Wire(c *wire.Codec) { q.wire(c, 0) }

func (q *Query) wire(c *wire.Codec, depth int) {
	wire.Int(c, &q.Least)
	switch {
	case depth > MaxTokens, q.Least < 0:
		c.Fail()
	case q.isLeaf():
		wire.Uint(c, &q.Index)
		c.Bytes(&q.Token)
		c.Bool(&q.Partial)
	default:
		wire.Slice(c, &q.Parts, func(c *wire.Codec, part **Query) {
			if c.Decoding() {
				*part = new(Query)
			}
			(*part).wire(c, depth+1)
		})
	}
}
