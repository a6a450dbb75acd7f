package etcdclient

import (
	"context"
	"net/url"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// SetMembers replaces the addresses at which the client looks for a member. It
// does not leave the one that it has.
func (c *Client) SetMembers(members []string, preferred int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = slices.Concat(members[preferred:], members[:preferred])
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *Client) currentMembers() (members []string, changed <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members, c.changed
}

// tryLast moves a member to the end of the search.
func (c *Client) tryLast(address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.members, address); i >= 0 {
		c.members = slices.Concat(c.members[:i], c.members[i+1:], []string{address})
	}
}

// Connected reports whether the client has a member that seems healthy.
func (c *Client) Connected() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session != nil && !c.session.ended.Load()
}

// Voters delivers the sorted addresses of etcd's voters, when the client first
// learns them and after each change. They are those of the members' peer URLs.
// It costs etcd nothing: every check of a member brings the list.
func (c *Client) Voters() <-chan []string { return c.voters }

// noteVoters publishes the voters in a health check's reply, if they have changed. A member that is
// catching up reports past memberships, so a change is first confirmed by a linearizable read.
func (c *Client) noteVoters(ctx context.Context, s *session, reply *pb.MemberListResponse) {
	if slices.Equal(s.voters(reply), c.lastVoters) {
		return
	}
	if reply, err := s.check(ctx, true); err == nil && len(s.voters(reply)) > 0 {
		c.lastVoters = s.voters(reply)
		select {
		case <-c.voters:
		default:
		}
		c.voters <- c.lastVoters
	}
}

func (s *session) voters(reply *pb.MemberListResponse) (addresses []string) {
	for _, m := range reply.GetMembers() {
		if m.GetIsLearner() {
			continue
		}
		if m.GetID() == reply.GetHeader().GetMemberId() {
			addresses = append(addresses, s.address) // a lone member may have moved
		} else if len(m.GetPeerURLs()) > 0 {
			if u, err := url.Parse(m.GetPeerURLs()[0]); err == nil {
				addresses = append(addresses, u.Host)
			}
		}
	}
	slices.Sort(addresses)
	return addresses
}
