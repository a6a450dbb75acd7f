package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// barrierKey is outside the cluster's keys. It is written only to make etcd commit an entry.
const barrierKey = "barrier"

var errNotLeader = errors.New("this member does not lead")

// transferLeadership commits an entry and hands leadership to the voter at an address.
func (s *server) transferLeadership(ctx context.Context, successor string) error {
	s.transferring.Lock()
	defer s.transferring.Unlock()
	if !s.isLeader() {
		return errNotLeader
	}
	// etcd serves nobody until its first leader has logged the cluster's
	// version. A transfer would lose that entry, and cost many seconds.
	if s.etcd.ClusterVersion() == nil {
		return errors.New("the cluster is still being founded")
	}
	term := s.etcd.Term()
	if err := s.commitBarrier(ctx); err != nil {
		return err
	}
	if !s.isLeader() || s.etcd.Term() != term {
		return errNotLeader
	}
	for _, m := range s.etcd.Cluster().Members() {
		if addressOf(m) == successor && !m.IsLearner {
			return s.moveLeader(ctx, term, m.ID)
		}
	}
	return fmt.Errorf("no voter is at %q", successor)
}

// commitBarrier gives up as soon as this member stops leading. It may have lost
// its majority, and the member that waits for it may be needed to make one.
func (s *server) commitBarrier(ctx context.Context) error {
	ctx, cancel := s.whileLeading(ctx)
	defer cancel()
	_, err := s.etcd.Put(ctx, &pb.PutRequest{Key: []byte(barrierKey)})
	return err
}

// whileLeading returns a context that ends once this member does not lead.
func (s *server) whileLeading(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for s.isLeader() && sleep(ctx, tickMilliseconds*time.Millisecond) {
		}
	}()
	return ctx, cancel
}

// moveLeader transfers the leadership. It succeeds if the term has ended, whoever leads the next.
func (s *server) moveLeader(ctx context.Context, term uint64, successor types.ID) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	err := s.etcd.MoveLeader(ctx, uint64(s.etcd.MemberID()), uint64(successor))
	// etcd reports the term of the last entry that it has applied, which follows the election by a commit.
	applying, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowRequestTimeout/2)
	defer cancel()
	for s.etcd.Term() == term {
		if s.isLeader() || !sleep(applying, termPoll) {
			return errors.Join(errors.New("the term has not ended"), err)
		}
	}
	return nil
}
