// Package node wires the layers of Ledgerline into one process.
//
// The layers start from the bottom up, and stop in the opposite order.
// layers.go is the whole of it, and a good place to begin reading.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/control"
	"ledgerline/internal/port"
)

// stopTimeout bounds a clean stop. After it the node stops as if it had
// crashed, which loses nothing.
const stopTimeout = 10 * time.Second

// A node is the layers that have started so far.
type node struct {
	Config
	layers
	budget budget
	port   *port.Port
	mux    *http.ServeMux

	started atomic.Bool             // set once every layer has
	fail    context.CancelCauseFunc // stops the node
	stops   []func()
}

// Run runs a node. It returns nil after ctx has ended, or else the reason that
// the node cannot go on. The process should then exit.
func Run(ctx context.Context, cfg Config) error {
	cfg, err := cfg.complete()
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n := &node{Config: cfg, budget: divide(cfg.Memory), fail: fail}
	debug.SetMemoryLimit(n.budget.heap)

	if err = n.start(running); err == nil {
		slog.Info("node started", "id", n.plane.Self(), "address", n.Advertise, "memory", humanize.IBytes(uint64(n.Memory)))
		<-running.Done()
		err = context.Cause(running)
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, n.stop())
}

// open claims the node's directory and its port.
func (n *node) open(context.Context) error {
	lock, err := lockDirectory(n.Dir)
	if err != nil {
		return err
	}
	n.onStop(func() { lock.Close() })
	if n.port, err = port.Listen(n.Listen); err != nil {
		return err
	}
	n.onStop(n.port.Close)
	go refuseClients(n.port.Listener(port.SQL))
	n.serveHTTP()
	n.spawn(spaceCollections)
	return nil
}

// readiness returns why the node cannot serve, or nil.
func (n *node) readiness() error {
	if !n.started.Load() || n.replicas.Starting() {
		return errStarting
	}
	return n.leases.Check()
}

// onStop has stop called before the stops of everything that started earlier.
func (n *node) onStop(stop func()) { n.stops = append(n.stops, stop) }

// closeOnStop is onStop for a layer whose closing can fail. That loses nothing,
// as the next start recovers as from a crash.
func (n *node) closeOnStop(what string, closeIt func() error) {
	n.onStop(func() {
		if err := closeIt(); err != nil {
			slog.Warn("could not close "+what+" cleanly", "error", err)
		}
	})
}

// spawn runs a layer's background work until it is that layer's turn to stop.
func (n *node) spawn(work func(context.Context)) { n.onStop(control.Spawn(work)) }

// stopOn stops the node if a layer reports that it has failed.
func (n *node) stopOn(failed <-chan error) {
	n.spawn(func(ctx context.Context) {
		select {
		case err := <-failed:
			n.fail(err)
		case <-ctx.Done():
		}
	})
}

func (n *node) stop() error {
	stopped := make(chan struct{})
	go func() {
		for _, stop := range slices.Backward(n.stops) {
			stop()
		}
		close(stopped)
	}()
	select {
	case <-stopped:
		return nil
	case <-time.After(stopTimeout):
		return errors.New("gave up on stopping cleanly")
	}
}
