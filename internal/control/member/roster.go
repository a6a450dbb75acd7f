package member

import (
	"cmp"
	"net/url"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// A seat is one place in etcd's membership. Its ID is never used again, even if
// a node at the same address gets another seat.
type seat struct {
	Address string
	ID      uint64 // 0 if it is only hearsay
	Learner bool
}

// A roster is the membership as of some entry of etcd's log.
type roster struct {
	Index uint64 // 0 if it is only hearsay
	Seats []seat
}

func hearsay(addresses []string) (r roster) {
	for _, address := range addresses {
		r.Seats = append(r.Seats, seat{Address: address})
	}
	return r
}

// newRoster reads etcd's own record, as kept by the member at an address. That
// goes before the record, since a node that is alone may move.
func newRoster(index uint64, members []*membership.Member, self uint64, address string) roster {
	r := roster{Index: index}
	for _, m := range members {
		s := seat{Address: addressOf(m), ID: uint64(m.ID), Learner: m.IsLearner}
		if s.ID == self {
			s.Address = address
		}
		r.Seats = append(r.Seats, s)
	}
	slices.SortFunc(r.Seats, func(a, b seat) int { return cmp.Compare(a.ID, b.ID) })
	return r
}

func addressOf(m *membership.Member) string {
	if len(m.PeerURLs) == 0 {
		return ""
	}
	return hostOf(m.PeerURLs[0])
}

func hostOf(text string) string {
	if u, err := url.Parse(text); err == nil {
		return u.Host
	}
	return ""
}

func urlOf(address string) url.URL { return url.URL{Scheme: "http", Host: address} }

func (r roster) find(address string) (seat, bool) {
	if i := slices.IndexFunc(r.Seats, func(s seat) bool { return s.Address == address }); i >= 0 {
		return r.Seats[i], true
	}
	return seat{}, false
}

func (r roster) voters() []seat {
	return slices.DeleteFunc(slices.Clone(r.Seats), func(s seat) bool { return s.Learner })
}

func addresses(seats []seat) (all []string) {
	for _, s := range seats {
		all = append(all, s.Address)
	}
	return all
}
