// Package orders is the benchmark's data, and what a client knows about it.
//
// An order is a function of a seed and its id, so a client can tell whether a
// row is right without having stored it. The function can be inverted for
// sellers and buyers, so a client can also tell whether a row is missing.
// Only what the traffic has changed is kept in memory, by a Model.
//
// The package does no I/O, and is handed the time.
package orders

import (
	"math/big"
	"math/bits"
	"math/rand/v2"
	"time"
)

// Schema is the table's definition, after its name.
const Schema = `(
	order_id    bigint PRIMARY KEY,
	buyer_id    bigint,
	seller_id   bigint NOT NULL,
	status      text NOT NULL,
	total_cents bigint NOT NULL,
	created_at  timestamptz NOT NULL,
	promo       text,
	note        text NOT NULL
)`

// Columns lists the table's columns, in the order of an Order's fields.
const Columns = "order_id, buyer_id, seller_id, status, total_cents, created_at, promo, note"

// An Order is one row. Its byte slices are not its own.
type Order struct {
	ID         int64
	Buyer      int64 // NoBuyer for NULL
	Seller     int64
	Status     []byte
	TotalCents int64
	CreatedAt  int64  // in microseconds since 2000, as PostgreSQL counts
	Promo      []byte // nil for NULL
	Note       []byte
}

// Statuses are the values of an order's status.
var Statuses = [][]byte{
	[]byte("placed"), []byte("paid"), []byte("packed"), []byte("shipped"),
	[]byte("delivered"), []byte("returned"), []byte("refunded"), []byte("disputed"),
}

const (
	// NoBuyer stands for the NULL buyer of a guest's order.
	NoBuyer = 0

	// MinRows is the size below which the shares of buyers lose their meaning.
	MinRows = 1000

	// Twins is the number of orders, from id 1, that were created in the same
	// microsecond, so that a unique index on that has one duplicate to find.
	// They are never deleted, and never have the same buyer.
	Twins = 2
)

const (
	bigBuyer        = 1 // has 1% of the orders
	guestPercent    = 2
	ordersPerBuyer  = 8
	ordersPerSeller = 200
	minSellers      = 64
	promoPercent    = 25
	promoCount      = 1000
	promoBytes      = 8
	noteBytes       = 100 // on average, for a row of about 150
	orderInterval   = 7 * time.Millisecond
	firstOrder      = 25 * 365 * 24 * time.Hour

	// Notes are cut from this much prose, made of this many words.
	proseBytes = 1 << 20
	vocabulary = 4096
)

// Data is all the orders of one seed: those that are loaded, with ids from 1
// to Rows, and those that may be inserted after them.
type Data struct {
	Rows int64

	seed    uint64
	sellers int64
	buyers  shuffle // from an id less one to a place in the list of all orders by buyer
	prose   []byte
}

// NewData returns the orders of a seed. There are at least MinRows.
func NewData(seed, rows int64) *Data {
	d := &Data{Rows: rows, seed: mix(uint64(seed)), sellers: max(minSellers, rows/ordersPerSeller)}
	d.buyers = newShuffle(rows, d.seed)
	random := rand.New(rand.NewPCG(d.seed, 0))
	words := make([][]byte, vocabulary)
	for i := range words {
		for range 2 + random.IntN(8) {
			words[i] = append(words[i], 'a'+byte(random.IntN(26)))
		}
	}
	for len(d.prose) < proseBytes+2*noteBytes {
		d.prose = append(append(d.prose, words[random.IntN(vocabulary)]...), ' ')
	}
	return d
}

// Order returns an order as it is before any change.
func (d *Data) Order(id int64) Order {
	a := mix(d.seed ^ uint64(id))
	b := mix(a)
	o := Order{
		ID:         id,
		Buyer:      d.buyerOf(id),
		Seller:     d.SellerOf(id),
		Status:     Statuses[d.statusOf(id)],
		TotalCents: 100 + int64(a>>8%100_000),
		CreatedAt:  firstOrder.Microseconds() + max(id, Twins)*orderInterval.Microseconds(),
		Note:       d.prose[b%proseBytes:][:noteBytes/2+b>>20%noteBytes],
	}
	if a>>32%100 < promoPercent {
		o.Promo = d.prose[b>>40%promoCount*promoBytes:][:promoBytes]
	}
	return o
}

func (d *Data) statusOf(id int64) int64 { return int64(mix(d.seed^uint64(id)) % uint64(len(Statuses))) }

// SellerOf returns an order's seller, from 0. Ids are assigned in rounds, one to each seller,
// and each round starts with a different seller.
func (d *Data) SellerOf(id int64) int64 {
	round, turn := (id-1)/d.sellers, (id-1)%d.sellers
	return (turn + d.firstSeller(round)) % d.sellers
}

// sellersOrder is the inverse of SellerOf.
func (d *Data) sellersOrder(seller, round int64) int64 {
	return 1 + round*d.sellers + (seller+d.sellers-d.firstSeller(round))%d.sellers
}

func (d *Data) firstSeller(round int64) int64 {
	return int64(mix(d.seed+uint64(round)) % uint64(d.sellers))
}

func (d *Data) buyerOf(id int64) int64 {
	switch {
	case id < Twins:
		return NoBuyer
	case id > d.Rows:
		return d.buyerAt(int64(mix(d.seed-uint64(id)) % uint64(d.Rows)))
	}
	return d.buyerAt(d.buyers.forward(id - 1))
}

// buyerAt returns the buyer at a position in the list of all orders by buyer. The big buyer's
// orders come first, then the guests'.
func (d *Data) buyerAt(place int64) int64 {
	switch {
	case place < d.Rows/100:
		return bigBuyer
	case place < d.Rows/100*(1+guestPercent):
		return NoBuyer
	}
	return bigBuyer + 1 + place/ordersPerBuyer
}

// buyersOrders returns ids among which are all that were loaded with this buyer.
func (d *Data) buyersOrders(buyer int64) (ids []int64) {
	first, count := (buyer-bigBuyer-1)*ordersPerBuyer, int64(ordersPerBuyer)
	if buyer == bigBuyer {
		first, count = 0, d.Rows/100
	}
	for place := first; place < min(first+count, d.Rows); place++ {
		ids = append(ids, 1+d.buyers.backward(place))
	}
	return ids
}

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A shuffle permutes the numbers below size, by multiplying modulo size.
type shuffle struct{ size, factor, inverse int64 }

func newShuffle(size int64, seed uint64) shuffle {
	// A factor from the middle third sends neighbours far apart.
	for factor := size/3 + int64(seed%uint64(size/3+1)); ; factor++ {
		if inverse := new(big.Int).ModInverse(big.NewInt(factor), big.NewInt(size)); inverse != nil {
			return shuffle{size: size, factor: factor, inverse: inverse.Int64()}
		}
	}
}

func (s shuffle) forward(x int64) int64  { return s.multiply(x, s.factor) }
func (s shuffle) backward(x int64) int64 { return s.multiply(x, s.inverse) }

func (s shuffle) multiply(a, b int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return int64(bits.Rem64(high, low, uint64(s.size)))
}
