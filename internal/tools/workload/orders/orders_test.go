package orders

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func newModel(t *testing.T, rows, part, parts int64) *Model {
	t.Helper()
	share, err := NewData(7, rows).Share(part, parts)
	if err != nil {
		t.Fatal(err)
	}
	return NewModel(share)
}

func expect(t *testing.T, what string, err error, right bool) {
	t.Helper()
	if right && err != nil || !right && !errors.Is(err, ErrWrong) {
		t.Errorf("%s: got %v, though right is %v", what, err, right)
	}
}

// where plays the database: it returns the loaded orders that match, newest first.
func where(d *Data, match func(Order) bool) (rows []Order) {
	for id := d.Rows; id > 0; id-- {
		if o := d.Order(id); match(o) {
			rows = append(rows, o)
		}
	}
	return rows
}

func TestDataHasTheBenchmarksShape(t *testing.T) {
	d := NewData(1, 100_000)
	size, big, guests := 0, 0, 0
	for _, o := range where(d, func(Order) bool { return true }) {
		size += 5*8 + len(o.Status) + len(o.Promo) + len(o.Note)
		switch o.Buyer {
		case bigBuyer:
			big++
		case NoBuyer:
			guests++
		}
	}
	size /= 100_000
	if size < 140 || size > 160 || big < 990 || big > 1010 || guests == 0 {
		t.Errorf("%d bytes a row, %d orders of the big buyer, %d of guests", size, big, guests)
	}
	if d.Order(1).CreatedAt != d.Order(2).CreatedAt || d.Order(2).CreatedAt >= d.Order(3).CreatedAt {
		t.Error("only the twins should be created at the same time")
	}
}

func TestTheBusiestOrderGetsItsShareHoweverManyProcessesThereAre(t *testing.T) {
	const draws = 1_200_000
	for _, rows := range []int64{10_000, 20_000_000} {
		for _, parts := range []int64{1, 6} {
			counts, busiest := map[int64]int{}, 0
			for part := range parts {
				m, random := newModel(t, rows, part, parts), rand.New(rand.NewPCG(1, uint64(part)))
				for range draws / parts {
					id := m.Popular(random)
					if !m.owns(id) || id > rows {
						t.Fatalf("share %d of %d picked order %d", part, parts, id)
					}
					counts[id]++
					busiest = max(busiest, counts[id])
				}
			}
			if share := float64(busiest) / draws; share < 0.0045 || share > 0.0056 {
				t.Errorf("%d rows, %d processes: the busiest order got %.4f", rows, parts, share)
			}
		}
	}
}

func TestAReadSeesOnlyWhatTimeAllows(t *testing.T) {
	m := newModel(t, MinRows, 0, 1)
	const id = 500
	first := m.Order(id).Buyer
	read := func(buyer int64, since time.Duration) error {
		o := m.Order(id)
		o.Buyer = buyer
		return m.CheckOrder(id, []Order{o}, since)
	}
	expect(t, "a value before it is written", read(901, 1), false)
	a, b := m.Begin(id, Buyer, 901, 10), m.Begin(id, Buyer, 902, 11)
	expect(t, "a write in flight", read(901, 12), true)
	expect(t, "the old value beside it", read(first, 12), true)
	expect(t, "acknowledgement", errors.Join(m.Acknowledge(a, 1, 20), m.Acknowledge(b, 1, 21)), true)
	expect(t, "a slow read of the old value", read(first, 19), true)
	expect(t, "a stale read", read(first, 22), false)
	expect(t, "either of two overlapping writes", errors.Join(read(901, 30), read(902, 30)), true)

	m.Begin(id, Buyer, 903, 40) // and never an answer
	expect(t, "acknowledgement", m.Acknowledge(m.Begin(id, Buyer, 904, 50), 1, 51), true)
	expect(t, "an overwritten value", read(902, 60), false)
	expect(t, "a write of unknown outcome", read(903, 60), true)

	expect(t, "a lost row", m.CheckOrder(id, nil, 70), false)
	expect(t, "a delete that finds nothing", m.Acknowledge(m.Begin(id, Exists, 0, 71), 0, 72), false)
	expect(t, "a delete", m.Acknowledge(m.Begin(id, Exists, 0, 80), 1, 81), true)
	expect(t, "a deleted row is gone", m.CheckOrder(id, nil, 90), true)
	expect(t, "a deleted row is back", read(904, 90), false)
	expect(t, "an update of a deleted row", m.Acknowledge(m.Begin(id, Status, 1, 91), 1, 92), false)
}

func TestAnswersFromIndexesMustBeComplete(t *testing.T) {
	m := newModel(t, 10_000, 0, 1)
	inserted, write := m.BeginInsert(1)
	expect(t, "insert", m.Acknowledge(write, 1, 2), true)

	seller := inserted.Seller
	newest := append([]Order{inserted}, where(m.Data, func(o Order) bool { return o.Seller == seller })...)
	expect(t, "the ten newest", m.CheckSeller(seller, newest[:10], 3), true)
	expect(t, "without the new one", m.CheckSeller(seller, newest[1:11], 3), false)
	expect(t, "too few", m.CheckSeller(seller, newest[:9], 3), false)
	expect(t, "too many", m.CheckSeller(seller, newest[:11], 3), false)
	newest[4].Note = newest[5].Note
	expect(t, "a wrong note", m.CheckSeller(seller, newest[:10], 3), false)

	const buyer = 700
	bought := where(m.Data, func(o Order) bool { return o.Buyer == buyer })
	expect(t, "a buyer's orders", m.CheckBuyer(buyer, bought, 3), true)
	expect(t, "one left out", m.CheckBuyer(buyer, bought[1:], 3), false)
	expect(t, "one twice", m.CheckBuyer(buyer, append(slices.Clone(bought), bought[0]), 3), false)
	expect(t, "a change of buyer", m.Acknowledge(m.Begin(inserted.ID, Buyer, buyer, 4), 1, 5), true)
	expect(t, "without the order that it gained", m.CheckBuyer(buyer, bought, 6), false)
}

func TestAuditAndAdoption(t *testing.T) {
	m := newModel(t, MinRows, 1, 2)
	table := where(m.Data, func(o Order) bool { return m.owns(o.ID) })
	scan := func(rows ...Order) Scan {
		return func(visit func(*Order) error) (err error) {
			for i := 0; i < len(rows) && err == nil; i++ {
				err = visit(&rows[i])
			}
			return err
		}
	}
	expect(t, "the loaded table", m.Audit(scan(table...), 1), true)
	expect(t, "a row twice", m.Audit(scan(append(table, table[0])...), 1), false)
	inserted, write := m.BeginInsert(2)
	expect(t, "insert", m.Acknowledge(write, 1, 3), true)
	expect(t, "a lost insert", m.Audit(scan(table...), 4), false)

	changed := append(slices.Clone(table[1:]), inserted)
	changed[0].Buyer = 999_999
	next := newModel(t, MinRows, 1, 2)
	expect(t, "a changed table", next.Audit(scan(changed...), 1), false)
	expect(t, "adoption", next.Adopt(scan(changed...)), true)
	expect(t, "the adopted table", next.Audit(scan(changed...), 1), true)
	if order, _ := next.BeginInsert(2); order.ID <= inserted.ID {
		t.Errorf("order %d would be inserted after %d", order.ID, inserted.ID)
	}
}
