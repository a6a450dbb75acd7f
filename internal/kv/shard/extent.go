package shard

import (
	"math"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// fewExtents is how many extents an intent or a read may have, before further ones in the same index are merged.
const fewExtents = 8

// An extent covers the keys of one index whose heads (headOf) lie between two bounds, both included. Spans that
// overlap have extents that do. Extents lie side by side in memory and compare as integers, so a search of all
// of a shard's costs less than a look at one intent.
type extent struct {
	lo, hi uint64
	index  base.IndexID
	owner  *intent // in an intentSet
}

type extents []extent

// with returns extents that also cover a span.
func (es extents) with(s shardapi.Span) extents {
	e := extent{index: s.Index, lo: headOf(s.Start), hi: math.MaxUint64}
	if s.Prefix {
		e.hi = e.lo | e.hi>>(8*len(s.Start))
	} else if len(s.End) > 0 {
		e.hi = max(e.lo, headOf(s.End))
	}
	if len(es) < fewExtents || es[len(es)-1].index != e.index {
		return append(es, e)
	}
	last := &es[len(es)-1]
	last.lo, last.hi = min(last.lo, e.lo), max(last.hi, e.hi)
	return es
}

// withAttempt returns extents that also cover all that an attempt changes or relies on.
func (es extents) withAttempt(a *shardapi.Attempt) extents {
	for w := range a.Writes.All() {
		span, _ := latchSpan(&w)
		es = es.with(span)
	}
	for _, span := range a.Reads {
		es = es.with(span)
	}
	return es
}

func (es extents) overlap(other *extent) bool {
	for i := range es {
		if e := &es[i]; e.index == other.index && e.lo <= other.hi && other.lo <= e.hi {
			return true
		}
	}
	return false
}
