package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A tally is about how many versions of an index were overwritten or deleted in a few seconds. It is all that
// GC is told of them. Its record is named after the end of that period, so once the safe point has passed
// the record, they are garbage.
//
// A wide value counts for as many steps as it costs a sweep. A deletion does not know the size of what it hides,
// so a value is counted when it is written, towards its index's next tally. An index that only grows has none.
type tally struct {
	Index base.IndexID
	Count int
}

func (t *tally) Wire(c *wire.Codec) {
	wire.Uint(c, &t.Index)
	wire.Int(c, &t.Count)
}

func tallyKey(shard base.ShardID, end base.Timestamp, index base.IndexID) []byte {
	name := binary.BigEndian.AppendUint64(make([]byte, 0, 12), uint64(end))
	return store.RecordKey(shard, tallyKind, binary.BigEndian.AppendUint32(name, uint32(index)))
}

// tallies has at most one tally for each index.
type tallies []tally

func (ts *tallies) find(index base.IndexID) int {
	return slices.IndexFunc(*ts, func(t tally) bool { return t.Index == index })
}

func (ts *tallies) add(index base.IndexID, count int) {
	if i := ts.find(index); i >= 0 {
		(*ts)[i].Count += count
	} else {
		*ts = append(*ts, tally{index, count})
	}
}

// take removes an index's tally, and returns its count.
func (ts *tallies) take(index base.IndexID) (count int) {
	if i := ts.find(index); i >= 0 {
		count = (*ts)[i].Count
		*ts = slices.Delete(*ts, i, i+1)
	}
	return count
}

// openTallies are a replica's tallies of the present period. A record is stored with twice its count, and again only
// when that is reached. So few batches write one, and yet a crash forgets no garbage.
type openTallies struct {
	mu     sync.Mutex
	end    base.Timestamp
	counts map[base.IndexID]struct{ actual, stored int }
	wide   tallies // of values that are in no tally yet
	freed  freedTimes
}

func (m *machine) tallyPeriod() time.Duration { return m.host.trimPeriod / stepsPerTrim }

// store adds to a writer's batch what its garbage changes in the records.
func (o *openTallies) store(w *writer, period time.Duration) {
	o.freed.note(w.frees, w.latest)
	if len(w.hidden)+len(w.wide) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if w.latest > o.end {
		o.end, o.counts = w.latest.Add(period), map[base.IndexID]struct{ actual, stored int }{}
	}
	for _, t := range w.wide {
		o.wide.add(t.Index, t.Count)
	}
	for _, t := range w.hidden {
		count := o.counts[t.Index]
		count.actual += t.Count + o.wide.take(t.Index)
		if count.actual > count.stored {
			count.stored = 2 * count.actual
			w.setRecord(tallyKey(w.shard, o.end, t.Index), &tally{t.Index, count.stored})
		}
		o.counts[t.Index] = count
	}
	w.hidden, w.wide = w.hidden[:0], w.wide[:0]
}

// garbageBetween returns how many versions have become garbage while the safe point went from one timestamp to another.
// A period that it has only entered names its index, and is counted later.
func (m *machine) garbageBetween(after, through base.Timestamp) (sums tallies, err error) {
	unended := tallyKey(m.id, through+1, 0)
	err = scanRecords(m.host.store, tallyKey(m.id, after+1, 0), tallyKey(m.id, through.Add(m.tallyPeriod())+1, 0), func(key, value []byte) (bool, error) {
		var t tally
		err := wire.Unmarshal(value, &t)
		if bytes.Compare(key, unended) >= 0 {
			t.Count = 0
		}
		sums.add(t.Index, t.Count)
		return true, err
	})
	if err != nil {
		return nil, err
	}
	// A write that is in the change log is in no tally.
	log := sideLogReader{machine: m, SideLogRange: SideLogRange{Index: everyIndex, Through: through}, next: changesFrom(m.id, after+1)}
	for yield := m.host.store.NewYield(); err == nil && log.next != nil; log.keys = log.keys[:0] {
		err = cmp.Or(m.ctx.Err(), log.readKeys())
		for _, logged := range log.keys {
			if !logged.isInsert() {
				sums.add(logged.Index, 1)
			}
		}
		yield()
	}
	return sums, err
}
