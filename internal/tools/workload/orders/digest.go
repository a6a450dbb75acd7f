package orders

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"time"
)

// A Digest stands for a set of rows, in any order.
type Digest struct {
	Rows int64
	Sum  uint64
}

// Add adds the rows of another set.
func (d *Digest) Add(other Digest) { d.Rows, d.Sum = d.Rows+other.Rows, d.Sum+other.Sum }

// columnTexts spell each column in SQL as appendText does here.
var columnTexts = map[string]string{
	"order_id":    "order_id::text",
	"buyer_id":    fmt.Sprintf("coalesce(buyer_id, %d)::text", NoBuyer),
	"seller_id":   "seller_id::text",
	"status":      "status",
	"total_cents": "total_cents::text",
	"created_at": fmt.Sprintf("(date_part('epoch', created_at - timestamptz '%s') * 1000000)::bigint::text",
		time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).Add(firstOrder).Format(time.RFC3339)),
	"promo": "coalesce(promo, '')",
	"note":  "note",
}

// DigestSQL returns the aggregates with which a database makes a Digest of some
// columns, where the rows lie. Of all the Columns, it is a Model's.
func DigestSQL(columns []string) string {
	text := columnTexts[columns[0]]
	for _, column := range columns[1:] {
		text += " || ',' || " + columnTexts[column]
	}
	return fmt.Sprintf("count(*), coalesce(sum(crc32c(%s)), 0)", text)
}

func appendText(text []byte, o *Order) []byte {
	number := func(n int64) { text = append(strconv.AppendInt(text, n, 10), ',') }
	number(o.ID)
	number(o.Buyer)
	number(o.Seller)
	text = append(append(text, o.Status...), ',')
	number(o.TotalCents)
	number(o.CreatedAt - firstOrder.Microseconds())
	return append(append(append(text, o.Promo...), ','), o.Note...)
}

// Digest returns what the share's rows must add up to, with the traffic stopped. It reads and
// checks only the orders that the model cannot predict: the common ones, and those with writes
// that overlapped or never learned their outcome.
func (m *Model) Digest(fetch func(ids []int64) Scan, now time.Duration) (Digest, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var digest Digest
	var text []byte
	table := crc32.MakeTable(crc32.Castagnoli)
	add := func(o *Order) {
		text = appendText(text[:0], o)
		digest.Add(Digest{1, uint64(crc32.Checksum(text, table))})
	}

	open := make(map[int64]bool)
	maps.Copy(open, m.isCommon)
	for c := range m.versions {
		if !m.must(c, m.currentValue(c), now) {
			open[c.id] = true
		}
	}
	read := func(visit func(*Order) error) error {
		return fetch(slices.Collect(maps.Keys(open)))(func(row *Order) error {
			if m.owns(row.ID) {
				add(row)
			}
			return visit(row)
		})
	}
	if err := m.verify(read, maps.Keys(open), now); err != nil {
		return Digest{}, err
	}

	var o Order
	for id := range m.ownIDs {
		if !open[id] && m.currentValue(cell{id, Exists}) == 1 {
			o = m.Order(id)
			o.Status, o.Buyer = Statuses[m.currentValue(cell{id, Status})], m.currentValue(cell{id, Buyer})
			add(&o)
		}
	}
	return digest, nil
}

// currentValue returns a value of a cell that nothing has overwritten.
func (m *Model) currentValue(c cell) int64 {
	for _, v := range m.versions[c] {
		if v.overwritten == never {
			return v.value
		}
	}
	return m.initial(c)
}
