package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// barrierKey is outside the cluster's keys. Only its commit matters.
const barrierKey = "barrier"

var errNotLeader = errors.New("this member does not lead")

// makeWay commits an entry and hands leadership to the voter at an address.
func (s *server) makeWay(ctx context.Context, successor string) error {
	s.makingWay.Lock()
	defer s.makingWay.Unlock()
	if !s.isLeader() {
		return errNotLeader
	}
	// etcd serves nobody until its first leader has logged the cluster's
	// version. A handover would lose that entry, and cost many seconds.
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
			return s.handOver(ctx, term, m.ID)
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

// handOver succeeds if the term has ended, whoever leads the next.
func (s *server) handOver(ctx context.Context, term uint64, successor types.ID) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if err := s.etcd.MoveLeader(ctx, uint64(s.etcd.MemberID()), uint64(successor)); s.etcd.Term() == term {
		return errors.Join(errors.New("the term has not ended"), err)
	}
	return nil
}
