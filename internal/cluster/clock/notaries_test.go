package clock

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
)

// etcd's history stands for every copy that could have been taken. The writer is never a notary.
func TestTheNotariesThatAnyOldCopyOfEtcdNamesExposeIt(t *testing.T) {
	s := startHandSet(t, 7)
	ctx, writer, random := t.Context(), s.clocks[7], rand.New(rand.NewPCG(1, 2))
	confirm := func() (revision int64) {
		eventually(t, func() error {
			reply, err := writer.plane.Put(ctx, "confirmed", "")
			if err == nil {
				revision = reply.Header.Revision
			}
			return err
		})
		return revision
	}
	first := confirm()
	for range 6 {
		var nodes []base.NodeID
		for _, i := range random.Perm(6)[:1+2*random.IntN(2)] {
			nodes = append(nodes, base.NodeID(i+1))
		}
		slices.Sort(nodes)
		eventually(t, func() error {
			if err := writer.succeed(ctx, writer.view.Load(), nodes); err != nil || slices.Equal(writer.Members(), nodes) {
				return err
			}
			return errors.New("the epoch had changed")
		})
		for copied, last := first, confirm(); copied < last; copied++ {
			eventually(t, func() error {
				at := clientv3.WithRev(copied)
				old, err := writer.plane.Txn(ctx).Then(clientv3.OpGet(epochKey, at), clientv3.OpGet(announcedKey, at), clientv3.OpGet("mark", at)).Commit()
				if err != nil {
					return err
				}
				highest, err := writer.askNamedIn(ctx, old, 0)
				if marks := old.Responses[2].GetResponseRange().Kvs; err == nil && len(marks) > 0 && highest <= marks[0].ModRevision {
					t.Fatalf("a copy from revision %d passes, though %d has been confirmed by %v", copied, last, nodes)
				}
				return err
			})
		}
	}
}

func TestNotariesThatAreLostCountOnlyOnceTheyAreRemoved(t *testing.T) {
	s := startHandSet(t, 3)
	answers := func() error {
		_, err := s.clocks[1].askNotaries(t.Context(), 1)
		return err
	}
	s.stop(3)
	eventually(t, answers)
	s.stop(2)
	if err := answers(); !errors.Is(err, control.ErrNoNotaries) {
		t.Fatalf("one notary of three gives %v", err)
	}
	s.fleet.removed.Store(base.NodeID(2), nil)
	eventually(t, answers)
}
