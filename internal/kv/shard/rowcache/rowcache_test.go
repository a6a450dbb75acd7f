package rowcache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
)

func open(t testing.TB, pages int64) *Cache {
	borrowed := 0
	c := New(NewPool(pages*pageBytes, func(n int) func() { borrowed += n; return func() { borrowed -= n } }))
	t.Cleanup(func() {
		c.Close()()
		if borrowed != 0 || c.pool.Bytes() != 0 {
			t.Errorf("a closed cache has %d bytes, and owes %d", c.pool.Bytes(), borrowed)
		}
	})
	return c
}

func same(a, b store.Version) bool {
	return bytes.Equal(a.Key, b.Key) && a.Time == b.Time && a.Live == b.Live && bytes.Equal(a.Value, b.Value)
}

// A model is a store and its leader's cache. What is read from the one reaches the other some steps later.
type model struct {
	*testing.T
	*rand.Rand
	cache   *Cache
	epoch   uint8
	newest  []store.Version // of every possible key, in order
	now     base.Timestamp
	used    map[base.Timestamp]bool
	pending []func()

	rows, absences, entries int // that the cache has answered with
}

const groupKeys = 16

func (m *model) index() *Index { return m.cache.Index(1, m.epoch) }

// pick favours the ends, where the heads of the whole index and the resident range are.
func (m *model) pick() *store.Version {
	i := m.IntN(1 + m.IntN(1+m.IntN(len(m.newest))))
	if m.IntN(2) == 0 {
		i = len(m.newest) - 1 - i
	}
	return &m.newest[i]
}

func (m *model) write() {
	stored := m.pick()
	m.now += 10
	v := store.Version{Key: stored.Key, Time: m.now, Live: m.IntN(3) > 0}
	if m.IntN(8) == 0 {
		v.Time = 1 + base.Timestamp(m.Int64N(int64(m.now)))
	}
	if m.used[v.Time] {
		return
	}
	m.used[v.Time] = true
	if v.Live {
		v.Value = fmt.Appendf(nil, "%*d", m.IntN([]int{10, 10, 10, 40, 300, 2500}[m.IntN(6)]), v.Time)
	}
	if v.Time > stored.Time {
		*stored = v
	}
	m.cache.Write(1, v, m.IntN(20) == 0)
	m.cache.Write(2, store.Version{Key: v.Key, Time: m.now + 1}, false)
}

func (m *model) get() {
	want, x, ticket := *m.pick(), m.index(), m.cache.Ticket()
	Prefetch(x, m.newest, len(m.pending)%len(m.newest)/prefetchKeys*prefetchKeys, func(v store.Version) []byte { return v.Key })
	switch got, known := x.Get(want.Key); {
	case !known:
		m.pending = append(m.pending, func() { x.Fill(want, ticket) })
		m.cache.Index(2, 0).Fill(store.Version{Key: want.Key}, ticket)
	case !same(got, want):
		m.Fatalf("got %v, want %v", got, want)
	case got.Live:
		m.rows++
	default:
		m.absences++
	}
}

func (m *model) scan(prefix []byte, reverse bool) (found []store.Version) {
	for _, v := range m.newest {
		if v.Time != 0 && bytes.HasPrefix(v.Key, prefix) {
			found = append(found, v)
		}
	}
	if reverse {
		slices.Reverse(found)
	}
	return found
}

func (m *model) head() {
	prefix, x, ticket := m.pick().Key[:m.IntN(3)], m.index(), m.cache.Ticket()
	cached := x.Head(prefix, m.IntN(2) == 0)
	h, stored := cached.Clone(), m.scan(prefix, cached.Reverse)
	want := slices.DeleteFunc(slices.Clone(stored), func(v store.Version) bool {
		if h.Covers(v.Key) && v.Time > h.Newest {
			m.Fatalf("a head as of %d covers %v", h.Newest, v)
		}
		return !v.Live || !h.Covers(v.Key)
	})
	if got := slices.Collect(h.All); !slices.EqualFunc(got, want, same) {
		m.Fatalf("the head of %x is %v, want %v", prefix, got, want)
	}
	m.entries += len(want)
	h.Wanted = 1 + m.IntN(groupKeys)
	if h.Lacks(h.Wanted) {
		stored = slices.DeleteFunc(stored, func(v store.Version) bool { return h.Covers(v.Key) })
		if !slices.ContainsFunc(stored, func(v store.Version) bool { return !h.Add(v) }) {
			h.End()
		}
		m.pending = append(m.pending, func() { x.FillHead(prefix, &h, ticket) })
	}
}

func (m *model) load() {
	x := m.index()
	if load, ok := x.BeginLoad(); ok {
		stored := slices.DeleteFunc(m.scan(nil, true), func(v store.Version) bool { return load.Below != nil && bytes.Compare(v.Key, load.Below) >= 0 })
		n := min(len(stored), 1+m.IntN(200))
		m.pending = append(m.pending, func() { x.EndLoad(load, stored[:n], n == len(stored)) })
	}
}

func (m *model) deliver() {
	if len(m.pending) > 0 {
		i := m.IntN(len(m.pending))
		m.pending[i]()
		m.pending = slices.Delete(m.pending, i, i+1)
	}
}

func TestTheCacheAgreesWithTheStore(t *testing.T) {
	var rows, absences, entries int
	for seed := range uint64(24) {
		m := &model{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), cache: open(t, []int64{0, 1, 2, 5, 20, 500}[seed%6]), used: map[base.Timestamp]bool{}}
		for i := range groupKeys << (seed / 6 * 2) {
			key := []byte{byte(i / groupKeys), byte(i % groupKeys)}
			if i%97 == 20 {
				key = append(key, make([]byte, maxKeyBytes-2+i%2)...)
			}
			m.newest = append(m.newest, store.Version{Key: key})
		}
		steps := []func(){m.write, m.write, m.get, m.get, m.get, m.head, m.load, m.deliver, m.deliver, m.deliver, m.deliver, m.cache.Trim}
		for i := range 10_000 {
			steps[m.IntN(len(steps))]()
			switch i % 4000 {
			case 1500:
				m.epoch++
			case 3000, 3500:
				m.cache.pool.caches.Store(4 - m.cache.pool.caches.Load())
			}
		}
		rows, absences, entries = rows+m.rows, absences+m.absences, entries+m.entries
	}
	if min(rows, absences, entries) < 5000 {
		t.Errorf("the cache gave only %d rows, %d absences and %d entries of heads", rows, absences, entries)
	}
}

func row(n int) store.Version {
	return store.Version{Key: binary.BigEndian.AppendUint64(nil, uint64(n)), Value: make([]byte, 130), Time: 1, Live: true}
}

func TestRowsThatFitAreAllKept(t *testing.T) {
	const rows = 20_000
	c := open(t, rows*190/pageBytes)
	x := c.Index(1, 0)
	load, _ := x.BeginLoad()
	x.EndLoad(load, nil, true)
	for n := range rows {
		c.Write(1, row(2*n), false)
	}
	for n := range 2 * rows {
		if v, known := x.Get(row(n).Key); !known || v.Live != (n%2 == 0) {
			t.Fatalf("row %d is %v, %v", n, v, known)
		}
	}
}

func TestAFullCacheKeepsHotRowsAndKnowsRisingKeysToBeNew(t *testing.T) {
	const hot = 100
	c := open(t, 20)
	x := c.Index(1, 0)
	load, _ := x.BeginLoad()
	x.EndLoad(load, nil, true)
	for n := range 20_000 {
		if v, known := x.Get(row(n).Key); !known || v.Live {
			t.Fatalf("the new row %d is %v, %v", n, v, known)
		}
		c.Write(1, row(n), false)
		if _, known := x.Get(row(n % hot).Key); !known {
			t.Fatalf("row %d was evicted for row %d", n%hot, n)
		}
	}
	if _, known := x.Get(row(hot).Key); known || c.pool.Bytes() > 20*pageBytes {
		t.Errorf("nothing was evicted: the cache has %d bytes", c.pool.Bytes())
	}
}

func BenchmarkGet(b *testing.B) {
	const rows = 4 << 20
	c := open(b, rows*200/pageBytes)
	x := c.Index(1, 0)
	for n := range rows {
		x.Fill(row(n), c.Ticket())
	}
	keys := slices.Collect(slices.Chunk(make([]byte, 8*prefetchKeys), 8))
	for _, prefetching := range []bool{false, true} {
		b.Run(fmt.Sprintf("keys=%d/prefetch=%t", len(keys), prefetching), func(b *testing.B) {
			for b.Loop() {
				for _, key := range keys {
					binary.BigEndian.PutUint64(key, rand.Uint64N(rows))
				}
				for i, key := range keys {
					if prefetching {
						Prefetch(x, keys, i, func(key []byte) []byte { return key })
					}
					if _, known := x.Get(key); !known {
						b.Fatal("a miss")
					}
				}
			}
		})
	}
}
