package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control/peerhttp"
)

// A node with an empty directory cannot tell a new cluster from one whose other nodes are silent. So it
// only waits to join, until an operator asks for a founding:
//
//  1. The node that is asked hears from every founder that it has the same list, and is in no cluster.
//  2. It calls the first founder, which may begin a cluster for as long as that call lasts.
//
// The request is stored nowhere, so no disk can bring it back. What the first founder has begun, the
// others finish by themselves.

const (
	// InitPath takes an operator's POST. The parameter "within" bounds the wait for the founders,
	// and "alone" confirms the founding of a node that has no --join.
	InitPath  = "/init"
	foundPath = "/found"

	// InitTimeout is the default of "within". It also bounds the founding itself.
	InitTimeout = time.Minute
)

// A founding serves the requests to found a cluster.
type founding struct {
	Config
	plane  *Plane
	calls  atomic.Int32  // to foundPath, that are under way
	wrote  atomic.Bool   // this node has written the cluster's record
	joined chan struct{} // closed once the node has joined
}

func serveFounding(p *Plane, cfg Config) *founding {
	f := &founding{Config: cfg, plane: p, joined: make(chan struct{})}
	for path, serve := range map[string]func(*http.Request) error{
		InitPath:  f.serveInit,
		foundPath: func(r *http.Request) error { return f.found(r.Context()) },
	} {
		cfg.Mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
			if err := serve(r); err != nil {
				http.Error(w, err.Error(), http.StatusConflict)
			}
		})
	}
	return f
}

// isAsked reports whether the node may begin a cluster now.
func (f *founding) isAsked() bool { return f.FoundUnasked || f.calls.Load() > 0 }

func (f *founding) serveInit(r *http.Request) error {
	within, err := time.ParseDuration(r.FormValue("within"))
	if err != nil {
		within = InitTimeout
	}
	founders, alone := f.Join, r.FormValue("alone") == "true"
	if err := checkUnjoined(*f.plane.identity.Load()); err != nil {
		return err
	}
	switch {
	case alone && len(f.peers()) > 0:
		return fmt.Errorf("%s is not alone: its --join names %s", f.Address, f.peers()[0])
	case len(founders) == 0 && !alone:
		return fmt.Errorf("%s has no --join, so it may be a rebuilt member of a larger cluster; if it is to be a new database by itself, pass --alone", f.Address)
	case len(founders) == 0:
		founders = []string{f.Address}
	}
	if err := f.hearFounders(r.Context(), within); err != nil {
		return err
	}
	if founders[0] == f.Address {
		return f.found(r.Context())
	}
	return peerhttp.Post(r.Context(), f.Dial, founders[0], foundPath, InitTimeout+askTimeout)
}

func checkUnjoined(node identity) error {
	if node.Cluster != 0 {
		return fmt.Errorf("%s already belongs to a cluster, which nodes with empty directories join by themselves; nothing was changed", node.Address)
	}
	return nil
}

// hearFounders fails unless every other founder says in time that it waits for this founding.
func (f *founding) hearFounders(ctx context.Context, within time.Duration) error {
	// A call has its full time however little is left, so that no founder that answers is called silent.
	for silent, deadline := f.peers(), time.Now().Add(within); ; {
		for _, founder := range peerhttp.Gather[identity](ctx, f.Dial, silent, identityPath, f.askTimeout()) {
			switch err := checkUnjoined(founder); {
			case err != nil:
				return err
			case !slices.Contains(f.Join, founder.Address):
				return fmt.Errorf("a founder advertises itself as %s, and --join must spell it so; nothing was changed", founder.Address)
			case !slices.Equal(founder.Join, f.Join):
				return fmt.Errorf("every founder needs the same --join, in the same order, but %s has %v and %s has %v; nothing was changed",
					f.Address, f.Join, founder.Address, founder.Join)
			}
			silent = slices.DeleteFunc(silent, func(address string) bool { return address == founder.Address })
		}
		if len(silent) == 0 {
			return nil
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, retryInterval/4) {
			return fmt.Errorf("these founders have not answered: %v; nothing was changed", silent)
		}
	}
}

// askTimeout leaves time to shake hands with all the founders at once.
func (f *founding) askTimeout() time.Duration { return scaleInterval(askTimeout, len(f.Join)) }

// found lets the node begin a cluster, and returns once it has joined one.
func (f *founding) found(ctx context.Context) error {
	f.calls.Add(1)
	defer f.calls.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, InitTimeout)
	defer cancel()
	select {
	case <-f.joined:
	case <-ctx.Done():
		return errors.New("the founding has not ended; see the founders' logs, and ask again")
	}
	if f.wrote.Load() {
		return nil
	}
	// Either an earlier founding has now been finished, or nodes that joined later have called the founders back.
	if grown, err := f.plane.getJSON(ctx, nextNodeKey, new(int)); !grown {
		return err
	}
	return checkUnjoined(*f.plane.identity.Load())
}

// explainWait says what a node with an empty directory waits for, until ctx ends.
func (f *founding) explainWait(ctx context.Context) {
	command := "ledgerline init --addr " + f.Address
	if len(f.Join) == 0 {
		command += " --alone"
	}
	if f.Certs != "" {
		command += " --certs " + string(f.Certs)
	}
	for level := slog.LevelInfo; ctx.Err() == nil; level = slog.LevelWarn {
		slog.Log(ctx, level, "this node's directory is empty, so it waits to join its cluster; only if there is none yet, found one", "with", command)
		async.Sleep(ctx, warningInterval)
	}
}
