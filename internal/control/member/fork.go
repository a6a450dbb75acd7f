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
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/control/inquiry"
)

// Former members that all start on old disks cannot tell that from a restart of the
// whole cluster, and form a second etcd: a fork. The true leader calls every node
// that is not live, so they soon hear of it. Indexes and terms do not say which of
// the two is true, since both go on. But a seat is dismissed only once, and for good.

const (
	dismissedPath = "/etcd/dismissed"
	// forkPoll is how often a running member looks at who has called it.
	forkPoll = 100 * time.Millisecond
	// forkedFile, in Config.Dir, keeps a node from starting again.
	forkedFile = "forked"
	// maxPadding bounds the entries that outgrowFounding has under way.
	maxPadding = 64
)

// errForked is final. The node's replicas may have gone on from the old disks too,
// and would bring entries into their shards that the others never had.
var errForked = errors.New("this node has run in a second cluster, formed from old copies of the disks of etcd's former members; empty its directory")

func (s *server) serveDismissed(w http.ResponseWriter, r *http.Request) {
	seat, err := strconv.ParseUint(r.FormValue("seat"), 10, 64)
	json.NewEncoder(w).Encode(err == nil && s.etcd.IsIDRemoved(seat))
}

// watchForFork fails a server that is part of a fork. Another etcd must have dismissed
// its seat, and after that its own must confirm that it has not. A member that has
// only missed its dismissal gets no such confirmation.
func (m *Member) watchForFork(ctx context.Context, s *server) {
	seat := uint64(s.etcd.MemberID())
	for dismissed := false; sleep(ctx, forkPoll) && !s.isStopping(); {
		if callers := m.callers(); !dismissed && len(callers) > 0 {
			m.forgetCallers()
			dismissed = slices.Contains(inquiry.Gather[bool](ctx, callers, fmt.Sprint(dismissedPath, "?seat=", seat), statusTimeout), true)
		}
		if dismissed && s.confirmsSeat(ctx) {
			select {
			case s.fatal <- errors.Join(errForked, os.WriteFile(filepath.Join(m.Dir, forkedFile), nil, 0o600)):
			default:
			}
			return
		}
	}
}

func (s *server) confirmsSeat(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	members, err := s.etcd.MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	return err == nil && slices.ContainsFunc(members, func(m *membership.Member) bool { return m.ID == s.etcd.MemberID() })
}

// Forked returns an error if a member's directory has been part of a fork.
func Forked(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, forkedFile)); err == nil {
		return errForked
	}
	return nil
}

// outgrowFounding has a lone member shed the start of its log before it gets a peer.
// A founder that later rejoined by replaying that start would for a moment be the
// only voter again, and could elect itself. Now it is sent a snapshot.
func (s *server) outgrowFounding(ctx context.Context) error {
	padding, ctx := errgroup.WithContext(ctx)
	padding.SetLimit(maxPadding)
	for index := s.etcd.AppliedIndex(); index <= snapshotEvery && ctx.Err() == nil; index++ {
		padding.Go(func() error {
			_, err := s.etcd.Put(ctx, &pb.PutRequest{Key: []byte(barrierKey)})
			return err
		})
	}
	return padding.Wait()
}
