package member

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"

	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// A memberInfo describes one member of etcd. Its ID is never used again, even if a node at the same
// address is added later.
type memberInfo struct {
	Address string
	ID      uint64 // 0 if the membership is unconfirmed
	Learner bool
}

func (s memberInfo) compare(other memberInfo) int { return cmp.Compare(s.ID, other.ID) }

// A membership lists etcd's members as of some entry of its log.
type membership struct {
	Index   uint64 // 0 if it is unconfirmed
	Members []memberInfo
}

// unconfirmedMembership makes a membership of addresses that come from the node's own records or
// command line, and not from etcd.
func unconfirmedMembership(addresses []string) (r membership) {
	for _, address := range addresses {
		r.Members = append(r.Members, memberInfo{Address: address})
	}
	return r
}

// newMembership converts etcd's list of members. The local member's present address overrides the
// listed one, because a cluster of one node may change its address.
func newMembership(index uint64, members []*etcdmember.Member, self uint64, address string) membership {
	r := membership{Index: index}
	for _, m := range members {
		s := memberInfo{Address: addressOf(m), ID: uint64(m.ID), Learner: m.IsLearner}
		if s.ID == self {
			s.Address = address
		}
		r.Members = append(r.Members, s)
	}
	slices.SortFunc(r.Members, memberInfo.compare)
	return r
}

func addressOf(m *etcdmember.Member) string {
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

func (cfg Config) urlOf(address string) url.URL {
	if cfg.Certs != "" {
		return url.URL{Scheme: "https", Host: address}
	}
	return url.URL{Scheme: "http", Host: address}
}

// checkScheme refuses a node that has gained or lost its certificates. etcd has recorded whether
// to reach each peer with TLS, and could change that only by a vote of those peers.
func (cfg Config) checkScheme(s *server) error {
	for _, peer := range s.etcd.Cluster().Members() {
		if peer.ID != s.etcd.MemberID() && !slices.Contains(peer.PeerURLs, new(cfg.urlOf(addressOf(peer))).String()) {
			return fmt.Errorf("this cluster's nodes reach each other as %v: whether a cluster has --certs is fixed when it gets its second node; "+
				"to change that, restore a backup into a new cluster", peer.PeerURLs)
		}
	}
	return nil
}

func (r membership) find(address string) (memberInfo, bool) {
	if i := slices.IndexFunc(r.Members, func(s memberInfo) bool { return s.Address == address }); i >= 0 {
		return r.Members[i], true
	}
	return memberInfo{}, false
}

func (r membership) voters() []memberInfo {
	return slices.DeleteFunc(slices.Clone(r.Members), func(s memberInfo) bool { return s.Learner })
}

func addresses(members []memberInfo) (all []string) {
	for _, s := range members {
		all = append(all, s.Address)
	}
	return all
}
