package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport/transporttest"
)

type number struct{ N int }

func (n *number) Wire(c *wire.Codec) { wire.Int(c, &n.N) }

var addSelf = NewMethod[number, number](201, "add self")

func firstNodes(count int) (nodes []base.NodeID) {
	for i := range count {
		nodes = append(nodes, base.NodeID(i+1))
	}
	return nodes
}

func TestGroupsAreFewAndSmall(t *testing.T) {
	for count, most := range map[int]int{0: 0, 3: 3, maxDirect: maxDirect, 17: 5, 400: 20, 1000: 32} {
		groups := Groups(firstNodes(count))
		if !slices.Equal(slices.Concat(groups...), firstNodes(count)) || len(groups) > most || count > 0 && len(groups[0]) > most {
			t.Errorf("%d nodes: %v", count, groups)
		}
	}
}

// Of four groups of five, one has lost its relay, one a member, and in one a
// member refuses. Every other node's reply arrives, and so does the refusal.
func TestEachAnswerIsItsNodesOwn(t *testing.T) {
	const lostRelay, lostMember, refuser = 5, 7, 12
	network, nodes := transporttest.NewNetwork(t), firstNodes(20)
	var refusals atomic.Int32
	for _, node := range nodes {
		started := network.Start(node)
		addSelf.Handle(started, func(_ context.Context, n *number) (*number, error) {
			if node == refuser {
				refusals.Add(1)
				return nil, pgerr.New(pgerr.DiskFull, "full")
			}
			return &number{n.N + int(node)}, nil
		})
		if node == lostRelay || node == lostMember {
			started.Close()
		}
	}
	caller := network.Start(21)
	// On an overloaded machine, a healthy node can be too slow to answer a dial.
	isLate := func(a Answer[number]) bool {
		return a.Err != nil && a.Node != lostRelay && a.Node != lostMember && !pgerr.Is(a.Err, pgerr.DiskFull)
	}
	var answers []Answer[number]
	for deadline := time.Now().Add(time.Minute); answers == nil || slices.ContainsFunc(answers, isLate) || refusals.Load() < 2; {
		if time.Now().After(deadline) {
			t.Fatalf("the refuser was asked %d times, and the answers are %+v", refusals.Load(), answers)
		}
		refusals.Store(0)
		answers = addSelf.CallAll(t.Context(), caller, nodes, &number{100})
	}
	var answered []base.NodeID
	for _, a := range answers {
		answered = append(answered, a.Node)
		if fails := a.Node == lostRelay || a.Node == lostMember || a.Node == refuser; fails != (a.Err != nil) || !fails && a.Reply.N != 100+int(a.Node) {
			t.Errorf("node %d answered %v, %v", a.Node, a.Reply, a.Err)
		}
	}
	slices.Sort(answered)
	if !slices.Equal(answered, nodes) {
		t.Errorf("there are answers for %v", answered)
	}
}
