// Package node wires the layers of Ledgerline into one process.
//
// The layers start from the bottom up, and stop in the opposite order.
// layers.go lists them in that order, and is a good place to begin reading.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/build"
	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/member"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/net/dial"
	"ledgerline/internal/net/port"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/raftlog"
)

const (
	// stopTimeout bounds a clean stop. After it the node stops as if it had
	// crashed, which loses nothing.
	stopTimeout = 14 * time.Second
	// resignTimeout is the part of that by whose end the shards must have other leaders.
	resignTimeout = 10 * time.Second
	// minLifetime spaces out restarts.
	minLifetime = time.Second
)

// ErrRestart says that the node can repair itself, but only in a new process. The node has not
// stopped: the caller must replace the process at once, as in a crash.
var ErrRestart = errors.New("the node must start again")

// A node is the layers that have started so far.
type node struct {
	Config
	layers
	budget   budget
	fs       vfs.FS // for all that is trusted after a restart: a failure of the disk ends the node
	disk     *disk.Monitor
	damage   damage
	hasSpare bool // see spareFile
	port     *port.Port
	mux      *http.ServeMux

	credentials    *certs.Credentials // nil without Certs
	dial, dialEtcd dial.Func          // to other nodes, and to the operator's etcd

	etcdAwaits   atomic.Pointer[[]string] // see selfReport
	etcdUnusable atomic.Pointer[error]    // likewise

	isNew         atomic.Bool             // its directory is empty, and it waits to join
	awaitsVersion atomic.Bool             // see followVersion
	started       atomic.Bool             // set once every layer has
	leaving       atomic.Bool             // set before any layer stops
	fail          context.CancelCauseFunc // stops the node
	restarts      chan error
	halts         chan error
	stops         []func()
	stopBegan     time.Time // for the stops to read
}

// Run runs a node. It returns nil after ctx has ended, or else the reason that
// the node cannot go on. The process should then exit, or see ErrRestart.
func Run(ctx context.Context, cfg Config) error {
	cfg, err := cfg.complete()
	if err != nil {
		return err
	}
	n := &node{Config: cfg, budget: divide(cfg.Memory), restarts: make(chan error), halts: make(chan error)}
	n.fs = disk.FailStop(disk.FS, n.halt)

	ended, young := make(chan error, 1), time.After(minLifetime)
	go func() { ended <- n.run(ctx) }()
	select {
	case err := <-ended:
		return err
	case err := <-n.halts:
		return err
	case cause := <-n.restarts:
		slog.Error("starting again", "cause", cause)
		<-young
		return fmt.Errorf("%w: %w", ErrRestart, cause)
	}
}

// run starts the layers, and stops them when ctx ends or one of them fails.
func (n *node) run(ctx context.Context) error {
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	n.fail = fail
	err := n.start(running)
	if disk.IsFull(err) || errors.Is(err, member.ErrFailed) && n.disk.Full() { // the next start waits for space
		n.restart(err)
	}
	if err == nil {
		slog.Info("node started", "id", n.plane.Self(), "version", build.Read().Version, "address", n.Advertise, "memory", humanize.IBytes(uint64(n.Memory)))
		if n.Started != nil {
			n.Started()
		}
		<-running.Done()
		err = context.Cause(running)
		slog.Info("node stopping", "cause", err)
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, n.stop())
}

// open locks the node's directory and binds its port.
func (n *node) open(context.Context) error {
	lock, err := lockDirectory(n.Dir, n.Certs)
	if err != nil {
		return err
	}
	n.onStop(func() { lock.Close() })
	if n.port, err = port.Listen(n.Listen, n.credentials, n.budget.logins(), n.budget.sockets()); err != nil {
		return err
	}
	n.onStop(n.port.Close)
	n.disk = disk.NewMonitor(disk.FS, n.Dir)
	n.spawn(n.disk.Run)
	n.turnClientsAway()
	n.serveHTTP()
	return nil
}

func (n *node) whyClosed() *pgerr.Error {
	switch {
	case n.leaving.Load():
		return errLeaving
	case n.disk.Exhausted():
		return errNoDiskSpace
	case n.isNew.Load():
		return errUnjoined
	case n.awaitsVersion.Load():
		return errTooOldToMix
	}
	return errStarting
}

// readiness returns why the node should get no clients, or nil. A ready node's replicas, its member of etcd and that of the
// time quorum have also caught up, so a rolling restart may go on to the next node.
func (n *node) readiness() error {
	if !n.started.Load() || n.leaving.Load() {
		return n.whyClosed()
	}
	err := n.leases.Check()
	if err == nil && (n.plane.Starting() || n.clock.Joining() || n.replicas.Behind()) {
		return errBehind
	}
	return err
}

// canLead reports whether the node should lead shards.
func (n *node) canLead() bool {
	if fault.On("node.cannot-lead") {
		return false
	}
	return n.leases.Check() == nil && !n.leaving.Load() && !n.damage.found.Load()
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
func (n *node) spawn(work func(context.Context)) { n.onStop(async.Spawn(work)) }

// restart has Run return ErrRestart. It never returns.
func (n *node) restart(cause error) {
	n.restarts <- cause
	select {}
}

// halt has Run return at once, as in a crash, since a clean stop would need the disk. It never returns.
func (n *node) halt(cause error) {
	n.halts <- cause
	select {}
}

// stopOn stops the node if a layer reports that it has failed. If a restart can repair the failure,
// it restarts the node instead.
func (n *node) stopOn(failed <-chan error) {
	n.spawn(func(ctx context.Context) {
		select {
		case err := <-failed:
			if errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, replica.ErrSuperseded) || errors.Is(err, member.ErrFailed) {
				n.restart(err)
			}
			n.fail(err)
		case <-ctx.Done():
		}
	})
}

// stop lets the node's clients finish. Then it stops the layers from the top down, so that each can
// transfer its leaderships while the layers below it still work.
func (n *node) stop() error {
	n.leaving.Store(true)
	n.stopBegan = time.Now()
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
