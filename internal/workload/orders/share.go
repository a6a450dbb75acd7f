package orders

import (
	"fmt"
	"math"
	"math/rand/v2"
)

// busiestShare is the part of all requests that goes to the busiest order.
const busiestShare = 0.005

// A Share is the orders of every Parts'th seller. Each client process has
// one, and is alone in writing to it, which is how it knows what to expect.
type Share struct {
	*Data
	Part, Parts int64

	sellerCount int64
	ranks       shuffle // from an order's rank by popularity to its number in the share
	offset      float64 // the order of rank r has weight 1/(r+offset)
	logSpan     float64
}

// Share returns the part'th of parts shares, from 0.
func (d *Data) Share(part, parts int64) (*Share, error) {
	if parts > d.sellers {
		return nil, fmt.Errorf("%d rows are enough for at most %d client processes", d.Rows, d.sellers)
	}
	s := &Share{Data: d, Part: part, Parts: parts, sellerCount: (d.sellers - part + parts - 1) / parts}
	s.ranks = newShuffle(s.sellerCount*(d.Rows/d.sellers), mix(d.seed))

	// Zipf's law, with its head flattened by an offset that gives the busiest
	// order its share: 1/offset over the sum of weights, ln(1+rows/offset).
	offset := 1.0
	for range 20 {
		offset = 1 / (busiestShare * math.Log1p(float64(d.Rows)/offset))
	}
	// The shares take the ranks in turn, so together they follow that law.
	// Popular draws from a curve, in which rank r is the stretch around r.
	s.offset = max(0.1, (offset+float64(part))/float64(parts)-0.5)
	s.logSpan = math.Log1p(float64(s.ranks.size) / s.offset)
	return s, nil
}

func (s *Share) owns(id int64) bool { return s.SellerOf(id)%s.Parts == s.Part }

func (s *Share) ranked(rank int64) int64 {
	number := s.ranks.forward(min(rank+1, s.ranks.size) % s.ranks.size)
	return s.sellersOrder(s.Part+number%s.sellerCount*s.Parts, number/s.sellerCount)
}

// Popular picks a loaded order as the traffic does.
func (s *Share) Popular(random *rand.Rand) int64 {
	return s.ranked(int64(s.offset * math.Expm1(s.logSpan*random.Float64())))
}

// Unpopular picks an order to delete. Were that done by popularity, the busy
// orders would be gone in seconds, and most reads would find nothing.
func (s *Share) Unpopular(random *rand.Rand) int64 {
	for {
		if id := s.ranked(s.ranks.size/2 + random.Int64N(s.ranks.size/2)); id > Twins {
			return id
		}
	}
}

// AnyBuyer picks a buyer as if from a random order, NoBuyer included.
func (d *Data) AnyBuyer(random *rand.Rand) int64 { return d.buyerAt(random.Int64N(d.Rows)) }

// PopularBuyer picks the first buyer of a popular order that had one.
func (s *Share) PopularBuyer(random *rand.Rand) int64 {
	for {
		if buyer := s.buyerOf(s.Popular(random)); buyer != NoBuyer {
			return buyer
		}
	}
}
