// Package controltest gives a test a real etcd of one member, in its own
// process, and nodes that have joined a cluster there.
package controltest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/member"
)

// An Etcd is what nodes would be given with --etcd.
type Etcd struct {
	Address string
	t       testing.TB
	joined  int
	first   string // the address of the first node to join
	dir     string
	socket  *net.TCPListener
	stop    func()
}

// Start starts an etcd, which stops when the test ends.
func Start(t testing.TB) *Etcd {
	t.Helper()
	return startOn(t, t.TempDir())
}

func startOn(t testing.TB, dir string) *Etcd {
	e := &Etcd{t: t, dir: dir}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	e.Address, e.socket = l.Addr().String(), l.(*net.TCPListener)
	e.run()
	t.Cleanup(func() {
		e.stop()
		l.Close()
	})
	return e
}

// run serves a duplicate of the socket, so that the port stays this etcd's while it is stopped.
func (e *Etcd) run() {
	file, err := e.socket.File()
	if err != nil {
		e.t.Fatal(err)
	}
	defer file.Close()
	l, err := net.FileListener(file)
	if err != nil {
		e.t.Fatal(err)
	}
	cfg := member.Config{Dir: e.dir, Address: e.Address, Known: func() []string { return []string{e.Address} }, AlwaysAlone: true,
		MayFound: func() bool { return true }, Mux: http.NewServeMux(), Listen: func() net.Listener { return l }}
	e.stop = async.Spawn(func(ctx context.Context) {
		if err := member.New(cfg).Run(ctx); err != nil {
			e.t.Error(err)
		}
	})
}

// Copy starts another etcd on a snapshot of this one, which is down for a moment.
func (e *Etcd) Copy() *Etcd {
	e.stop()
	defer e.run()
	dir := e.t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(e.dir)); err != nil {
		e.t.Fatal(err)
	}
	return startOn(e.t, dir)
}

// Join returns a node's plane, which is closed when the test ends. Unless cfg
// gives an address, nodes get the IDs 1, 2, 3 and so on, in the order of calls.
func (e *Etcd) Join(cfg control.Config) *control.Plane {
	e.t.Helper()
	if cfg.Address == "" {
		e.joined++
		cfg.Address = address(e.joined)
	}
	cfg.Dir, cfg.Etcd, cfg.Mux = e.t.TempDir(), []string{e.Address}, http.NewServeMux()
	cfg.FoundUnasked = true
	if e.first == "" {
		e.first = cfg.Address
	} else if len(cfg.Join) == 0 {
		cfg.Join = []string{e.first}
	}
	if cfg.Dial == nil { // nothing listens at these addresses
		cfg.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	}
	p, err := control.Join(e.t.Context(), cfg)
	if err != nil {
		e.t.Fatal(err)
	}
	e.t.Cleanup(p.Close)
	return p
}

// Found founds the cluster with n nodes.
func (e *Etcd) Found(n int, cfg control.Config) []*control.Plane {
	e.t.Helper()
	for id := 1; id <= n; id++ {
		cfg.Join = append(cfg.Join, address(id))
	}
	planes := make([]*control.Plane, n)
	for i := range planes {
		planes[i] = e.Join(cfg)
	}
	return planes
}

func address(id int) string { return fmt.Sprintf("node%d.test:5433", id) }
