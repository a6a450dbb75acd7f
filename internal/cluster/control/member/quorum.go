package member

import "slices"

// This file defines the recovery quorum. A restarted member takes the newest membership that any
// log shows as committed. It must hear from enough other members to intersect every quorum of that
// membership, and of any that is one change away. The best of the voters' logs is then its minimum
// log position.
//
// No later membership can have committed anything. A quorum of the next one would have logged a
// second change, and with it the commit of the first, and one of that quorum has answered.
// quorum_model_test.go checks the rule, and shows why three voters never become two.

// recoveryQuorum returns how many of the other voters a member must hear from, so that
// one of them holds each entry that it has acknowledged. A majority is enough even
// if the entry was committed by a membership with one voter fewer.
func recoveryQuorum(voters int) int { return min(voters/2+1, voters-1) }

// answersFrom returns the statuses of those of the given members that have answered. A node whose disk
// belongs to an earlier member at its address counts as having an empty disk. Two members that know their
// files to be damaged do not count toward each other's quorum: they may have had the only copies of an entry.
func (h discovery) answersFrom(members []memberInfo) (answers []status) {
	for _, s := range h.others {
		i := slices.IndexFunc(members, func(member memberInfo) bool { return member.Address == s.Address })
		switch {
		case i < 0 || s.Cluster != 0 && h.newest.Cluster != 0 && s.Cluster != h.newest.Cluster:
		case s.holds(members[i]) && s.Damaged && h.self.Damaged:
		case s.holds(members[i]):
			answers = append(answers, s)
		default:
			answers = append(answers, status{Address: s.Address})
		}
	}
	return answers
}

// intersectsEveryQuorum reports whether enough members have answered, whether or not
// the learner has become a voter. A member that has forgotten nothing counts itself, and needs only its witnesses.
func (h discovery) intersectsEveryQuorum() bool {
	if len(h.witnesses) > 0 && len(h.answersFrom(h.witnesses)) == len(h.witnesses) {
		return true
	}
	enoughOf := func(members []memberInfo) bool { return len(h.answersFrom(members)) >= recoveryQuorum(len(members)) }
	return enoughOf(h.newest.Membership.voters()) && enoughOf(h.newest.Membership.Members)
}

// minLog returns the end of the best log among the other voters, and whether enough
// members have answered for it to cover every committed entry.
//
// The learner's log does not count. It stores only committed entries until its own disk
// shows it as a voter (filter.go), and then its answer has the newest membership.
func (h discovery) minLog(trustDisk bool) (minLog position, found bool) {
	h.others = slices.DeleteFunc(slices.Clone(h.others), func(s status) bool { return s.Installing })
	for _, s := range h.answersFrom(h.newest.Membership.voters()) {
		if s.Log.compare(minLog) > 0 {
			minLog = s.Log
		}
	}
	return minLog, trustDisk || h.intersectsEveryQuorum()
}

// termMargin is how many terms a candidate may be ahead of all who have answered. It gains
// one with each election in which their pre-votes reach it and its requests for votes are lost.
const termMargin = 1000

// newTerm returns a term later than any in which this member may have voted before it
// restarted. Another member's new term cannot be hidden from all who have answered: that
// member stores it first, and takes part in it only once a recovery quorum has stored it too.
func (h discovery) newTerm() uint64 {
	highest := h.self.Term
	for _, s := range h.answersFrom(h.newest.Membership.Members) {
		highest = max(highest, s.Term)
	}
	return highest + termMargin
}
