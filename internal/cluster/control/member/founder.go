package member

import (
	"context"
	"log/slog"
	"net/url"
	"slices"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control/peerhttp"
)

// A cluster of one founder begins with a single member, the first member. So did one of two, in earlier releases.
// If that node later returns with a copy of its disk from that time, that
// disk tells it that it is a majority by itself. Only its command line or another
// node can tell it that etcd has grown:
//
//   - If --join names other nodes, it does not start until they have all answered.
//     This depends on no timing, so a cluster grows only from such a node (control.checkMayGrow).
//   - If it names none, the node may really be a whole database, and must start. But its cluster
//     may have grown in an earlier release, or have lost its --join as its disk went back.
//     So it listens for loneWait first, and the other members keep calling it.
//     If no call reaches it in time, it stops at the first that does (fork.go).

const (
	// loneWait is how long a member that knows of no other listens before it starts.
	loneWait = 400 * time.Millisecond
	// callInterval lets several calls fall within loneWait.
	callInterval = loneWait / 4
)

// hasOutgrown reports whether the status is from a cluster that began with its only
// member at the address, and has several by now.
func (s status) hasOutgrown(address string) bool {
	return s.FirstMember == address && len(s.Membership.voters()) > 1
}

// mayStartAlone decides for a member that is the only voter of the newest membership that it has heard
// of.
func (st *startup) mayStartAlone(heard discovery) bool {
	if st.AlwaysAlone {
		return true
	}
	if time.Since(st.began) < loneWait {
		return false
	}
	if st.outgrown {
		st.warn("this node's disk says that it is etcd's only member, but other nodes know of more; waiting for them")
		return false
	}
	if silent := heard.silentAmong(st.Peers); len(silent) > 0 && !st.TrustDisk && !fault.On("control.ignore-silent-peers") {
		st.warn("the embedded etcd waits for the other nodes in --join; if they are gone for good, see --trust-disk", "silent", silent)
		return false
	}
	return true
}

// isUnknownSender reports whether this member is the only voter of its own membership, and Raft
// traffic comes from an address outside that. The member may then be in a fork. It must drop the
// traffic, or it would join the true cluster with diverged entries and replicas before watchForFork
// could stop it.
func (m *Member) isUnknownSender(sender string) bool {
	if sender == "" || m.FirstMember != m.Address {
		return false
	}
	membership := m.status().Membership
	_, known := membership.find(sender)
	return membership.Index > 0 && !known && slices.Equal(addresses(membership.voters()), []string{m.Address})
}

// callFirstMember lets the first member know that it is not alone, until ctx ends.
func (m *Member) callFirstMember(ctx context.Context) {
	for sleep(ctx, callInterval) {
		if m.shouldCallFirstMember() {
			// A call that hangs must not delay the next. Each ends within statusTimeout.
			go m.call(ctx, []string{m.FirstMember})
		}
	}
}

// shouldCallFirstMember keeps the calls few. While the first member is in the membership, every
// running member's Raft transport dials it just as often. Otherwise only the leader calls, if there is
// one.
func (m *Member) shouldCallFirstMember() bool {
	voters, s := m.Known(), m.started()
	switch {
	case len(voters) < 2 || !slices.Contains(voters, m.Address):
		return false
	case s == nil:
		return true
	}
	return !slices.Contains(voters, m.FirstMember) && (s.isLeader() || s.etcd.Leader() == 0)
}

// call tells the nodes at some addresses that this one knows where etcd is.
func (m *Member) call(ctx context.Context, addresses []string) {
	peerhttp.Gather[status](ctx, m.Dial, addresses, statusPath+"?"+url.Values{"caller": {m.Address}}.Encode(), statusTimeout)
}

// adviseJoin tells the operator of the first member what to do once etcd has grown.
func (m *Member) adviseJoin(ctx context.Context) {
	for sleep(ctx, idleInterval) {
		if voters := m.Known(); len(voters) > 1 {
			slog.Warn("the cluster has grown: set this node's --join to other nodes, or on an old disk it may take itself for the whole cluster",
				"members", voters)
			return
		}
	}
}

// guardFirstMember advises the operator on the first member, and calls the first member from the other
// nodes, until ctx ends.
func (m *Member) guardFirstMember(ctx context.Context) {
	switch {
	case m.FirstMember == m.Address && len(m.Peers) == 0:
		m.adviseJoin(ctx)
	case m.FirstMember != m.Address && m.FirstMember != "":
		m.callFirstMember(ctx)
	}
}
