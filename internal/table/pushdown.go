package table

import (
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/value/expr"
)

// maxPushdownBytes bounds the expressions that a scan sends to the shards. Every
// stream of a round is sent a copy. Larger ones are evaluated at the gateway.
func (s *Statement) maxPushdownBytes(scan *Scan) int {
	const perRound, least = 8 << 20, 32 << 10
	streams := min(len(scan.Ranges)*s.txn.db.Shards(), maxStreams)
	return max(perRound/max(streams, 1), least)
}

// pushDown returns the pushdown for a scan, nil if the shards have nothing to
// do, and the part of the filter that is left to the gateway.
func (p path) pushDown(maxBytes int) (encoded []byte, rest *expr.Expr) {
	pushed := p.Filter
	if !p.covered && !p.index.Covers(p.Filter.Columns()) {
		var inIndex, inTable []*expr.Expr
		for _, conjunct := range p.Filter.Conjuncts() {
			if p.index.Covers(conjunct.Columns()) && !conjunct.MayFail() { // one that is left behind may be its guard
				inIndex = append(inIndex, conjunct)
			} else {
				inTable = append(inTable, conjunct)
			}
		}
		pushed, rest = expr.NewAnd(inIndex...), expr.NewAnd(inTable...)
	}
	if pushed.Size() > maxBytes {
		return nil, p.Filter
	}
	// Encoding a row again pays only if most of it is left behind.
	if p.index == p.table.Primary && !p.whole() && (p.Top != nil || 2*len(p.Columns) <= len(p.table.Columns)) {
		return pushdown.FilterAndTrim(p.table, p.index, pushed, p.Columns, p.Top), rest
	}
	if pushed == nil {
		return nil, rest
	}
	return pushdown.Filter(p.table, p.index, pushed), rest
}
