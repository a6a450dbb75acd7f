package orders

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sync/atomic"
)

// TallowBusiest is the percentage of all requests that goes to the busiest order.
const TallowBusiest = 0.5

// maxPrivateParts is the most shares for which no order is common. Beyond it the
// busiest order would be much of one client's traffic, and from 200 on, more than all.
const maxPrivateParts = 8

// A Share is the orders of every Parts'th seller. Each client process has
// one, and is alone in writing to it, which is how it knows what to expect.
//
// The exception, where there are many, is the busiest order of each share.
// Those are common: every client reads and changes them, and none deletes them.
type Share struct {
	*Data
	Part, Parts int64
	Common      []int64 // the busiest first

	isCommon    map[int64]bool
	sellerCount int64
	ranks       shuffle // from an order's rank by popularity to its number in the share
	popularity  atomic.Pointer[popularity]
}

// A popularity draws from the ranks of the table, and from those of a share that are not common.
type popularity struct{ all, own zipf }

// A zipf draws ranks. Rank r has weight 1/(r+offset), approximated by the area under that
// curve around r.
type zipf struct{ offset, logSpan float64 }

func newZipf(offset float64, ranks int64) zipf {
	offset = max(0.1, offset-0.5)
	return zipf{offset, math.Log1p(float64(ranks) / offset)}
}

func (z zipf) draw(random *rand.Rand) int64 {
	return int64(z.offset * math.Expm1(z.logSpan*random.Float64()))
}

// Share returns the part'th of parts shares, from 0.
func (d *Data) Share(part, parts int64) (*Share, error) {
	if parts > d.sellers {
		return nil, fmt.Errorf("%d rows are enough for at most %d client processes", d.Rows, d.sellers)
	}
	s := d.bareShare(part, parts)
	if parts > maxPrivateParts {
		s.isCommon = make(map[int64]bool)
		for other := range parts {
			id := d.bareShare(other, parts).ranked(0)
			s.Common, s.isCommon[id] = append(s.Common, id), true
		}
	}
	s.SetBusiest(TallowBusiest)
	return s, nil
}

// SetBusiest gives the busiest order a percentage of all requests.
func (s *Share) SetBusiest(percent float64) {
	// Zipf's law, with its head flattened by an offset that gives the busiest
	// order its share: ln(1+1/x) over ln(1+rows/x), where x is offset-0.5 as in newZipf.
	offset := 1.0
	for range 20 {
		offset = 0.5 + 1/math.Expm1(percent/100*math.Log1p(float64(s.Rows)/(offset-0.5)))
	}
	// The shares take the ranks in turn, so together they follow that law.
	own := newZipf((offset+float64(len(s.Common))+float64(s.Part))/float64(s.Parts), s.ranks.size)
	s.popularity.Store(&popularity{newZipf(offset, s.Rows), own})
}

func (d *Data) bareShare(part, parts int64) *Share {
	s := &Share{Data: d, Part: part, Parts: parts, sellerCount: (d.sellers - part + parts - 1) / parts}
	s.ranks = newShuffle(s.sellerCount*(d.Rows/d.sellers), mix(d.seed))
	return s
}

func (s *Share) owns(id int64) bool { return s.SellerOf(id)%s.Parts == s.Part }

// ids yields the share's ids up to last, in no order.
func (s *Share) ids(last int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for round := range (last-1)/s.sellers + 1 {
			for seller := s.Part; seller < s.sellers; seller += s.Parts {
				if id := s.sellersOrder(seller, round); id <= last && !yield(id) {
					return
				}
			}
		}
	}
}

// FirstInserts returns the ids that the share's first inserts have.
func (s *Share) FirstInserts(count int) (ids []int64) {
	for id := s.Rows + 1; len(ids) < count; id++ {
		if s.owns(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s *Share) ranked(rank int64) int64 {
	number := s.ranks.forward(min(rank+1, s.ranks.size) % s.ranks.size)
	return s.sellersOrder(s.Part+number%s.sellerCount*s.Parts, number/s.sellerCount)
}

// Popular picks a loaded order as the traffic does.
func (s *Share) Popular(random *rand.Rand) int64 {
	p := s.popularity.Load()
	if s.Common == nil {
		return s.ranked(p.own.draw(random))
	}
	if rank := p.all.draw(random); rank < s.Parts {
		return s.Common[rank]
	}
	return s.ranked(1 + p.own.draw(random))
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

// NewBuyer picks a buyer for an order as if from a random one, NoBuyer included.
// A common order gets one that only this share gives it, so that a client knows
// its own writes when it meets them again.
func (s *Share) NewBuyer(id int64, random *rand.Rand) int64 {
	buyer := s.buyerAt(random.Int64N(s.Rows))
	if s.isCommon[id] {
		buyer += s.Part - buyer%s.Parts
		if buyer == s.buyerOf(id) {
			buyer += s.Parts
		}
	}
	return buyer
}

// givenByOther reports whether another share may have given a common order this buyer.
func (s *Share) givenByOther(id, buyer int64) bool {
	return s.isCommon[id] && buyer%s.Parts != s.Part && buyer != s.buyerOf(id)
}

// PopularBuyer picks the first buyer of a popular order that had one.
func (s *Share) PopularBuyer(random *rand.Rand) int64 {
	for {
		if buyer := s.buyerOf(s.Popular(random)); buyer != NoBuyer {
			return buyer
		}
	}
}
