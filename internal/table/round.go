package table

import (
	"bytes"
	"context"
	"math"
	"slices"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/table/codec"
)

// This file has the rounds of a mergeSource: which streams are asked, for how much, and when.

// round fetches a page for each stream that is running low. Hashing spreads
// keys evenly, so streams run low together, and one round trip serves most.
func (m *mergeSource) round(ctx context.Context) error {
	pages, err := m.fetch(ctx)
	if err == txn.ErrRetired {
		m.followSplits()
		return nil
	}
	if err == nil {
		err = m.receive(ctx, pages)
	}
	if err != nil || !m.mayReadAhead() {
		return err
	}
	if err := m.planRound(ctx, true); err != nil {
		return err
	}
	m.ahead = m.statement.reads().StartScan(ctx, m.requests)
	return nil
}

func (m *mergeSource) fetch(ctx context.Context) ([]txn.Page, error) {
	ahead := m.ahead
	m.ahead = nil
	if ahead == nil {
		if err := m.planRound(ctx, false); err != nil {
			return nil, err
		}
	}
	if rehearsal := m.statement.rehearsal; rehearsal != nil {
		return nil, rehearsal.noteScans(m.requests, m.lookup)
	}
	fault.Reach("table.scan")
	if ahead != nil {
		return ahead.Wait(ctx)
	}
	if pages := m.statement.prefetchedPages(m.requests); pages != nil {
		return pages, nil
	}
	return m.statement.reads().Scan(ctx, m.requests)
}

// mayReadAhead reports whether the shards can work on the next round while the gateway works on this one. Its
// entries must be certain to be wanted, and the scan must have the memory of a long one, and no wide rows.
func (m *mergeSource) mayReadAhead() bool {
	if !m.long || m.repeats || m.statement.work.limit > 0 || admission.HeapIsFull() {
		return false
	}
	entries, wide := m.given, 0
	for _, s := range m.streams {
		entries, wide = entries+len(s.entries), wide+s.wide
	}
	return int64(entries) < m.certain && wide <= minRoundBytes && slices.ContainsFunc(m.streams, func(s *stream) bool { return s.isDue(true) })
}

// isDue reports whether a stream joins a round. One that is read ahead takes those whose last page was needed when it came.
func (s *stream) isDue(ahead bool) bool {
	return !s.done && (len(s.entries) <= s.lowWater || ahead && s.keepsUp)
}

// planRound sets asked and requests, and counts their work.
func (m *mergeSource) planRound(ctx context.Context, ahead bool) error {
	if err := m.sizeRound(); err != nil {
		return err
	}
	asked, err := m.chooseStreams(ctx, ahead)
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
	if left := m.statement.work.entriesLeft(); left < maxRoundEntries { // the shards must not run far past the limit
		m.limit = min(m.limit, left)
		if request.Count {
			request.MaxExamined = left/len(asked) + 1
		}
	}
	entries := pageEntries(m.limit, holding)
	request.MaxBytes = max(1, min(m.bytes/sharing, maxPageBytes))
	ceiling := m.ceiling(request.MaxBytes, sharing)
	requests, work := slices.Grow(m.firstRequest[:0], len(asked))[:len(asked)], Work{Calls: 1, Requests: int64(len(asked))}
	for i, s := range asked {
		request.Shard, request.Start, request.End = s.shard, s.start, s.end
		request.Keys, s.keys = s.keys, nil
		request.MaxEntries = min(entries, m.entriesLacking(s, holding))
		if ceiling > 0 {
			request.Ceiling = ceiling + s.wide
		}
		requests[i] = request
		if !s.asked {
			s.asked, work.Shards = true, work.Shards+1
		}
	}
	m.asked, m.requests = asked, requests
	return m.statement.work.add(work)
}

// entriesLacking bounds a stream's page by its share of what a large limit has left, as after an OFFSET. Without that, the
// last rounds would read as much again as the scan needs.
func (m *mergeSource) entriesLacking(s *stream, streams int) int {
	if !m.ordered || m.wanted < maxBatch || m.given >= m.wanted {
		return maxPageEntries
	}
	return max(pageEntries(m.wanted-m.given, streams)-len(s.entries), minGrownLimit)
}

// receive takes in the pages of a round.
func (m *mergeSource) receive(ctx context.Context, pages []txn.Page) (err error) {
	if m.secondary || m.windower != nil {
		err = m.statement.ConfirmIndexes(ctx)
	} else {
		err = m.statement.txn.db.requireLease(ctx)
	}
	if err != nil {
		return err
	}
	m.repeats = slices.ContainsFunc(pages, func(p txn.Page) bool { return p.Withheld > 0 })
	held := 0 // beyond the pages' shares
	for i, s := range m.asked {
		request := &m.requests[i]
		m.statement.work.Entries += int64(max(pages[i].Examined, len(pages[i].Entries)))
		s.wide = pages[i].Withheld
		if s.wide > 0 {
			continue
		}
		if !m.grouped {
			s.wide = max(pages[i].Size()-request.MaxBytes, 0)
		}
		s.receive(pages[i], request)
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
		m.prime()
	}
	return nil
}

// chooseStreams returns the streams of the next round, once there is memory for those that have wide rows.
// An unordered scan takes turns with them. An ordered one needs a row of each at once.
func (m *mergeSource) chooseStreams(ctx context.Context, ahead bool) (asked []*stream, _ error) {
	wide, limit := 0, int(m.statement.txn.db.wideMemory.Limit())
	asked = slices.Grow(m.firstAsked[:0], min(len(m.streams), m.fanOut))
	for _, s := range m.streams {
		if !m.ordered && len(asked) > 0 && (len(asked) == m.fanOut || wide+s.wide > limit/8) {
			break
		}
		wide += s.wide
		if s.isDue(ahead) {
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
	if m.grouped {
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
		m.long, t.scans.long = true, append(t.scans.long, m)
	}
	m.bytes = min(growth*m.bytes, t.db.roundBytes())
	return nil
}

// releaseMemory gives back a scan's quotas. It is called when the scan ends or, since
// a scan need not be closed, when its transaction knows that it will not go on.
func (m *mergeSource) releaseMemory() {
	if m.ahead != nil {
		m.ahead.Cancel()
		m.ahead = nil
	}
	m.wide.release()
	if t := m.statement.txn; m.long {
		t.db.scanMemory.Release(minScanBytes)
		m.long, t.scans.long = false, slices.DeleteFunc(t.scans.long, func(other *mergeSource) bool { return other == m })
	}
}

// pageEntries returns how many entries to ask of each of several streams to
// get the given number in all. A stream's share varies by chance, and another
// round costs more than a few spare entries. Four standard deviations of a large share are enough.
func pageEntries(limit, streams int) int {
	const spare = 8
	share := limit / streams
	return min(limit, share+min(share/2, int(4*math.Sqrt(float64(share))))+spare, maxPageEntries)
}

func (s *stream) receive(page txn.Page, request *txn.Scan) {
	s.keepsUp = len(s.entries) <= s.lowWater
	if len(s.entries) == 0 {
		s.entries = page.Entries
	} else {
		s.entries = slices.Concat(s.entries, page.Entries)
	}
	s.lowWater = len(page.Entries) / 2
	// A filter has left the page nearly empty. If the streams waited until they ran low, they would be asked one at a time.
	if page.Resume != nil && 2*len(s.entries) < request.MaxEntries && 2*(&txn.Page{Entries: s.entries}).Size() < request.MaxBytes {
		s.lowWater = len(s.entries)
	}
	switch {
	case page.Resume == nil:
		s.done = true
	case request.Reverse:
		s.end = bytes.Clone(page.Resume) // or it would keep the page alive
	default:
		s.start = bytes.Clone(page.Resume)
	}
}
