package orders

import "time"

// A Scan calls visit for every row of a share, until one fails.
type Scan func(visit func(*Order) error) error

// Audit checks the whole share against the model, with the traffic stopped:
// every acknowledged write is there, and nothing else.
func (m *Model) Audit(scan Scan, now time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.survey(scan,
		func(row *Order) error { return m.checkRow(row, now) },
		func(id int64) error { return m.checkAbsent(id, now) })
}

// Adopt teaches a new model what earlier runs have done to the share.
func (m *Model) Adopt(scan Scan) error {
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
	return m.survey(scan, present, func(id int64) error {
		set(cell{id, Exists}, 0)
		return nil
	})
}

// survey calls present for each row of the scan, and then absent for each id
// of the share that it lacked.
func (m *Model) survey(scan Scan, present func(*Order) error, absent func(id int64) error) error {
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
	for id := int64(1); id <= m.lastID && err == nil; id++ {
		if m.owns(id) && seen[id/64]&(1<<(id%64)) == 0 {
			err = absent(id)
		}
	}
	return err
}
