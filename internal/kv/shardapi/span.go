package shardapi

import (
	"bytes"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A Span is a range of one index's keys: those in [Start, End), where an empty
// End is open, or with Prefix those that begin with Start. No key is a prefix
// of another, so a single key is a prefix span too.
type Span struct {
	Index      base.IndexID
	Prefix     bool
	Start, End []byte
}

// Wire implements wire.Message.
func (s *Span) Wire(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	c.Bool(&s.Prefix)
	c.Bytes(&s.Start)
	c.Bytes(&s.End)
}

// PrefixSpan returns the span of the keys that begin with prefix.
func PrefixSpan(index base.IndexID, prefix []byte) Span {
	return Span{Index: index, Prefix: true, Start: prefix}
}

// Precedes reports whether every key of s sorts before every key of other.
func (s Span) Precedes(other Span) bool {
	switch {
	case s.Index != other.Index:
		return s.Index < other.Index
	case s.Prefix:
		return bytes.Compare(s.Start, other.Start) < 0 && !bytes.HasPrefix(other.Start, s.Start)
	default:
		return len(s.End) > 0 && bytes.Compare(s.End, other.Start) <= 0
	}
}

// Contains reports whether a key of the span's index lies in it.
func (s Span) Contains(key []byte) bool {
	limit := s.Limit()
	return bytes.Compare(s.Start, key) <= 0 && (limit == nil || bytes.Compare(key, limit) < 0)
}

// Scan returns a cursor over the span as of a timestamp.
func (s Span) Scan(reader *store.Reader, at base.Timestamp) *store.Cursor {
	return reader.Scan(s.Index, s.Start, s.Limit(), at, false)
}

// Limit returns the span's exclusive upper bound, or nil if it has none.
func (s Span) Limit() []byte {
	if !s.Prefix {
		if len(s.End) == 0 {
			return nil
		}
		return s.End
	}
	for i, b := range slices.Backward(s.Start) {
		if b != 0xff {
			return append(s.Start[:i:i], b+1)
		}
	}
	return nil
}
