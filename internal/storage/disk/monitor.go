package disk

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/ticker"
)

const (
	monitorInterval = 100 * time.Millisecond
	// maxReserve holds the largest memtables and a commit or two. A small disk
	// reserves a quarter of itself.
	maxReserve = 512 << 20
	// ballastBytes is enough to renew leases for hours, or to start again.
	ballastBytes = 16 << 20
	// startBytes is what the embedded etcd allocates as it starts.
	startBytes = 10 << 20
)

var (
	freeBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_disk_free_bytes", Help: "Free space on the node's disk."})
	reserveBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_disk_reserve_bytes", Help: "With less free than this, the node's disk counts as full."})
)

// A Monitor follows the free space under a directory.
type Monitor struct {
	fs      vfs.FS
	dir     string
	free    atomic.Uint64
	full    atomic.Bool
	ballast vfs.File // nil while it is given up

	deletions ration
}

// NewMonitor checks the disk once. Run must be called afterwards.
func NewMonitor(fs vfs.FS, dir string) *Monitor {
	w := &Monitor{fs: fs, dir: dir}
	w.free.Store(startBytes) // in case the file system does not report its usage
	w.check()
	return w
}

// Full reports whether less than the reserve is free. Writes are refused if it says so, so it
// confirms that with the file system first.
func (w *Monitor) Full() bool {
	if !w.full.Load() {
		return false
	}
	usage, err := w.fs.GetDiskUsage(w.dir)
	return err != nil || !hasSpaceAgain(usage)
}

// Fits reports whether so many more bytes would leave the reserve free.
func (w *Monitor) Fits(bytes uint64) bool {
	usage, err := w.fs.GetDiskUsage(w.dir)
	return err != nil || usage.AvailBytes >= reserveOf(usage)+bytes
}

func reserveOf(usage vfs.DiskUsage) uint64 { return min(usage.TotalBytes/4, maxReserve) }

// Spare returns how much a job may write to a disk. It leaves the reserve, and a margin for the writes that go on meanwhile.
func Spare(usage vfs.DiskUsage) uint64 {
	kept := reserveOf(usage) + reserveOf(usage)/8
	return max(usage.AvailBytes, kept) - kept
}

// ForStatements returns how large the temporary files of statements may be, now that they have left this
// much of a disk. A little is always allowed, so that reads go on when it is full.
func ForStatements(usage vfs.DiskUsage) uint64 { return max(Spare(usage), reserveOf(usage)/16) }

// hasSpaceAgain asks for a little over the reserve, to keep the state from flapping.
func hasSpaceAgain(usage vfs.DiskUsage) bool {
	reserve := reserveOf(usage)
	return usage.AvailBytes > reserve+reserve/16
}

// Exhausted reports whether too little is free even to start a node.
func (w *Monitor) Exhausted() bool { return !w.CouldStartWith(0) }

// CouldStartWith reports whether a node could start if so many more bytes were free.
func (w *Monitor) CouldStartWith(bytes uint64) bool { return w.free.Load()+bytes >= startBytes }

// Run keeps watching until ctx ends.
func (w *Monitor) Run(ctx context.Context) {
	defer w.dropBallast()
	for range ticker.Every(ctx, monitorInterval) {
		w.check()
	}
}

func (w *Monitor) check() {
	usage, err := w.fs.GetDiskUsage(w.dir)
	if err != nil {
		return
	}
	free, reserve := usage.AvailBytes, reserveOf(usage)
	w.free.Store(free)
	freeBytes.Set(float64(free))
	reserveBytes.Set(float64(reserve))

	switch full := w.full.Load(); {
	case !full && free < reserve:
		slog.Error("the disk is full", "dir", w.dir, "free", free, "reserve", reserve)
		w.full.Store(true)
	case full && hasSpaceAgain(usage):
		slog.Info("the disk has free space again", "dir", w.dir, "free", free)
		w.full.Store(false)
	}
	if free < startBytes {
		w.dropBallast()
	} else if w.ballast == nil && free > max(reserve, startBytes)+2*ballastBytes {
		w.takeBallast()
	}
}

// takeBallast allocates a file that has no name, so that neither a crash nor a
// copy of the directory keeps it. The node does without, if it cannot.
func (w *Monitor) takeBallast() {
	path := w.fs.PathJoin(w.dir, "ballast")
	file, err := w.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	w.ballast = file
	if err := errors.Join(w.fs.Remove(path), file.Preallocate(0, ballastBytes)); err != nil {
		slog.Debug("no ballast", "error", err)
	}
}

func (w *Monitor) dropBallast() {
	if w.ballast != nil {
		_ = w.ballast.Close() // it holds nothing
		w.ballast = nil
	}
}
