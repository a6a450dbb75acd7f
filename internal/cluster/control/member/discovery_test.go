package member

import "testing"

func TestACopyOfALoneMemberDoesNotGoByTheOriginalsMembership(t *testing.T) {
	at := func(address string, index uint64) status {
		return status{Address: address, ID: 7, Cluster: 1, Membership: membership{Index: index, Members: []memberInfo{{Address: address, ID: 7}}}}
	}
	heard := discovery{self: at("copy", 10), newest: at("copy", 10)}
	heard.add([]status{at("original", 20)})
	if _, listed := heard.newest.Membership.find("original"); listed {
		t.Errorf("the copy goes by %+v", heard.newest.Membership)
	}
}
