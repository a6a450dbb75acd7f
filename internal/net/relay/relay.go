// Package relay is a two-level fan-out: one node sends the same request to hundreds of others with
// a few dozen calls. The nodes are divided into groups. The caller asks one node of each group, its
// relay, which asks the rest and collects their replies.
//
// Invariants:
//
//   - While nothing fails, neither the caller nor any relay makes more calls than about the square
//     root of the number of nodes.
//   - A relay passes on only successful replies, and the caller asks the remaining nodes directly.
//     So every error comes from the caller's own call, and a relay that is down or cut off makes no
//     other node look down.
//   - A handler may therefore get a request twice.
package relay

import (
	"context"
	"math"
	"slices"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
)

// maxDirect is how many nodes are called without relays, which add a round trip.
const maxDirect = 16

// A Group is a set of nodes that one call reaches. The last is the relay, because the nodes with
// the lowest IDs also run etcd.
type Group []base.NodeID

// Groups divides nodes into groups.
func Groups(nodes []base.NodeID) []Group {
	size, direct := 1, maxDirect
	if fault.On("relay.always") {
		direct = 0
	}
	if len(nodes) > direct {
		size = int(math.Ceil(math.Sqrt(float64(len(nodes)))))
	}
	return slices.Collect(slices.Chunk(Group(slices.Sorted(slices.Values(nodes))), size))
}

// An Answer is one node's reply, or why there is none.
type Answer[Reply any] struct {
	Node  base.NodeID
	Reply *Reply
	Err   error
}

// A Method is a request for many nodes. Declare each one once, as a package variable.
type Method[Request, Reply any] struct {
	method *transport.Method[envelope[Request], replies[Reply]]
}

// NewMethod declares a method, as transport.NewMethod does.
func NewMethod[Request, Reply any, _ wire.Pointer[Request], _ wire.Pointer[Reply]](id uint8, name string) *Method[Request, Reply] {
	return &Method[Request, Reply]{transport.NewMethod[envelope[Request], replies[Reply]](id, name)}
}

// Handle serves the method with f, which may block, and must not change the request.
func (m *Method[Request, Reply]) Handle(t *transport.Transport, f func(context.Context, *Request) (*Reply, error)) {
	m.method.Handle(t, func(ctx context.Context, _ base.NodeID, e *envelope[Request]) (*replies[Reply], error) {
		if len(e.Group) == 0 {
			reply, err := f(ctx, e.Request)
			return &replies[Reply]{{Node: t.Self(), Reply: reply}}, err
		}
		answers := m.callEach(ctx, t, e.Group, e.Request)
		return new(replies[Reply](slices.DeleteFunc(answers, func(a Answer[Reply]) bool { return a.Err != nil }))), nil
	})
}

// CallAll returns an answer for each of the nodes, once it has them all.
func (m *Method[Request, Reply]) CallAll(ctx context.Context, t *transport.Transport, nodes []base.NodeID, request *Request) []Answer[Reply] {
	return slices.Concat(inParallel(Groups(nodes), func(group Group) []Answer[Reply] { return m.Call(ctx, t, group, request) })...)
}

// Call is CallAll for one group.
func (m *Method[Request, Reply]) Call(ctx context.Context, t *transport.Transport, group Group, request *Request) (answers []Answer[Reply]) {
	if len(group) > 1 {
		relay := group[len(group)-1]
		if relayed, err := m.method.Call(ctx, t, relay, &envelope[Request]{group, request}); err == nil {
			answers = *relayed
		} else {
			answers = []Answer[Reply]{{Node: relay, Err: err}}
		}
	}
	rest := slices.DeleteFunc(slices.Clone(group), func(node base.NodeID) bool {
		return slices.ContainsFunc(answers, func(a Answer[Reply]) bool { return a.Node == node })
	})
	return append(answers, m.callEach(ctx, t, rest, request)...)
}

func (m *Method[Request, Reply]) callEach(ctx context.Context, t *transport.Transport, nodes Group, request *Request) []Answer[Reply] {
	return inParallel(nodes, func(node base.NodeID) Answer[Reply] {
		own, err := m.method.Call(ctx, t, node, &envelope[Request]{Request: request})
		if err == nil && len(*own) != 1 {
			err = wire.ErrMalformed
		}
		if err != nil {
			return Answer[Reply]{Node: node, Err: err}
		}
		return (*own)[0]
	})
}

func inParallel[In, Out any](inputs []In, do func(In) Out) []Out {
	outputs := make([]Out, len(inputs))
	var calls sync.WaitGroup
	for i, input := range inputs {
		calls.Go(func() { outputs[i] = do(input) })
	}
	calls.Wait()
	return outputs
}

// An envelope holds a request for a group, or for its receiver alone if it names none.
type envelope[Request any] struct {
	Group   []base.NodeID
	Request *Request
}

func (e *envelope[Request]) Wire(c *wire.Codec) {
	wire.Slice(c, &e.Group, wire.Uint[base.NodeID])
	wireMessage(c, &e.Request)
}

// replies are the answers that have no error.
type replies[Reply any] []Answer[Reply]

func (r *replies[Reply]) Wire(c *wire.Codec) {
	wire.Slice(c, (*[]Answer[Reply])(r), func(c *wire.Codec, a *Answer[Reply]) {
		wire.Uint(c, &a.Node)
		wireMessage(c, &a.Reply)
	})
}

// wireMessage encodes or decodes a value whose type NewMethod has shown to be a message.
func wireMessage[T any](c *wire.Codec, message **T) {
	if c.Decoding() {
		*message = new(T)
	}
	any(*message).(wire.Message).Wire(c)
}
