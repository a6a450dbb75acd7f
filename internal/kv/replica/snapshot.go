package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/replica/snapstream"
	"ledgerline/internal/net/transport"
)

// A snapshot is a copy of a shard's key span, applied state included. It travels on a stream of its own:
//
//	offer →   ← accepted   keys and values →   ← installed
//
// The receiver writes SST files, and replaces its span with them in one durable ingestion. Raft is not
// told. It is stopped, and restarted on the new state as it would be after a crash at that moment.
var snapshots = transport.NewStream(11, "snapshot")

const (
	// SnapshotDir, in Config.Dir, holds incoming snapshots.
	SnapshotDir = "snapshots"

	// maxSnapshots bounds those that a node sends at once, and those it receives.
	maxSnapshots = 2

	// hungTimeout is how long a receiver may take over any one step, apart from throttling.
	hungTimeout = 20 * time.Second
	// socketBytes is about what a receiver may have to read before its sender can write again.
	socketBytes = 4 << 20

	proceed = 1 // the byte by which a receiver says accepted, or installed
)

var errDeclined = errors.New("the snapshot was declined")

// An offer describes a snapshot.
type offer struct {
	shard base.ShardID
	term  uint64  // of the leader that sends it
	last  entryID // the last entry that it includes
	// urgent says that it is not to be throttled.
	urgent bool
}

// Wire implements wire.Message.
func (o *offer) Wire(c *wire.Codec) {
	wire.Uint(c, &o.shard)
	wire.Uint(c, &o.term)
	o.last.Wire(c)
	c.Bool(&o.urgent)
}

// startSnapshot sends a snapshot in the background, unless one is being sent
// to that node already. It needs g.mu.
func (g *Group) startSnapshot(to base.NodeID, term uint64) {
	if g.snapshotsTo[to] {
		return
	}
	g.snapshotsTo[to] = true
	// A snapshot for a voter is not throttled, because a majority may need that voter. Nor is a learner's
	// second snapshot: log truncation overtook the first, and would do so again.
	learner, member := slices.Contains(g.applied.learners, to), g.applied.has(to)
	urgent := !learner || g.leadership.installed == to
	if learner {
		g.leadership.snapshots++
	}
	g.host.spawn(func() {
		status := raft.SnapshotFinish
		err := g.sendSnapshot(to, term, urgent, member)
		if err != nil {
			slog.Debug("a snapshot was not installed", "shard", g.shard, "node", to, "error", err)
			status = raft.SnapshotFailure
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if status == raft.SnapshotFinish {
			g.leadership.installed = to
		} else if learner && errors.Is(err, os.ErrDeadlineExceeded) {
			g.leadership.snapshots += maxUsefulSnapshots // no later one counts as progress
		}
		delete(g.snapshotsTo, to)
		if g.phase == running {
			g.node.ReportSnapshot(uint64(to), status)
		}
	})
}

func (g *Group) sendSnapshot(to base.NodeID, term uint64, urgent, wasMember bool) error {
	h := g.host
	select {
	case h.sends <- struct{}{}:
		defer func() { <-h.sends }()
	case <-h.ctx.Done():
		return h.ctx.Err()
	}
	fault.Reach("replica.send-snapshot")
	view, err := h.config.Store.ViewShard(g.shard)
	if err != nil {
		return err
	}
	defer view.Close()
	var applied appliedState
	err = view.Use(func(iter *pebble.Iterator) error {
		if key := appliedKey(g.shard); !iter.SeekGE(key) || !slices.Equal(iter.Key(), key) {
			return errors.Join(errors.New("this replica has been erased"), iter.Error())
		}
		return wire.Unmarshal(iter.Value(), &applied)
	})
	if err != nil {
		return err
	}
	if wasMember && !applied.has(to) {
		return errors.New("the receiver has been removed meanwhile") // and must not learn of that early: see removesTooEarly
	}
	conn, err := snapshots.Open(h.ctx, h.config.Transport, to)
	if err != nil {
		return err
	}
	defer conn.Close()
	o := offer{g.shard, term, applied.entryID, urgent}
	if err := snapstream.WriteMessage(conn, &o); err != nil {
		return err
	}
	if err := awaitProceed(conn); err != nil {
		return err
	}
	timeout := hungTimeout
	if rate := h.config.MoveRate; rate > 0 && !urgent {
		timeout += time.Duration(maxSnapshots * socketBytes * int64(time.Second) / rate)
	}
	bounded := watchedConn{conn, func() { conn.SetDeadline(time.Now().Add(timeout)) }}
	if err := snapstream.WriteSpan(bounded, view, span(g.shard).Start, h.throttleFor(o)); err != nil {
		return err
	}
	return awaitProceed(bounded) // a receiver that installs it after all says so through Raft
}

// A watchedConn calls a function before each read, and before each part of a write.
type watchedConn struct {
	net.Conn
	step func()
}

func (c watchedConn) Read(p []byte) (int, error) {
	c.step()
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, socketBytes/4) {
		c.step()
		n, err := c.Conn.Write(part)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func awaitProceed(conn net.Conn) error {
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return errors.Join(errDeclined, err)
	}
	return nil
}

func (h *Host) receiveSnapshot(ctx context.Context, from base.NodeID, conn net.Conn) {
	if !h.addTask() {
		return
	}
	defer h.tasks.Done()
	defer context.AfterFunc(h.ctx, func() { conn.Close() })()
	if !h.awaitTurnToReceive(ctx) {
		return
	}
	defer func() { <-h.receives }()
	watched := watchedConn{conn, func() { h.receivedAt.Store(h.ticks.Load()) }}
	if err := h.takeSnapshot(from, watched); err != nil && !errors.Is(err, errDeclined) && h.ctx.Err() == nil {
		slog.Warn("a snapshot failed", "from", from, "error", err)
	}
}

// awaitTurnToReceive takes one of the slots for incoming snapshots. It waits for as long as those that
// have them make progress.
func (h *Host) awaitTurnToReceive(ctx context.Context) bool {
	for {
		select {
		case h.receives <- struct{}{}:
			return true
		case <-h.ctx.Done():
			return false
		case <-ctx.Done():
			return false
		case <-time.After(hungTimeout):
			if time.Duration(h.ticks.Load()-h.receivedAt.Load())*tickInterval > hungTimeout {
				return false
			}
		}
	}
}

func (h *Host) takeSnapshot(from base.NodeID, conn net.Conn) (err error) {
	var o offer
	if err := snapstream.ReadMessage(conn, &o); err != nil {
		return err
	}
	needed := false
	h.withGroup(o.shard, func(g *Group) { needed = g.needs(from, o) })
	if !needed {
		return errDeclined
	}
	if _, err := conn.Write([]byte{proceed}); err != nil {
		return err
	}
	dir := h.config.FS.PathJoin(h.snapshotDir(), fmt.Sprintf("%d-%x", o.shard, rand.Uint64()))
	defer func() { err = errors.Join(err, h.config.FS.RemoveAll(dir)) }()
	tables, err := snapstream.ReadSpan(conn, h.config.Store, h.config.FS, dir, h.throttleFor(o))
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
func (g *Group) needs(from base.NodeID, o offer) bool {
	if g.phase != running || o.term < g.state.Term {
		return false
	}
	if o.last.index <= g.state.Commit || g.log.Holds(o.last.index, o.last.term) {
		g.acknowledge(from, o)
		return false
	}
	return true
}

// acknowledge makes Raft answer an offer as if it were an empty append at the snapshot's index. It needs
// g.mu.
func (g *Group) acknowledge(from base.NodeID, o offer) {
	g.deliver(from, &message{kind: raftpb.MsgApp, term: o.term, index: o.last.index, logTerm: o.last.term, commit: o.last.index})
}

// install replaces the replica's data with a snapshot's files. It needs g.mu.
func (g *Group) install(from base.NodeID, o offer, tables []string) <-chan error {
	return g.startRebuild(func() error {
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

func (h *Host) throttleFor(o offer) *snapstream.Throttle {
	if o.urgent || h.moveBytes == nil {
		return nil
	}
	return &snapstream.Throttle{Context: h.ctx, Bytes: h.moveBytes, Yield: h.config.Store.NewJobYield()}
}
