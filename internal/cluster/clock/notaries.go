package clock

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/transport"
)

// The members of the time quorum are the notaries of the operator's etcd (control/notary.go). Every statement on a
// table needs most of them anyway.
//
// An old copy of etcd names old members, who must be able to expose it after they have been replaced. So an epoch
// with other nodes is announced first, and the old members notarize that. A copy from before the announcement lacks
// their mark. One from after it names the new members, and a comparison asks most of those too.

const (
	announcedKey = "announced-epoch"
	// notaryTimeout bounds the wait for a notary that is neither suspected nor answers.
	notaryTimeout = 3 * time.Second
	// stragglerTimeout is how long a comparison waits beyond a majority, of which some may have lost their disks.
	stragglerTimeout = 100 * time.Millisecond
)

var notarizeMethod = transport.NewMethod[etcdMark, etcdMark](219, "clock.notarize").FailFast()

type etcdMark struct{ revision int64 }

func (m *etcdMark) Wire(c *wire.Codec) { wire.Int(c, &m.revision) }

func (c *Clock) serveAsNotary() {
	notarizeMethod.Handle(c.transport, func(ctx context.Context, _ base.NodeID, req *etcdMark) (*etcdMark, error) {
		highest, err := c.plane.AnswerAsNotary(ctx, req.revision)
		return &etcdMark{highest}, err
	})
	c.plane.SetNotaries(c.askNotaries)
}

// askNotaries is the node's control.Notaries.
func (c *Clock) askNotaries(ctx context.Context, mark int64) (highest int64, err error) {
	reply, err := c.plane.Txn(ctx).Then(clientv3.OpGet(epochKey), clientv3.OpGet(announcedKey)).Commit()
	if err != nil {
		return 0, err
	}
	return c.askNamedIn(ctx, reply, mark)
}

// askNamedIn asks the notaries that etcd's reply names. A node is its own until the cluster has a time quorum that can be.
func (c *Clock) askNamedIn(ctx context.Context, reply *clientv3.TxnResponse, mark int64) (highest int64, err error) {
	var present, announced epoch
	for i, e := range []*epoch{&present, &announced} {
		for _, kv := range reply.Responses[i].GetResponseRange().Kvs {
			if err := wire.Unmarshal(kv.Value, e); err != nil {
				return 0, err
			}
		}
	}
	if present.number == firstEpoch || c.plane.Version() < wire.V8 {
		return c.plane.AnswerAsNotary(ctx, mark)
	}
	highest, err = c.askMost(ctx, present.nodes(), mark)
	if err != nil || mark != 0 || announced.number != present.number+1 {
		return highest, err
	}
	next, err := c.askMost(ctx, announced.nodes(), mark)
	return max(highest, next), err
}

// askMost returns the highest answer of most of some nodes. A silent one that the operator has removed counts as one that
// has lost its disk. The calls to the rest go on, so that each mark normally reaches all.
func (c *Clock) askMost(ctx context.Context, nodes []base.NodeID, mark int64) (highest int64, _ error) {
	type answer struct {
		node base.NodeID
		mark *etcdMark
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), notaryTimeout)
			defer cancel()
			reply, err := notarizeMethod.Call(ctx, c.transport, node, &etcdMark{mark})
			if err != nil {
				reply = nil
			}
			answers <- answer{node, reply}
		}()
	}
	var enough <-chan time.Time
	needed, removed := len(nodes)/2+1, 0
	for range nodes {
		select {
		case a := <-answers:
			if a.mark != nil {
				highest, needed = max(highest, a.mark.revision), needed-1
			} else if c.fleet.Removed(a.node) {
				removed++
			}
		case <-enough:
			return highest, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		if needed == 0 && mark != 0 {
			return highest, nil
		}
		if needed == 0 && enough == nil {
			enough = time.After(stragglerTimeout)
		}
	}
	if needed > removed {
		return 0, control.ErrNoNotaries
	}
	return highest, nil
}

// announce comes before an epoch with other nodes. It returns the conditions under which that may be written.
func (c *Clock) announce(ctx context.Context, old, next epoch) ([]clientv3.Cmp, error) {
	if !c.plane.GuardsEtcd() || old.number == firstEpoch || slices.Equal(old.nodes(), next.nodes()) {
		return nil, nil
	}
	reply, err := c.plane.Put(ctx, announcedKey, string(wire.Marshal(&next)))
	if err != nil {
		return nil, err
	}
	return []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(announcedKey), "=", reply.Header.Revision)}, nil
}
