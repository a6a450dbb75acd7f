package orders

import (
	"iter"
	"slices"
	"time"
)

// A Scan calls visit for every row that was asked for, until one fails.
type Scan func(visit func(*Order) error) error

// Audit checks the whole share against the model, with the traffic stopped:
// every acknowledged write is there, and nothing else.
func (m *Model) Audit(scan Scan, now time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.verify(scan, m.ownIDs, now)
}

func (m *Model) ownIDs(yield func(int64) bool) { m.ids(m.lastID)(yield) }

func (m *Model) verify(scan Scan, ids iter.Seq[int64], now time.Duration) error {
	return visitRows(scan, ids,
		func(row *Order) error { return m.checkRow(row, now) },
		func(id int64) error { return m.checkAbsent(id, now) })
}

// Adopt loads into a new model what earlier runs have written to the share.
func (m *Model) Adopt(scan Scan) error { return m.adopt(scan, m.ownIDs) }

// AdoptCommon does the same for the common orders.
func (m *Model) AdoptCommon(scan Scan) error { return m.adopt(scan, slices.Values(m.Common)) }

func (m *Model) adopt(scan Scan, ids iter.Seq[int64]) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	set := func(c cell, value int64) bool {
		differs := value != m.initial(c)
		if differs {
			m.versions[c] = []version{{value: value, acknowledged: -1, overwritten: never}}
		}
		return differs
	}
	present := func(row *Order) error {
		if err := m.checkConstants(row); err != nil {
			return err
		}
		m.lastID = max(m.lastID, row.ID)
		set(cell{row.ID, Status}, statusNumber(row.Status))
		inserted, moved := set(cell{row.ID, Exists}, 1), set(cell{row.ID, Buyer}, row.Buyer)
		if inserted || moved {
			m.gain(row.Buyer, row.ID)
		}
		return nil
	}
	return visitRows(scan, ids, present, func(id int64) error {
		set(cell{id, Exists}, 0)
		return nil
	})
}

// visitRows calls present for each row of the scan, and then absent for each of
// the ids that it lacked.
func visitRows(scan Scan, ids iter.Seq[int64], present func(*Order) error, absent func(id int64) error) error {
	seen := make(map[int64]uint64) // bits, 64 ids to an entry
	err := scan(func(row *Order) error {
		if err := present(row); err != nil {
			return err
		}
		bit := uint64(1) << (row.ID % 64)
		if seen[row.ID/64]&bit != 0 {
			return wrong("order %d is in the table twice", row.ID)
		}
		seen[row.ID/64] |= bit
		return nil
	})
	for id := range ids {
		if err == nil && seen[id/64]&(1<<(id%64)) == 0 {
			err = absent(id)
		}
	}
	return err
}
