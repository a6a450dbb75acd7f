package orders

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The most rows that the queries by seller and by buyer ask for.
const (
	SellerLimit = 10
	BuyerLimit  = 20
)

// ErrWrong marks an answer that no correct database could have given.
var ErrWrong = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrong, fmt.Sprintf(format, args...))
}

// CheckOrder checks the answer to a read by key that began at since.
func (m *Model) CheckOrder(id int64, rows []Order, since time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case len(rows) == 0:
		return m.checkAbsent(id, since)
	case len(rows) > 1 || rows[0].ID != id:
		return wrong("asked for order %d, got %d rows, the first of them order %d", id, len(rows), rows[0].ID)
	}
	return m.checkRow(&rows[0], since)
}

// CheckSeller checks that rows are a seller's newest orders, with none left out.
func (m *Model) CheckSeller(seller int64, rows []Order, since time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if seller%m.Parts != m.Part {
		return m.checkOthersSeller(seller, rows, since)
	}
	matched := 0
	for round := (m.lastID - 1) / m.sellers; round >= 0 && matched < SellerLimit; round-- {
		var err error
		if id := m.sellersOrder(seller, round); matched < len(rows) && rows[matched].ID == id {
			err = m.checkRow(&rows[matched], since)
			matched++
		} else {
			err = m.checkAbsent(id, since)
		}
		if err != nil {
			return fmt.Errorf("%w, among the newest of seller %d", err, seller)
		}
	}
	if matched < len(rows) {
		return wrong("order %d is out of place among the newest of seller %d", rows[matched].ID, seller)
	}
	return nil
}

// checkOthersSeller checks the list of a common order's seller, whose inserts
// and deletes another share makes. Half of a seller's orders are never deleted.
func (m *Model) checkOthersSeller(seller int64, rows []Order, since time.Duration) error {
	if count := int64(len(rows)); count > SellerLimit || count < min(SellerLimit, m.Rows/m.sellers/2-1) {
		return wrong("seller %d cannot have %d newest orders", seller, count)
	}
	for i := range rows {
		if rows[i].Seller != seller || i > 0 && rows[i].ID >= rows[i-1].ID {
			return wrong("order %d is out of place among the newest of seller %d", rows[i].ID, seller)
		}
		if err := m.checkRow(&rows[i], since); err != nil {
			return fmt.Errorf("%w, among the newest of seller %d", err, seller)
		}
	}
	return nil
}

// CheckBuyer checks that rows are a buyer's, and that none of this share's
// was left out while there was room for it.
func (m *Model) CheckBuyer(buyer int64, rows []Order, since time.Duration) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	has := func(rows []Order, id int64) bool {
		return slices.ContainsFunc(rows, func(o Order) bool { return o.ID == id })
	}
	for i := range rows {
		if rows[i].Buyer != buyer || has(rows[:i], rows[i].ID) || i >= BuyerLimit {
			return wrong("order %d is out of place among those of buyer %d", rows[i].ID, buyer)
		}
		if err := m.checkRow(&rows[i], since); err != nil {
			return fmt.Errorf("%w, among those of buyer %d", err, buyer)
		}
	}
	if len(rows) == BuyerLimit {
		return nil
	}
	for _, id := range append(m.buyersOrders(buyer), m.gained[buyer]...) {
		if !has(rows, id) && m.owns(id) && !m.isCommon[id] && m.must(cell{id, Exists}, 1, since) && m.must(cell{id, Buyer}, buyer, since) {
			return wrong("order %d is missing from those of buyer %d", id, buyer)
		}
	}
	return nil
}

func (m *Model) checkAbsent(id int64, since time.Duration) error {
	if !m.may(cell{id, Exists}, 0, since) {
		return wrong("order %d is missing", id)
	}
	return nil
}

// checkRow checks all of a row that this share can know.
func (m *Model) checkRow(got *Order, since time.Duration) error {
	common := m.isCommon[got.ID]
	if err := m.checkConstants(got); err != nil || !common && !m.owns(got.ID) {
		return err
	}
	switch {
	case !m.may(cell{got.ID, Exists}, 1, since):
		return wrong("order %d should not exist", got.ID)
	case !common && !m.may(cell{got.ID, Status}, statusNumber(got.Status), since):
		return wrong("order %d cannot have status %q", got.ID, got.Status)
	case !m.givenByOther(got.ID, got.Buyer) && !m.may(cell{got.ID, Buyer}, got.Buyer, since):
		return wrong("order %d cannot have buyer %d", got.ID, got.Buyer)
	}
	return nil
}

func (d *Data) checkConstants(got *Order) error {
	if got.ID < 1 {
		return wrong("there is no order %d", got.ID)
	}
	want := d.Order(got.ID)
	if got.Seller != want.Seller || got.TotalCents != want.TotalCents || got.CreatedAt != want.CreatedAt ||
		!bytes.Equal(got.Promo, want.Promo) || !bytes.Equal(got.Note, want.Note) || statusNumber(got.Status) < 0 {
		return wrong("order %d holds a value that was never written", got.ID)
	}
	return nil
}

func statusNumber(status []byte) int64 {
	return int64(slices.IndexFunc(Statuses, func(s []byte) bool { return bytes.Equal(s, status) }))
}
