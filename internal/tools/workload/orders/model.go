package orders

import (
	"math"
	"slices"
	"sync"
	"time"
)

// Memory is how long a Model remembers a value after it was overwritten. An
// answer can be checked only if it took less than this.
const Memory = 30 * time.Second

// never is later than any time. Times are durations since some start.
const never = time.Duration(math.MaxInt64)

// A Field is something about an order that the traffic changes.
type Field uint8

// The fields, and their values.
const (
	Exists Field = iota // 0 or 1
	Status              // an index into Statuses
	Buyer
)

// A Model knows which values each field of a share's orders may have. Writes
// to one field may overlap, and some never learn their outcome, so there can
// be several. The rule is this: a read may see any write that began before the
// read ended, unless another began after that one was acknowledged, and was
// itself acknowledged before the read began.
//
// A Model is safe for concurrent use.
type Model struct {
	*Share

	mu       sync.Mutex
	versions map[cell][]version // only for cells that have been written
	gained   map[int64][]int64  // by buyer, the orders that may have come to it since the load
	lastID   int64              // no order of the share above it has been inserted
	writes   uint64
}

type cell struct {
	id    int64
	field Field
}

type version struct {
	write        uint64
	value        int64
	acknowledged time.Duration
	overwritten  time.Duration // from this time on, no read that begins may see it
}

// A Write is a change to a field that has been sent, or is about to be. One
// that is neither acknowledged nor withdrawn may take effect at any time.
type Write struct {
	cell
	number uint64
	began  time.Duration
}

// NewModel returns the model of a share just after the load.
func NewModel(share *Share) *Model {
	return &Model{Share: share, versions: make(map[cell][]version), gained: make(map[int64][]int64), lastID: share.Rows}
}

// Begin notes a write, before it is sent.
func (m *Model) Begin(id int64, field Field, value int64, now time.Duration) Write {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.begin(cell{id, field}, value, now)
}

// BeginInsert picks the next order to insert, and notes the write.
func (m *Model) BeginInsert(now time.Duration) (Order, Write) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.lastID++; !m.owns(m.lastID); m.lastID++ {
	}
	order := m.Order(m.lastID)
	m.gain(order.Buyer, order.ID)
	return order, m.begin(cell{order.ID, Exists}, 1, now)
}

func (m *Model) begin(c cell, value int64, now time.Duration) Write {
	versions := m.versions[c]
	if versions == nil {
		versions = append(make([]version, 0, 2), version{value: m.initial(c), acknowledged: -1, overwritten: never})
	}
	versions = slices.DeleteFunc(versions, func(v version) bool { return v.overwritten < now-Memory })
	m.writes++
	m.versions[c] = append(versions, version{write: m.writes, value: value, acknowledged: never, overwritten: never})
	if c.field == Buyer {
		m.gain(value, c.id)
	}
	return Write{cell: c, number: m.writes, began: now}
}

func (m *Model) gain(buyer, id int64) {
	if buyer != NoBuyer {
		m.gained[buyer] = append(m.gained[buyer], id)
	}
}

func (m *Model) initial(c cell) int64 {
	switch {
	case c.field == Status:
		return m.statusOf(c.id)
	case c.field == Buyer:
		return m.buyerOf(c.id)
	case c.id <= m.Rows:
		return 1
	}
	return 0
}

// Acknowledge notes that a write has committed, having changed this many
// rows, and checks that number.
func (m *Model) Acknowledge(w Write, rows int64, now time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if rows == 0 {
		m.versions[w.cell] = slices.DeleteFunc(m.versions[w.cell], func(v version) bool { return v.write == w.number })
		return m.checkAbsent(w.id, w.began)
	}
	versions := m.versions[w.cell]
	for i := range versions {
		if v := &versions[i]; v.write == w.number {
			v.acknowledged = now
		} else if v.acknowledged < w.began {
			v.overwritten = min(v.overwritten, now)
		}
	}
	if rows > 1 || !m.may(cell{w.id, Exists}, 1, w.began) {
		return wrong("a write to order %d changed %d rows, which cannot all exist", w.id, rows)
	}
	return nil
}

// may reports whether a read that began at since, and has ended, may have seen value.
func (m *Model) may(c cell, value int64, since time.Duration) bool {
	versions, written := m.versions[c]
	if !written {
		return value == m.initial(c)
	}
	for _, v := range slices.Backward(versions) {
		if v.value == value && v.overwritten >= since {
			return true
		}
	}
	return false
}

// must reports whether such a read can have seen nothing but value.
func (m *Model) must(c cell, value int64, since time.Duration) bool {
	return m.may(c, value, since) &&
		!slices.ContainsFunc(m.versions[c], func(v version) bool { return v.value != value && v.overwritten >= since })
}
