package orders

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHundredsOfSharesTogetherFollowTheLaw(t *testing.T) {
	const parts, draws = 400, 3000
	data := NewData(7, 300_000_000)
	counts, askers := map[int64]int{}, map[int64]int{}
	var common []int64
	for part := range int64(parts) {
		share, _ := data.Share(part, parts)
		common = share.Common
		random, asked := rand.New(rand.NewPCG(1, uint64(part))), map[int64]bool{}
		for range draws {
			id := share.Popular(random)
			if !share.owns(id) && !share.isCommon[id] || share.isCommon[share.Unpopular(random)] {
				t.Fatalf("share %d picked order %d, or would delete a common one", part, id)
			}
			counts[id]++
			if !asked[id] {
				asked[id] = true
				askers[id]++
			}
		}
	}
	first, _ := data.Share(0, parts)
	for rank, id := range map[float64]int64{0: common[0], 20: common[20], parts: first.ranked(1)} {
		offset := first.popularity.Load().all.offset + 0.5
		want := TallowBusiest / 100 * offset / (offset + rank)
		if got := float64(counts[id]) / (parts * draws); math.Abs(got-want) > 0.25*want {
			t.Errorf("the order of rank %v got %.5f of the requests, want %.5f", rank, got, want)
		}
	}
	if askers[common[0]] != parts {
		t.Errorf("only %d shares asked for the busiest order", askers[common[0]])
	}
}

func TestAClientKnowsItsOwnWritesToACommonOrder(t *testing.T) {
	m, other := newModel(t, 10_000, 3, 10), newModel(t, 10_000, 4, 10)
	id, random := m.Common[0], rand.New(rand.NewPCG(1, 2))
	read := func(buyer int64) error {
		o := m.Order(id)
		o.Buyer = buyer
		return m.CheckOrder(id, []Order{o}, 10)
	}
	first, second := m.NewBuyer(id, random), m.NewBuyer(id, random)
	expect(t, "the loaded buyer", read(m.Order(id).Buyer), true)
	expect(t, "two writes", errors.Join(m.Acknowledge(m.Begin(id, Buyer, first, 1), 1, 2), m.Acknowledge(m.Begin(id, Buyer, second, 3), 1, 4)), true)
	expect(t, "the last of them", read(second), true)
	expect(t, "another client's", read(other.NewBuyer(id, random)), true)
	expect(t, "the one that it overwrote", read(first), false)
	expect(t, "the loaded buyer again", read(m.Order(id).Buyer), false)
	expect(t, "no row", m.CheckOrder(id, nil, 10), false)

	seller := m.SellerOf(id)
	newest := where(m.Data, func(o Order) bool { return o.Seller == seller && o.ID != id })
	expect(t, "another share's seller", m.CheckSeller(seller, newest[:10], 10), true)
	expect(t, "too few of them", m.CheckSeller(seller, newest[:9], 10), false)
	newest[1], newest[2] = newest[2], newest[1]
	expect(t, "out of order", m.CheckSeller(seller, newest[:10], 10), false)
}

func TestADigestReadsOnlyWhatTheModelCannotPredict(t *testing.T) {
	m := newModel(t, MinRows, 0, 1)
	var asked []int64
	digest := func(buyerOf7 int64) (Digest, error) {
		return m.Digest(func(ids []int64) Scan {
			asked = ids
			return func(visit func(*Order) error) error {
				if len(ids) == 0 {
					return nil
				}
				o := m.Order(7)
				o.Buyer = buyerOf7
				return visit(&o)
			}
		}, 100)
	}
	loaded, _ := digest(0)
	m.Begin(7, Buyer, 901, 1) // and never an answer
	unwritten, _ := digest(m.Order(7).Buyer)
	written, _ := digest(901)
	if loaded.Rows != MinRows || unwritten != loaded || written.Sum == loaded.Sum || !slices.Equal(asked, []int64{7}) {
		t.Errorf("%+v after the load, %+v without the write, %+v with it, having read %v", loaded, unwritten, written, asked)
	}
	_, err := digest(902)
	expect(t, "a buyer that nobody wrote", err, false)

	expect(t, "a delete", m.Acknowledge(m.Begin(8, Exists, 0, 2), 1, 3), true)
	if fewer, _ := digest(901); fewer.Rows != MinRows-1 || len(asked) != 1 {
		t.Errorf("%+v after a delete, having read %v", fewer, asked)
	}
}
