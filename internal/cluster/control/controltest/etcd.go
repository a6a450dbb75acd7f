// Package controltest gives a test a real etcd of one member, in its own
// process, and nodes that have joined a cluster there.
package controltest

import (
	"context"
	"fmt"
	"net"
	"net/http"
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
}

// Start starts an etcd, which stops when the test ends.
func Start(t testing.TB) *Etcd {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	e := &Etcd{Address: l.Addr().String(), t: t}
	cfg := member.Config{Dir: t.TempDir(), Address: e.Address, Known: func() []string { return []string{e.Address} }, AlwaysAlone: true,
		MayFound: func() bool { return true }, Mux: http.NewServeMux(), Listen: func() net.Listener { return l }}
	t.Cleanup(async.Spawn(func(ctx context.Context) {
		if err := member.New(cfg).Run(ctx); err != nil {
			t.Error(err)
		}
	}))
	return e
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
