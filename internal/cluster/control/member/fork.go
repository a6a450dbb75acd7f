package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdmember "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/storage/disk"
)

// Former members that all start on disks from before any other node joined cannot tell that from a restart of the whole
// cluster, and form a second etcd cluster: a fork. The true leader calls every node that is not
// live or is leaving, so they hear of it before they start, unless they are cut off.
// Indexes and terms do not show which cluster is the true one, since both advance. But the removal
// of a member is permanent, and a cluster that has had several voters never has just one again.

const (
	removedPath = "/etcd/removed"
	// forkPoll is how often a running member looks at who has called it.
	forkPoll = 100 * time.Millisecond
	// forkedFile, in Config.Dir, keeps a node that has been in a fork from starting again.
	forkedFile = "forked"
	// maxPadding bounds the entries that forceSnapshot has under way.
	maxPadding = 64
)

// errForked is final. The node's replicas may have gone on from the old disks too,
// and would bring entries into their shards that the others never had.
var errForked = errors.New("this node has run in a second cluster, formed by former members of etcd on old or empty disks; the first cluster has none of what was written to it; empty its directory")

func (s *server) serveRemoved(w http.ResponseWriter, r *http.Request) {
	member, err := strconv.ParseUint(r.FormValue("member"), 10, 64)
	json.NewEncoder(w).Encode(err == nil && s.etcd.IsIDRemoved(member))
}

// HasRemoved reports whether this node has seen etcd remove a member.
func (m *Member) HasRemoved(id uint64) bool {
	m.mu.Lock()
	removed, s := m.removedIDs, m.server
	m.mu.Unlock()
	return slices.Contains(removed, id) || s != nil && s.etcd.IsIDRemoved(id)
}

// withoutForks drops the statuses that lead, or claim to be ahead of this member, with a membership that
// it knows to be past. Such a node counts as silent. One that is merely on an old disk does neither.
func (m *Member) withoutForks(statuses []status) []status {
	own := m.status().Membership
	return slices.DeleteFunc(statuses, func(s status) bool {
		past := len(s.Membership.voters()) == 1 && len(own.voters()) > 1 ||
			slices.ContainsFunc(s.Membership.Members, func(member memberInfo) bool { return m.HasRemoved(member.ID) })
		return past && own.Index > 0 && (s.Leader || s.Membership.Index > own.Index)
	})
}

// checkSuperseded fails unless this member's disk may be given up for a status's membership. An address
// gets a new member only after its last has been removed. So a cluster that lists this node under another
// ID, and has never removed the one on its disk, lacks part of what that disk holds.
func (m *Member) checkSuperseded(ctx context.Context, newest status) error {
	self := m.status()
	listed, _ := newest.Membership.find(m.Address)
	if self.Cluster == 0 || self.holds(listed) {
		return nil
	}
	path := fmt.Sprint(removedPath, "?member=", self.ID)
	if !slices.Contains(peerhttp.Gather[bool](ctx, m.Dial, addresses(newest.Membership.Members), path, statusTimeout), true) {
		return fmt.Errorf("%s is kept, because the etcd at %s has not removed the member that it holds; that etcd is another cluster's, or has gone back", m.Dir, newest.Address)
	}
	return nil
}

// watchForFork fails a server that is part of a fork. A caller's etcd must contradict
// this member's view of the membership, and after that its own etcd must confirm the
// view. A member that has only fallen behind gets no such confirmation.
func (m *Member) watchForFork(ctx context.Context, s *server) {
	member := uint64(s.etcd.MemberID())
	for removed, outgrown := false, false; sleep(ctx, forkPoll) && !s.isStopping(); {
		fault.Reach("member.fork-check")
		if callers := m.callers(); len(callers) > 0 {
			m.forgetCallers()
			removed = removed || slices.Contains(peerhttp.Gather[bool](ctx, m.Dial, callers, fmt.Sprint(removedPath, "?member=", member), statusTimeout), true)
			outgrown = outgrown || m.isOutgrown(ctx, callers)
		}
		if !removed && !outgrown {
			continue
		}
		voters := len(s.confirmedMembership(ctx, m.Address).voters())
		outgrown = outgrown && voters <= 1
		if voters > 0 && (removed || outgrown) {
			select {
			case s.fatal <- errors.Join(errForked, markForked(m.Dir)):
			default:
			}
			return
		}
	}
}

// isOutgrown reports whether this member believes that it is the only voter, while a caller knows of
// more.
func (m *Member) isOutgrown(ctx context.Context, callers []string) bool {
	return len(m.status().Membership.voters()) == 1 &&
		slices.ContainsFunc(peerhttp.Gather[status](ctx, m.Dial, callers, statusPath, statusTimeout), func(s status) bool { return s.hasOutgrown(m.Address) })
}

// confirmedMembership returns the membership by a linearizable read. It is empty if the read fails, or
// if this member is not in it.
func (s *server) confirmedMembership(ctx context.Context, address string) membership {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	members, err := s.etcd.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	if err != nil || !slices.ContainsFunc(members, func(m *etcdmember.Member) bool { return m.ID == s.etcd.MemberID() }) {
		return membership{}
	}
	return newMembership(s.etcd.AppliedIndex(), members, uint64(s.etcd.MemberID()), address)
}

// markForked durably records a fork.
func markForked(dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, forkedFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncDir(dir))
}

// Forked returns an error if a member's directory has been part of a fork.
func Forked(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, forkedFile)); err == nil {
		return errForked
	} else if disk.MayPass(err) {
		return err
	}
	return nil
}

// forceSnapshot has a sole member truncate the start of its log before it gets a peer. A founder that
// later rejoined by replaying that start would for a moment be the only voter again, and could elect
// itself. After the truncation it is sent a snapshot instead.
func (s *server) forceSnapshot(ctx context.Context) error {
	padding, ctx := errgroup.WithContext(ctx)
	padding.SetLimit(maxPadding)
	for index := s.etcd.AppliedIndex(); index <= snapshotEvery && ctx.Err() == nil; index++ {
		padding.Go(func() error {
			_, err := s.etcd.Put(ctx, &pb.PutRequest{Key: []byte(barrierKey)})
			return err
		})
	}
	if err := padding.Wait(); err != nil {
		return err
	}
	return s.checkpoint(1) // a restart would otherwise bring that start back
}
