package member

import (
	"math/rand/v2"
	"slices"
)

// In a cold start no member has run on from a time with a leader. The members' disks may then all be old
// copies, from before other nodes took their places. So a member first hears from most of the other nodes
// that its disk knows of, and those say who the voters are by now. Only if the disks know of no other node
// can nothing tell such a start from a sound one.

// maxOthersAsked bounds the other nodes that one round asks.
const maxOthersAsked = 32

// unheardOthers returns the nodes beyond the voters that have yet to vouch for a cold start, in random order, and
// how many there are in all.
func (st *startup) unheardOthers(voters []string) (unheard []string, all int) {
	unheard = slices.DeleteFunc(slices.Clone(st.Others), func(address string) bool { return slices.Contains(voters, address) })
	all = len(unheard)
	unheard = slices.DeleteFunc(unheard, func(address string) bool { return slices.Contains(st.vouched, address) })
	rand.Shuffle(len(unheard), func(i, j int) { unheard[i], unheard[j] = unheard[j], unheard[i] })
	return unheard, all
}

// othersToAsk returns whom a discovery that finds no leader should ask beyond the members.
func (st *startup) othersToAsk() []string {
	unheard, _ := st.unheardOthers(nil)
	leavers := slices.Clone(st.Leavers)
	rand.Shuffle(len(leavers), func(i, j int) { leavers[i], leavers[j] = leavers[j], leavers[i] })
	unheard = append(unheard, leavers...)
	return slices.Concat(st.Peers[:min(len(st.Peers), maxPeersAsked)], unheard[:min(len(unheard), maxOthersAsked)])
}

// successorsNamedBy returns the silent voters of a leaver, if they show that this disk is old. Nobody waits for a leaver,
// and it may be far behind. So its word counts only if it names a voter that this disk has never heard of.
func (st *startup) successorsNamedBy(leaver status, heard discovery) []string {
	silent := heard.silentAmong(leaver.Voters)
	known := slices.Concat(st.Others, st.Leavers, addresses(heard.newest.Membership.Members), st.Known())
	if 2*len(silent) < len(leaver.Voters) || !slices.ContainsFunc(silent, func(address string) bool { return !slices.Contains(known, address) }) {
		return nil
	}
	return silent
}

// awaitedOthers returns the silent nodes that hold up a start without a leader, or nil if it may go ahead.
// A node vouches for the start if most of the voters that it knows have answered too, since a newer
// membership would then have shown.
func (st *startup) awaitedOthers(heard discovery) []string {
	if st.TrustDisk {
		return nil
	}
	for _, s := range heard.others {
		if s.CaughtUp && s.Cluster == heard.newest.Cluster && slices.ContainsFunc(heard.newest.Membership.voters(), s.holds) {
			return nil
		}
		if 2*len(heard.silentAmong(s.Voters)) < max(len(s.Voters), 1) && !slices.Contains(st.vouched, s.Address) {
			st.vouched = append(st.vouched, s.Address)
		}
	}
	for _, s := range heard.others {
		if !slices.Contains(st.Leavers, s.Address) || s.Home != heard.self.Home { // another cluster may have the address by now
			continue
		}
		if successors := st.successorsNamedBy(s, heard); successors != nil {
			return successors
		}
	}
	if unheard, all := st.unheardOthers(addresses(heard.newest.Membership.voters())); 2*len(unheard) >= all && all > 0 {
		slices.Sort(unheard)
		return unheard
	}
	return nil
}
