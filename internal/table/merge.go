package table

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/kv/txn"
)

const (
	// One round of requests may bring back this much, from however many shards:
	// the least at first, and then as much as the node's scanMemory allows. A scan
	// holds about two rounds, with the one that it reads ahead, each page of which may run over its share by one row.
	minRoundBytes, maxRoundBytes = 64 << 10, 4 << 20

	// maxPageBytes keeps one reply from holding up others on its connection.
	maxPageBytes = 512 << 10

	// maxPageEntries bounds a page of tiny entries, whose headers outweigh them.
	maxPageEntries = 8192

	// maxStreams bounds the streams of a wave, except that one span always
	// fits, on however many shards it lies.
	maxStreams = 256

	// minSlack is the least by which a page may run over its share before the scan has memory for that.
	minSlack = 8 << 10

	// firstFanOut is how many shards an unordered scan with a limit asks first.
	firstFanOut = 4

	// growth is the factor by which pages, batches and fan-out grow when a scan
	// turns out longer than was hoped.
	growth = 4

	// minGrownLimit is the number of entries up to which a round grows, however few have been taken.
	minGrownLimit = 64
)

// A mergeSource streams an index's stored entries from the shards.
//
// It takes the spans in waves, in key order. Each span of a wave makes one
// stream for each of its shards. A round asks several streams for a page each,
// with one call to each node. In an ordered scan the streams are merged.
type mergeSource struct {
	statement *Statement
	request   txn.Scan // what the requests have in common
	ordered   bool
	secondary bool
	lookup    lookupPath
	spans     []span    // not yet in a wave, in the order of the scan
	windower  *windower // cuts them further; may be nil

	streams []*stream // of this wave, unfinished; a heap if ordered and primed
	primed  bool      // every stream has an entry waiting
	limit   int       // the number of entries hoped for from the next round
	wanted  int       // the scan's Limit
	given   int       // entries so far
	fanOut  int       // streams in the next round of an unordered scan
	widest  int       // what fanOut grows to
	bytes   int       // that the last round was allowed
	long    bool      // it counts in the node's scanMemory
	repeats bool      // the next round asks again for pages that were withheld
	grouped bool      // its pages hold groups, and have a bound of their own

	certain  int64     // see Scan
	asked    []*stream // in the latest round
	requests []txn.Scan
	ahead    *txn.ScanAhead // if that round is still under way

	wide wideRows // covers the sum of its streams' wide
	out  []txn.Entry

	// Storage for a scan of one stream, which saves allocations.
	firstStream              [1]stream
	firstStreams, firstAsked [1]*stream
	firstRequest             [1]txn.Scan
}

// A stream is one span on one shard.
type stream struct {
	shard      base.ShardID
	start, end []byte   // what is left to ask for
	keys       [][]byte // see txn.Scan; only for the first page
	done       bool     // nothing is
	asked      bool     // at least once
	entries    []txn.Entry
	lowWater   int  // with no more entries than this, it joins the next round
	keepsUp    bool // it had no more than that when its last page came
	wide       int  // by how much its last page ran over its share, or the size of that page if it was withheld
}

func (s *Statement) newMergeSource(p path, spans []span, pushdown []byte) *mergeSource {
	m := &mergeSource{
		statement: s, request: txn.Scan{Index: p.index.ID, Reverse: p.Reverse, Pushdown: pushdown, Search: p.search},
		ordered: p.Ordered || p.Reverse, spans: spans, limit: maxRoundEntries, fanOut: maxFanOut, widest: maxFanOut,
		secondary: !p.index.Primary || p.search != nil, windower: s.newWindower(p), wide: wideRows{txn: s.txn}, certain: p.Certain,
	}
	m.request.Count, m.streams = pushdown != nil, m.firstStreams[:0]
	m.request.SkipsOverdue = s.skipsOverdue(p.Scan)
	if p.Reverse && len(spans) > 1 || m.windower != nil {
		m.spans = slices.Clone(spans)
	}
	if p.Reverse {
		slices.Reverse(m.spans)
	}
	if !p.covered {
		m.lookup = lookupPath{p.table, p.index}
	}
	if p.Limit > 0 {
		m.wanted, m.limit, m.fanOut = int(p.Limit), int(min(p.Limit, maxRoundEntries)), firstFanOut
	}
	return m
}

// Upper bounds for the limit and the fan-out, which grow from round to round.
const (
	maxRoundEntries = 32 << 10
	maxFanOut       = 1024
)

func (m *mergeSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	m.out = m.out[:0]
	for {
		if len(m.out) == 0 && len(m.streams) == 1 && len(m.streams[0].entries) > 0 { // nothing to merge, so nothing to copy
			taken := m.streams[0].take(limit)
			m.streams, m.primed = slices.DeleteFunc(m.streams, (*stream).finished), false
			m.given += len(taken)
			return taken, nil
		}
		if m.ordered {
			m.takeInOrder(limit)
		} else {
			m.takeAny(limit)
		}
		if len(m.out) > 0 && !m.mayGather(limit) {
			m.given += len(m.out)
			return m.out, nil
		}
		if len(m.streams) == 0 {
			if err := m.startWave(ctx); err != nil {
				m.releaseMemory()
				return nil, err
			}
			if len(m.streams) == 0 {
				m.releaseMemory()
				m.given += len(m.out)
				return m.out, nil
			}
		}
		if err := m.round(ctx); err != nil {
			return nil, err
		}
	}
}

// mayGather reports whether a batch that has used its wave up should wait for the next wave's entries. A wave of short
// spans finds few, and each batch then costs a round trip for its rows, and one to every shard in turn for its locks.
func (m *mergeSource) mayGather(limit int) bool {
	return len(m.streams) == 0 && len(m.spans) > 0 && len(m.out) < limit && int64(m.given+limit) <= m.certain &&
		m.statement.work.limit == 0 && (&txn.Page{Entries: m.out}).Size() < minRoundBytes
}

// startWave makes streams of the next spans, if there are any. A wave ends with a window that is not the last of its span.
func (m *mergeSource) startWave(ctx context.Context) (err error) {
	for more := false; !more && len(m.spans) > 0 && len(m.streams) < maxStreams; {
		span := m.spans[0]
		if m.windower != nil {
			if span, more, err = m.windower.cut(ctx, &m.spans[0]); err != nil {
				return err
			}
		}
		if !more {
			take(&m.spans, 1)
		}
		m.addStreams(span)
	}
	return nil
}

// addStreams adds a stream on each live shard that has the keys of one of a span's shards.
func (m *mergeSource) addStreams(s span) {
	layout, shards, keys := m.statement.txn.db.txns.Layout(), s.shards, make([][]byte, 0, len(s.keys))
	if shards == nil {
		shards = layout.Live()
	}
	shards = layout.Current(shards)
	added := m.firstStream[:]
	if len(shards) != 1 || len(m.streams) > 0 {
		added = make([]stream, len(shards))
	}
	m.streams = slices.Grow(m.streams, len(shards))
	for i, shard := range shards {
		if s.keys != nil {
			keys = s.keysIn(keys[len(keys):], layout.Range(shard))
		}
		added[i] = stream{shard: shard, start: s.start, end: s.end, keys: keys}
		m.streams = append(m.streams, &added[i])
	}
}

// followSplits ends the streams of the shards that have been split, and lets their children go on
// from the same key.
func (m *mergeSource) followSplits() {
	layout := m.statement.txn.db.txns.Layout()
	for _, s := range m.streams {
		if !s.done && layout.IsRetired(s.shard) {
			s.done = true
			m.addStreams(span{start: s.start, end: s.end, shards: []base.ShardID{s.shard}})
		}
	}
	m.streams, m.primed = slices.DeleteFunc(m.streams, (*stream).finished), false
}

// takeAny moves waiting entries to out, stream by stream.
func (m *mergeSource) takeAny(limit int) {
	for _, s := range m.streams {
		if len(m.out) == limit {
			break
		}
		m.out = append(m.out, s.take(limit-len(m.out))...)
	}
	m.streams = slices.DeleteFunc(m.streams, (*stream).finished)
}

// takeInOrder moves entries to out until a stream runs dry, whose next entry
// might be the smallest.
func (m *mergeSource) takeInOrder(limit int) {
	for m.primed && len(m.streams) > 0 && len(m.out) < limit {
		s := m.streams[0]
		if invariant.Enabled && len(m.out) > 0 && precedes(s.entries[0].Key, m.out[len(m.out)-1].Key, m.request.Reverse) {
			invariant.Violated("an ordered scan of index %d is out of order", m.request.Index)
		}
		m.out = append(m.out, s.take(1)...)
		switch {
		case s.finished():
			last := len(m.streams) - 1
			m.streams[0], m.streams = m.streams[last], m.streams[:last]
			if last > 0 {
				m.sink(0)
			}
		case len(s.entries) == 0:
			m.primed = false
		default:
			m.sink(0)
		}
	}
}

func (s *stream) finished() bool { return s.done && len(s.entries) == 0 }

func (s *stream) take(limit int) []txn.Entry {
	taken := take(&s.entries, limit)
	if len(s.entries) == 0 {
		s.entries = nil // let go of the page
	}
	return taken
}

// prime makes a heap of the streams, by their next entries. Each must have one.
func (m *mergeSource) prime() {
	for i := len(m.streams)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
}

// sink moves a stream down the heap to its place. With container/heap, this was two fifths of the gateway's work for a row.
func (m *mergeSource) sink(at int) {
	streams, reverse := m.streams, m.request.Reverse
	s := streams[at]
	for child := 2*at + 1; child < len(streams); at, child = child, 2*child+1 {
		if child+1 < len(streams) && precedes(streams[child+1].entries[0].Key, streams[child].entries[0].Key, reverse) {
			child++
		}
		if !precedes(streams[child].entries[0].Key, s.entries[0].Key, reverse) {
			break
		}
		streams[at] = streams[child]
	}
	streams[at] = s
}
