package table

import (
	"bytes"
	"container/heap"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
)

const (
	// One round of requests may bring back this much, from however many shards:
	// the least at first, and then as much as the node's scanMemory allows. A scan
	// holds at most two rounds, each page of which may run over its share by one row.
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
	spans     []span    // not yet in a wave, in the order of the scan
	windower  *windower // cuts them further; may be nil

	streams []*stream // of this wave, unfinished; a heap if ordered and primed
	primed  bool      // every stream has an entry waiting
	limit   int       // the number of entries hoped for from the next round
	given   int       // entries so far
	fanOut  int       // streams in the next round of an unordered scan
	widest  int       // what fanOut grows to
	bytes   int       // that the last round was allowed
	long    bool      // it counts in the node's scanMemory
	repeats bool      // the next round asks again for pages that were withheld
	grouped bool      // its pages hold groups, and have a bound of their own

	wide wideRows // covers the sum of its streams' wide
	out  []txn.Entry
}

// A stream is one span on one shard.
type stream struct {
	shard      base.ShardID
	start, end []byte // what is left to ask for
	done       bool   // nothing is
	asked      bool   // at least once
	entries    []txn.Entry
	lowWater   int // with no more entries than this, it joins the next round
	wide       int // by how much its last page ran over its share, or the size of that page if it was withheld
}

func (s *Statement) newMergeSource(p path, spans []span, pushdown []byte) *mergeSource {
	m := &mergeSource{
		statement: s, request: txn.Scan{Index: p.index.ID, Reverse: p.Reverse, Pushdown: pushdown},
		ordered: p.Ordered || p.Reverse, spans: spans, limit: maxRoundEntries, fanOut: maxFanOut, widest: maxFanOut,
		windower: s.newWindower(p), wide: wideRows{txn: s.txn},
	}
	m.request.Count = pushdown != nil && s.txn.db.reached(wire.V3)
	if p.Reverse || m.windower != nil {
		m.spans = slices.Clone(spans)
	}
	if p.Reverse {
		slices.Reverse(m.spans)
	}
	if p.Limit > 0 {
		m.limit, m.fanOut = int(min(p.Limit, maxRoundEntries)), firstFanOut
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
		if len(m.streams) == 1 && len(m.streams[0].entries) > 0 { // nothing to merge, so nothing to copy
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
		if len(m.out) > 0 {
			m.given += len(m.out)
			return m.out, nil
		}
		if len(m.streams) == 0 {
			if err := m.startWave(ctx); err != nil || len(m.streams) == 0 {
				m.releaseMemory()
				return nil, err
			}
		}
		if err := m.round(ctx); err != nil {
			return nil, err
		}
	}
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
		m.addStreams(span.shards, span.start, span.end)
	}
	return nil
}

// addStreams adds a stream on each live shard that has the keys of one of the given shards, or with
// nil on all of them.
func (m *mergeSource) addStreams(shards []base.ShardID, start, end []byte) {
	layout := m.statement.txn.db.txns.Layout()
	if shards == nil {
		shards = layout.Live()
	}
	for _, shard := range layout.Current(shards) {
		m.streams = append(m.streams, &stream{shard: shard, start: start, end: end})
	}
}

// followSplits ends the streams of the shards that have been split, and lets their children go on
// from the same key.
func (m *mergeSource) followSplits() {
	layout := m.statement.txn.db.txns.Layout()
	for _, s := range m.streams {
		if !s.done && layout.IsRetired(s.shard) {
			s.done = true
			m.addStreams([]base.ShardID{s.shard}, s.start, s.end)
		}
	}
	m.streams, m.primed = slices.DeleteFunc(m.streams, (*stream).finished), false
}

// unread returns the spans that the shards have yet to read, unless entries are waiting to be taken.
func (m *mergeSource) unread() (spans []span, ok bool) {
	for _, s := range m.streams {
		if len(s.entries) > 0 {
			return nil, false
		}
		if !s.done {
			spans = append(spans, span{s.start, s.end, []base.ShardID{s.shard}})
		}
	}
	return append(spans, m.spans...), true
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
			heap.Pop((*streamHeap)(m))
		case len(s.entries) == 0:
			m.primed = false
		default:
			heap.Fix((*streamHeap)(m), 0)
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

// round fetches a page for each stream that is running low. Hashing spreads
// keys evenly, so streams run low together, and one round trip serves most.
func (m *mergeSource) round(ctx context.Context) error {
	if err := m.sizeRound(); err != nil {
		return err
	}
	asked, err := m.chooseStreams(ctx)
	if err != nil {
		return err
	}
	sharing := len(asked)
	if m.ordered {
		sharing = len(m.streams)
	}
	holding := sharing // how many streams the next entries are likely to come from
	if m.ordered && m.windower != nil {
		holding = min(sharing, codec.BucketSlots)
	}
	request := m.request
	if left := m.statement.workLeft(); left < maxRoundEntries { // the shards must not run far past the limit
		m.limit = min(m.limit, left)
		if request.Count {
			request.MaxExamined = left/len(asked) + 1
		}
	}
	request.MaxEntries, request.MaxBytes = pageEntries(m.limit, holding), max(1, min(m.bytes/sharing, maxPageBytes))
	ceiling := m.ceiling(request.MaxBytes, sharing)
	requests, work := make([]txn.Scan, len(asked)), Work{Calls: 1, Requests: int64(len(asked))}
	for i, s := range asked {
		request.Shard, request.Start, request.End = s.shard, s.start, s.end
		if ceiling > 0 {
			request.Ceiling = ceiling + s.wide
		}
		requests[i] = request
		if !s.asked {
			s.asked, work.Shards = true, work.Shards+1
		}
	}
	if err := m.statement.addWork(work); err != nil {
		return err
	}
	fault.Reach("table.scan")
	t := m.statement.txn
	pages, err := m.statement.reads().Scan(ctx, requests)
	if err == txn.ErrRetired {
		m.followSplits()
		return nil
	} else if err != nil {
		return err
	}
	if err := t.db.requireLease(ctx); err != nil {
		return err
	}
	m.repeats = slices.ContainsFunc(pages, func(p txn.Page) bool { return p.Withheld > 0 })
	held := 0 // beyond the pages' shares
	for i, s := range asked {
		m.statement.work.Entries += int64(max(pages[i].Examined, len(pages[i].Entries)))
		s.wide = pages[i].Withheld
		if s.wide > 0 {
			continue
		}
		if !m.grouped {
			s.wide = max(pages[i].Size()-request.MaxBytes, 0)
		}
		s.receive(pages[i], request.Reverse)
	}
	for _, s := range m.streams {
		if len(s.entries) > 0 {
			held += s.wide
		}
	}
	if err := m.wide.resize(ctx, held); err != nil {
		return err
	}
	// One stream that runs dry causes a round. So pages also keep in step with what has been taken, or they would soon be far ahead of it.
	m.limit = min(growth*m.limit, max(m.limit, growth*m.given, minGrownLimit), maxRoundEntries)
	m.fanOut = min(growth*m.fanOut, m.widest)
	m.streams = slices.DeleteFunc(m.streams, (*stream).finished)
	m.primed = m.ordered && !slices.ContainsFunc(m.streams, func(s *stream) bool { return len(s.entries) == 0 })
	if m.primed {
		heap.Init((*streamHeap)(m))
	}
	return nil
}

// chooseStreams returns the streams of the next round, once there is memory for those that have wide rows.
// An unordered scan takes turns with them. An ordered one needs a row of each at once.
func (m *mergeSource) chooseStreams(ctx context.Context) (asked []*stream, _ error) {
	wide, limit := 0, int(m.statement.txn.db.wideMemory.Limit())
	for _, s := range m.streams {
		if !m.ordered && len(asked) > 0 && (len(asked) == m.fanOut || wide+s.wide > limit/8) {
			break
		}
		wide += s.wide
		if !s.done && len(s.entries) <= s.lowWater {
			asked = append(asked, s)
		}
	}
	if wide > limit {
		return nil, pgerr.New(pgerr.ProgramLimitExceeded, "rows are too wide for an ordered scan of so many shards").
			WithDetail("It holds a row of each shard, and may have %d MB for them.", limit>>20).
			WithHint("Select the keys in order and then the rows by key, or give the node more --memory.")
	}
	if !m.ordered && !m.wide.tryResize(wide) {
		m.wide.release() // it has no entries left, and so need not hold memory while it waits for more
	}
	return asked, m.wide.resize(ctx, wide)
}

// ceiling returns the size beyond which the shards withhold a page, unless its stream is known to be wide. It is 0 for none.
func (m *mergeSource) ceiling(pageBytes, streams int) int {
	if m.grouped || !m.statement.txn.db.reached(wire.V3) {
		return 0
	}
	return pageBytes + max(minScanBytes/streams, minSlack)
}

// sizeRound sets the size of the next round, and admits the scan as a long one at its
// second. One that only completes the first does not count: its wide rows are charged already.
func (m *mergeSource) sizeRound() error {
	t := m.statement.txn
	if m.bytes == 0 || m.repeats && !m.long {
		m.bytes = minRoundBytes
		return nil
	}
	if !m.long {
		if err := t.db.admitLongScan(); err != nil {
			return err
		}
		m.long, t.longScans = true, append(t.longScans, m)
	}
	m.bytes = min(growth*m.bytes, t.db.roundBytes())
	return nil
}

// releaseMemory gives back a scan's quotas. It is called when the scan ends or, since
// a scan need not be closed, when its transaction knows that it will not go on.
func (m *mergeSource) releaseMemory() {
	m.wide.release()
	if t := m.statement.txn; m.long {
		t.db.scanMemory.Release(minScanBytes)
		m.long, t.longScans = false, slices.DeleteFunc(t.longScans, func(other *mergeSource) bool { return other == m })
	}
}

// pageEntries returns how many entries to ask of each of several streams to
// get the given number in all. A stream's share varies by chance, and another
// round costs more than a few spare entries.
func pageEntries(limit, streams int) int {
	const spare = 8
	share := limit / streams
	return min(limit, share+share/2+spare, maxPageEntries)
}

func (s *stream) receive(page txn.Page, reverse bool) {
	if len(s.entries) == 0 {
		s.entries = page.Entries
	} else {
		s.entries = slices.Concat(s.entries, page.Entries)
	}
	s.lowWater = len(page.Entries) / 2
	switch {
	case page.Resume == nil:
		s.done = true
	case reverse:
		s.end = bytes.Clone(page.Resume) // or it would keep the page alive
	default:
		s.start = bytes.Clone(page.Resume)
	}
}

// A streamHeap orders a mergeSource's streams by their next entries.
type streamHeap mergeSource

func (h *streamHeap) Len() int      { return len(h.streams) }
func (h *streamHeap) Swap(i, j int) { h.streams[i], h.streams[j] = h.streams[j], h.streams[i] }
func (h *streamHeap) Push(s any)    { h.streams = append(h.streams, s.(*stream)) }

func (h *streamHeap) Less(i, j int) bool {
	return precedes(h.streams[i].entries[0].Key, h.streams[j].entries[0].Key, h.request.Reverse)
}

func (h *streamHeap) Pop() any {
	last := h.streams[len(h.streams)-1]
	h.streams = h.streams[:len(h.streams)-1]
	return last
}
