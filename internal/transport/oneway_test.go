package transport

import (
	"context"
	"net"
	"testing"
	"time"
)

var chatter = NewOneWay[filler](205, "chatter")

func TestABriskExchangeSharesOneConnection(t *testing.T) {
	t.Parallel()
	var listeners [3]net.Listener
	var nodes [3]*Transport
	resolve := func(_ context.Context, id NodeID) (string, error) { return listeners[id].Addr().String(), nil }
	for id := NodeID(1); id <= 2; id++ {
		var err error
		if listeners[id], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		nodes[id] = New(Config{Self: id, Resolve: resolve})
		nodes[id].Serve(listeners[id])
		defer nodes[id].Close()
	}
	heard := make(chan struct{}, 1)
	chatter.Handle(nodes[1], func(_ NodeID, m *filler) {
		if len(*m) > 0 && len(heard) == 0 {
			heard <- struct{}{}
		}
	})
	until := func(what string, holds func() bool) {
		for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting until %s", what)
			}
		}
	}
	until("a message has come back on the first node's connection", func() bool {
		for range briskOneWays {
			chatter.Send(nodes[1], 2, &filler{})
		}
		if nodes[2].connection(1).wayBack.Load() != nil {
			chatter.Send(nodes[2], 1, &filler{1})
		}
		return len(heard) > 0
	})
	until("the second node is back on its own", func() bool { return nodes[2].connection(1).wayBack.Load() == nil })
}
