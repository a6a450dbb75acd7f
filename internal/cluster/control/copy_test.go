package control_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"ledgerline/internal/cluster/control"
	"ledgerline/internal/net/dial"
	"ledgerline/internal/net/port"
)

// A loneNode is a port and a directory, for a node with an embedded etcd.
type loneNode struct {
	dir, address string
	port         *port.Port
	mux          atomic.Pointer[http.ServeMux]
	requests     atomic.Int32 // over HTTP
}

func newLoneNode(t *testing.T) *loneNode {
	n := &loneNode{dir: t.TempDir(), port: must(port.Listen("127.0.0.1:0", nil, 100, 100))}
	n.address = n.port.Address().String()
	t.Cleanup(n.port.Close)
	n.mux.Store(http.NewServeMux())
	go http.Serve(n.port.Listener(port.HTTP), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.requests.Add(1)
		n.mux.Load().ServeHTTP(w, r)
	}))
	return n
}

func (n *loneNode) join(t *testing.T, via dial.Func) *control.Plane {
	n.mux.Store(http.NewServeMux())
	return must(control.Join(t.Context(), control.Config{Dir: n.dir, Address: n.address, FoundUnasked: true,
		Dial: via, Mux: n.mux.Load(), Listen: func() net.Listener { return n.port.Listener(port.GRPC) }}))
}

func TestTrapACopyOfALoneNodeDoesNotUseTheEtcdOfTheOriginal(t *testing.T) {
	t.Parallel()
	first, second := newLoneNode(t), newLoneNode(t)
	first.join(t, nil).Close()
	if err := os.CopyFS(second.dir, os.DirFS(first.dir)); err != nil {
		t.Fatal(err)
	}
	original := first.join(t, nil)
	defer original.Close()

	// The copy's own etcd is out of reach until it has acted on the original's first answer.
	twin := second.join(t, func(ctx context.Context, address string) (net.Conn, error) {
		if address == second.address && first.requests.Load() < 2 {
			return nil, errors.New("not started yet")
		}
		return dial.Func(nil).Dial(ctx, address)
	})
	defer twin.Close()

	for address, plane := range map[string]*control.Plane{first.address: original, second.address: twin} {
		if nodes := must(plane.Nodes(t.Context())); len(nodes) != 1 || nodes[0].Address != address {
			t.Errorf("the node at %s lists %+v", address, nodes)
		}
	}
}
