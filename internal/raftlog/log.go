// Package raftlog is the one write-ahead log that all of a node's Raft groups
// share, so that a single fdatasync serves them all.
//
// Appends join the open batch in memory and return at once. One goroutine
// writes a batch as a checksummed frame and syncs it, while the next batch
// fills. Frames go into segment files, which are deleted oldest first.
//
// Invariants:
//
//  1. A frame is written only once the one before it is durable. So only the
//     last frame can be torn, and a bad frame with a good one after it is
//     corruption.
//  2. A segment opens with the stamp and every group's State, and each record
//     names the entry that it follows. So any run of segments that ends with
//     the newest can be replayed, and truncation needs no record of its own.
//  3. An entry stays in memory at least until it is durable.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/fault"
	"ledgerline/internal/pace"
)

// maxKeptBuffer is the largest batch buffer that is kept for reuse.
const maxKeptBuffer = 2 << 20

var (
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "ledgerline_raftlog_sync_seconds",
		Help:    "Time to write and sync one batch of the Raft log.",
		Buckets: prometheus.ExponentialBuckets(100e-6, 2, 15),
	})
	logBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_raftlog_bytes",
		Help: "Size of the Raft log.",
	})
)

// ErrCorrupt reports that the log has lost something that was durable.
var ErrCorrupt = errors.New("the Raft log is corrupt")

// A Position counts the bytes written to a log since it was made.
type Position int64

// A GroupID names a Raft group.
type GroupID uint32

// Config says where a log lives and whom it tells of its progress.
type Config struct {
	FS           vfs.FS
	Dir          string
	SegmentBytes int64 // a segment ends with the first frame that passes this
	CacheBytes   int64 // bounds the durable entries that are kept in memory

	// Synced is told which groups wrote to a batch that is now durable. The
	// next batch waits for it to return.
	Synced func([]GroupID)
	// Failed is told of a failed write. Nothing becomes durable afterwards.
	Failed func(error)
}

// A Log is safe for concurrent use. Its Groups are not.
type Log struct {
	config  Config
	durable atomic.Int64              // the Position up to which all is on disk
	partial atomic.Int64              // the Position after the last stride that was synced within a frame
	end     atomic.Int64              // the Position after the last append
	cached  atomic.Int64              // bytes of entries in memory
	began   atomic.Pointer[time.Time] // when the write in progress did; nil if there is none
	stopped chan struct{}

	mu          sync.Mutex
	work        sync.Cond // the writer waits for a batch
	progress    sync.Cond // Sync waits for the writer
	open        batch
	segmentFrom Position // where the open batch's segment starts
	stamp       uint64
	states      map[GroupID]State
	groups      map[GroupID]*Group
	segments    []*segment // oldest first, each with a durable frame
	spares      []string   // files of deleted segments, to be overwritten
	closing     bool
	err         error
}

// A batch is a frame in the making.
type batch struct {
	start        Position
	frame        frame // empty until the first append
	opensSegment bool
	stamped      bool
	groups       []GroupID
}

// Open replays the log in config.Dir, or makes an empty one.
func Open(config Config) (*Log, error) {
	l := &Log{
		config:  config,
		stopped: make(chan struct{}),
		states:  map[GroupID]State{},
		groups:  map[GroupID]*Group{},
	}
	l.work.L, l.progress.L = &l.mu, &l.mu
	if err := l.replay(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log in %s: %w", config.Dir, err), l.closeSegments())
	}
	go l.writeBatches()
	return l, nil
}

// Close writes what has been appended, and closes the files.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closing = true
	l.work.Signal()
	l.mu.Unlock()
	<-l.stopped
	return errors.Join(l.err, l.closeSegments())
}

// Group returns a group's part of the log, which is empty if it has none yet.
func (l *Log) Group(id GroupID) *Group {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.groups[id] == nil {
		l.groups[id] = &Group{log: l, id: id}
	}
	return l.groups[id]
}

// Stamp returns the last number given to SetStamp, or 0.
func (l *Log) Stamp() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stamp
}

// SetStamp durably records a number that tells this disk from its older copies.
func (l *Log) SetStamp(stamp uint64) error {
	l.mu.Lock()
	l.openBatch()
	l.stamp, l.open.stamped = stamp, true
	l.add(&record{kind: stampRecord, stamp: stamp})
	l.mu.Unlock()
	return l.Sync()
}

// Sync waits until everything appended so far is durable.
func (l *Log) Sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for end := l.End(); l.Durable() < end && l.err == nil; {
		l.progress.Wait()
	}
	return l.err
}

// Durable returns the position up to which the log is on disk.
func (l *Log) Durable() Position { return Position(l.durable.Load()) }

// Synced returns how far the disk has got. Unlike Durable, that may be within a frame.
func (l *Log) Synced() Position { return max(l.Durable(), Position(l.partial.Load())) }

// End returns the position after the last append.
func (l *Log) End() Position { return Position(l.end.Load()) }

// Writing returns how long the write in progress has taken, if there is one.
// Unless it fails, Config.Synced will follow.
func (l *Log) Writing() (time.Duration, bool) {
	if began := l.began.Load(); began != nil {
		return time.Since(*began), true
	}
	return 0, false
}

// openBatch makes sure that there is a batch to add to. The caller holds mu.
func (l *Log) openBatch() {
	b := &l.open
	if b.frame.len() > 0 {
		return
	}
	b.start = l.End()
	b.frame.own = append(b.frame.own, make([]byte, frameHeaderLen)...)
	b.opensSegment = b.start == 0 || int64(b.start-l.segmentFrom) >= l.config.SegmentBytes
	if b.opensSegment {
		l.segmentFrom = b.start
		l.add(&record{kind: stampRecord, stamp: l.stamp})
		for id, state := range l.states {
			l.add(&record{kind: stateRecord, group: id, state: state})
		}
	}
	l.work.Signal()
}

// add appends a record to the open batch. The caller holds mu.
func (l *Log) add(r *record) {
	r.appendTo(&l.open.frame, l.open.start)
	l.end.Store(int64(l.open.start) + int64(l.open.frame.len()))
}

// write appends a record of g's, and notes in g where it ends.
func (l *Log) write(g *Group, r *record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.openBatch()
	if g.end <= l.open.start {
		l.open.groups = append(l.open.groups, g.id)
	}
	l.add(r)
	l.noteState(r)
	g.end = l.End()
}

// noteState keeps what the next segment must open with.
func (l *Log) noteState(r *record) {
	switch r.kind {
	case stampRecord:
		l.stamp = r.stamp
	case dropRecord:
		delete(l.states, r.group)
	default:
		l.states[r.group] = r.state
	}
}

// writeBatches is the only goroutine that writes to the segments.
func (l *Log) writeBatches() {
	defer close(l.stopped)
	var b batch
	for l.takeBatch(&b) {
		began := time.Now()
		l.began.Store(&began)
		err := l.writeBatch(&b)
		l.began.Store(nil)
		took := time.Since(began)
		syncSeconds.Observe(took.Seconds())
		pace.Syncs.Observe(took)

		l.mu.Lock()
		if l.err = err; err == nil {
			l.durable.Store(int64(b.start) + int64(b.frame.len()))
			logBytes.Set(float64(l.Durable() - l.segments[0].start))
		}
		l.progress.Broadcast()
		l.mu.Unlock()
		if err != nil {
			// After a failed sync the kernel may have dropped the pages, and a
			// second try could report success for bytes that are gone.
			l.config.Failed(fmt.Errorf("write the Raft log: %w", err))
			return
		}
		l.config.Synced(b.groups)
	}
}

// takeBatch waits for the open batch, and swaps it for the written one in b.
// It reports false once the log is closed and all is written.
func (l *Log) takeBatch(b *batch) bool {
	if b.frame = (frame{own: b.frame.own[:0]}); cap(b.frame.own) > maxKeptBuffer {
		b.frame.own = nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.open.frame.len() == 0 && !l.closing {
		l.work.Wait()
	}
	*b, l.open = l.open, batch{frame: b.frame, groups: b.groups[:0]}
	return b.frame.len() > 0
}

func (l *Log) writeBatch(b *batch) error {
	b.frame.seal(b.start)
	if b.opensSegment {
		return l.addSegment(b)
	}
	return l.writeFrame(l.segmentAt(b.start), b)
}

func (l *Log) writeFrame(s *segment, b *batch) error {
	at, synced := b.start, b.start
	for piece := range b.frame.pieces(0) {
		if at-synced >= StrideBytes {
			if err := s.file.SyncData(); err != nil {
				return err
			}
			synced = at
			l.partial.Store(int64(at))
		}
		if _, err := s.file.WriteAt(piece, int64(at-s.start)); err != nil {
			return err
		}
		at += Position(len(piece))
	}
	if fault.On("raftlog.no-fsync") && !b.stamped && !b.opensSegment {
		return nil
	}
	return s.file.SyncData()
}

// segmentAt returns the segment that holds a position.
func (l *Log) segmentAt(p Position) *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, found := slices.BinarySearchFunc(l.segments, p, func(s *segment, p Position) int { return int(s.start - p) })
	if !found {
		i--
	}
	return l.segments[i]
}
