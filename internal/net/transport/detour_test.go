package transport_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
)

// mesh returns some nodes, by ID, that echo and may take detours. Node 1 has called all the others.
func mesh(t *testing.T, count base.NodeID) (*transporttest.Network, map[base.NodeID]*transport.Transport) {
	t.Parallel()
	network, nodes := transporttest.NewNetwork(t), map[base.NodeID]*transport.Transport{}
	network.Detours = true
	for id := count; id > 0; id-- {
		nodes[id] = network.Start(id)
		serveEcho(nodes[id])
	}
	for id := range nodes {
		await(t, "a first call is answered", func() bool { return echoes(t, nodes[1], id) })
	}
	return network, nodes
}

func echoes(t *testing.T, from *transport.Transport, to base.NodeID) bool {
	_, err := echo.Call(t.Context(), from, to, &blob{})
	return err == nil
}

func TestACutLinkIsBridgedAndItsReturnEndsNoCall(t *testing.T) {
	network, nodes := mesh(t, 3)
	a, b := nodes[1], nodes[2]
	started, proceed := make(chan struct{}), make(chan struct{})
	other.Handle(b, func(_ context.Context, from base.NodeID, _ *blob) (*blob, error) {
		close(started)
		select {
		case <-proceed:
		case <-t.Context().Done():
		}
		return &blob{fmt.Append(nil, from)}, nil
	})
	bulk.Handle(b, func(_ context.Context, _ base.NodeID, conn net.Conn) { io.CopyN(conn, conn, 4) })

	network.Sever(1, 2, true)
	awaitEcho(t, a)
	await(t, "the link is named", func() bool { return slices.Equal(a.CutLinks(), []base.NodeID{2}) })
	call := other.Start(t.Context(), a, 2, &blob{})
	stream, err := bulk.Open(t.Context(), a, 2)
	if err != nil {
		t.Fatal(err)
	}
	<-started

	network.Sever(1, 2, false)
	await(t, "the detour has ended", func() bool { return !a.IsDetoured(2) })
	close(proceed)
	if reply, err := call.Wait(t.Context()); err != nil || string(reply.data) != "1" {
		t.Errorf("the call that began on the detour has %v, %v", reply, err)
	}
	stream.Write([]byte("bulk"))
	if got, err := io.ReadAll(stream); err != nil || string(got) != "bulk" {
		t.Errorf("the stream that began on the detour has %q, %v", got, err)
	}
	nodes[3].Close()
	if !echoes(t, a, 2) || len(a.CutLinks()) > 0 {
		t.Error("the node still depends on the third")
	}
}

// Node 3 is cut off from the peer too, and node 4 fails while it forwards.
func TestADetourOutlastsItsThirdNode(t *testing.T) {
	network, nodes := mesh(t, 4)
	network.Sever(1, 2, true)
	network.Block(3, 2)
	awaitEcho(t, nodes[1])

	nodes[4].Close()
	serveEcho(network.Start(5))
	await(t, "the new node answers", func() bool { return echoes(t, nodes[1], 5) })
	awaitEcho(t, nodes[1])
	if !nodes[1].IsDetoured(2) {
		t.Error("the call has taken no detour")
	}
}

// The detector judges the peer, and not the third node, which stays sound.
func TestAPeerThatFailsBehindADetourIsSuspected(t *testing.T) {
	network, nodes := mesh(t, 3)
	network.Sever(1, 2, true)
	awaitEcho(t, nodes[1])

	network.Isolate(2, true)
	if echoes(t, nodes[1], 2) || !nodes[1].Suspects(2) || len(nodes[1].CutLinks()) > 0 {
		t.Error("the peer passes for alive")
	}
}
