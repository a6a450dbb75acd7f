package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// A snapshot is a copy of a shard's span, applied state included. It travels
// on a stream of its own:
//
//	offer →   ← accepted   keys and values →   ← installed
//
// The receiver writes table files, and swaps them for its span in one durable
// step. Raft is not told: it is stopped, and started again on the new state as
// it would be after a crash at that moment.
//
// A snapshot only ever adds to what a replica has vouched for. One that would
// erase data which came from outside the log is declined.
var snapshots = transport.NewStream(11, "snapshot")

const (
	// SnapshotDir, in Config.Dir, holds snapshots on their way in.
	SnapshotDir = "snapshots"

	// maxSnapshots bounds those that a node sends at once, and those it receives.
	maxSnapshots = 2

	proceed = 1 // the byte by which a receiver says accepted, or installed
)

var errDeclined = errors.New("the snapshot was declined")

// An offer describes a snapshot.
type offer struct {
	shard store.ShardID
	term  uint64   // of the leader that sends it
	last  entryID  // that it reflects
	gaps  [][]byte // see Machine.Salvage
	// urgent says that it is not to be throttled.
	urgent bool
}

// Wire implements wire.Message.
func (o *offer) Wire(c *wire.Codec) {
	wire.Uint(c, &o.shard)
	wire.Uint(c, &o.term)
	o.last.Wire(c)
	wire.Slice(c, &o.gaps, (*wire.Codec).Bytes)
	c.Bool(&o.urgent)
}

// startSnapshot sends a snapshot in the background, unless one is on its way
// to that node already. It needs g.mu.
func (g *Group) startSnapshot(to transport.NodeID, term uint64) {
	if _, busy := g.snapshotsTo.LoadOrStore(to, nil); busy {
		return
	}
	// A majority may need a voter. And a learner that needs a second snapshot was
	// outrun by the log, as it would be again.
	learner := slices.Contains(g.applied.learners, to)
	urgent := !learner || g.steering.installed == to
	if learner {
		g.steering.snapshots++
	}
	g.host.spawn(func() {
		status := raft.SnapshotFinish
		if err := g.sendSnapshot(to, term, urgent); err != nil {
			slog.Debug("a snapshot was not installed", "shard", g.shard, "node", to, "error", err)
			status = raft.SnapshotFailure
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if status == raft.SnapshotFinish {
			g.steering.installed = to
		}
		if g.snapshotsTo.Delete(to); g.phase == running {
			g.node.ReportSnapshot(uint64(to), status)
		}
	})
}

func (g *Group) sendSnapshot(to transport.NodeID, term uint64, urgent bool) error {
	h := g.host
	select {
	case h.sends <- struct{}{}:
		defer func() { <-h.sends }()
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
	fault.Reach("replica.send-snapshot")
	g.mu.Lock()
	machine := g.machine
	g.mu.Unlock()
	if machine == nil {
		return errors.New("this replica is not open")
	}
	view, err := h.config.Store.ViewShard(g.shard)
	if err != nil {
		return err
	}
	defer view.Close()
	var applied appliedState
	var gaps [][]byte
	err = view.Use(func(iter *pebble.Iterator) (err error) {
		if key := appliedKey(g.shard); !iter.SeekGE(key) || !slices.Equal(iter.Key(), key) {
			return errors.Join(errors.New("this replica has been erased"), iter.Error())
		}
		if err = wire.Unmarshal(iter.Value(), &applied); err == nil {
			gaps, err = machine.Salvage(h.ctx, to, iter)
		}
		return err
	})
	if err != nil {
		return err
	}
	conn, err := snapshots.Open(h.ctx, h.config.Transport, to)
	if err != nil {
		return err
	}
	defer conn.Close()
	o := offer{g.shard, term, applied.entryID, gaps, urgent}
	if err := writeChunk(conn, &o); err != nil {
		return err
	}
	if err := awaitProceed(conn); err != nil {
		return err
	}
	if err := writeSpan(conn, view, span(g.shard).Start, h.throttleFor(o)); err != nil {
		return err
	}
	return awaitProceed(conn)
}

func awaitProceed(conn net.Conn) error {
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return errors.Join(errDeclined, err)
	}
	return nil
}

func (h *Host) receiveSnapshot(ctx context.Context, from transport.NodeID, conn net.Conn) {
	if !h.enter() {
		return
	}
	defer h.tasks.Done()
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	select {
	case h.receives <- struct{}{}:
		defer func() { <-h.receives }()
	case <-h.ctx.Done():
		return
	case <-ctx.Done():
		return
	}
	if err := h.takeSnapshot(from, conn); err != nil && !errors.Is(err, errDeclined) && h.ctx.Err() == nil {
		slog.Warn("a snapshot failed", "from", from, "error", err)
	}
}

func (h *Host) takeSnapshot(from transport.NodeID, conn net.Conn) (err error) {
	var o offer
	if err := readChunk(conn, &o); err != nil {
		return err
	}
	needed := false
	if h.withGroup(o.shard, func(g *Group) { needed = g.needs(from, o) }); !needed {
		return errDeclined
	}
	if h.wouldLose(o) {
		return errDeclined
	}
	if _, err := conn.Write([]byte{proceed}); err != nil {
		return err
	}
	dir := h.config.FS.PathJoin(h.snapshotDir(), fmt.Sprintf("%d-%x", o.shard, rand.Uint64()))
	defer func() { err = errors.Join(err, h.config.FS.RemoveAll(dir)) }()
	tables, err := h.readSpan(conn, dir, h.throttleFor(o))
	if err != nil {
		return err
	}
	var installed <-chan error
	h.withGroup(o.shard, func(g *Group) {
		if g.needs(from, o) {
			installed = g.install(from, o, tables)
		}
	})
	if installed == nil {
		return errDeclined
	}
	if err := <-installed; err != nil {
		return err
	}
	snapshotsInstalled.Inc()
	slog.Info("installed a snapshot", "shard", o.shard, "index", o.last.index, "from", from)
	_, err = conn.Write([]byte{proceed})
	return err
}

// needs reports whether a snapshot has something that the log does not. If the
// log has it all, the leader is told so. It needs g.mu.
func (g *Group) needs(from transport.NodeID, o offer) bool {
	if g.phase != running || o.term < g.state.Term {
		return false
	}
	if o.last.index <= g.state.Commit || g.log.Holds(o.last.index, o.last.term) {
		g.acknowledge(from, o)
		return false
	}
	return true
}

// acknowledge has Raft answer an offer as if it were an empty append at the
// snapshot's index. It needs g.mu.
func (g *Group) acknowledge(from transport.NodeID, o offer) {
	g.deliver(from, &message{kind: raftpb.MsgApp, term: o.term, index: o.last.index, logTerm: o.last.term, commit: o.last.index})
}

// wouldLose reports whether this node may have something in a snapshot's gaps.
func (h *Host) wouldLose(o offer) bool {
	return slices.ContainsFunc(o.gaps, func(key []byte) bool {
		_, closer, err := h.config.Store.Get(key)
		if err == nil {
			closer.Close()
		}
		return !errors.Is(err, pebble.ErrNotFound)
	})
}

// install looks at the gaps a last time once the Machine is closed, since none
// can be filled after that. If it declines, Raft starts again on the old state,
// and rejects the offer as it would an append. It needs g.mu.
func (g *Group) install(from transport.NodeID, o offer, tables []string) <-chan error {
	return g.startRebuild(func() error {
		if g.host.wouldLose(o) {
			return errDeclined
		}
		err := g.host.config.Store.Replace(g.host.ctx, span(g.shard), tables)
		fault.Reach("replica.snapshot-ingested")
		return err
	}, func() {
		g.alignLog()
		g.start()
		g.acknowledge(from, o)
	})
}

func (h *Host) snapshotDir() string { return h.config.FS.PathJoin(h.config.Dir, SnapshotDir) }

// clearSnapshots removes the files of snapshots that a crash cut short.
func (h *Host) clearSnapshots() error { return h.config.FS.RemoveAll(h.snapshotDir()) }
