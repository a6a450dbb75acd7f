package split

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table/codec"
)

const (
	// batchBytes is how much a driver sends through the children's logs at a time.
	batchBytes = 512 << 10
	// yieldVersions are about a hundred microseconds of work.
	yieldVersions = 128

	// The parent is sealed once a pass over its side log has taken less than shortPass, since requests wait for
	// one more. If the traffic keeps that from happening, the passes after pacedPasses no longer yield to it, and
	// each may take shortPass longer than the one before, up to longestPass.
	shortPass, longestPass = 100 * time.Millisecond, time.Second
	pacedPasses            = 4
	// drainPause follows a seal that has failed, since each try may hold up the shard's writes.
	drainPause = time.Second

	// A split is rolled back if its children elect no leaders in foundingTimeout, or do not take over in
	// sealedTimeout. The second is half of the time for which a request waits for a shard.
	foundingTimeout, sealedTimeout = 30 * time.Second, 5 * time.Second

	// A node needs diskSpaceFactor times the parent's size free, for the children and their compactions.
	diskSpaceFactor = 2
	// eraseTimeout is how long it waits for that space while it still has the parents of earlier splits.
	eraseTimeout = time.Minute
)

var (
	copiedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_split_copied_bytes_total", Help: "Bytes of versions that this node has copied from shards to their children."})
	sealedSeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_split_switch_seconds_total", Help: "Time for which requests have waited for the switches that this node has completed."})
)

// A failure is an error for which a split is rolled back.
type failure struct{ cause *pgerr.Error }

func (f failure) Error() string { return f.cause.Error() }

// A driver takes one split through its steps, on the node that leads the parent.
type driver struct {
	*Service
	hashspace.Split
	targets []base.ShardID // the shards that it fills, in order: the children, unless it refills
	refills bool           // see refill.go
	worker  *pace.Worker
	began   time.Time
	sealed  time.Time // when it first found the parent sealed, or began to seal it

	definitions Definitions                   // as last read
	indexes     map[base.IndexID]*codec.Index // those that it has met; nil for one that nobody can read

	parent   *shard.Parent
	paced    bool
	buffered shard.Replays // by child
	bytes    int           // of those
	copied   uint64        // by this driver
}

func (s *Service) newDriver(split hashspace.Split, targets []base.ShardID) *driver {
	return &driver{Service: s, Split: split, targets: targets, worker: s.NewWorker(), began: time.Now(), indexes: map[base.IndexID]*codec.Index{}}
}

func (d *driver) record() placement.Split {
	record, _ := d.Placement.SplitInto(d.FirstChild)
	return record
}

// try goes on from the parent's state, until the split is switched or a step fails.
func (d *driver) try(ctx context.Context) (err error) {
	if d.parent, err = d.Shards.OpenParent(ctx, d.Parent); err != nil {
		return err
	}
	d.buffered, d.bytes = nil, 0
	for _, step := range []func(context.Context) error{d.awaitChildren, d.copySnapshot, d.catchUpAndSeal, d.handOver} {
		if err := step(ctx); err != nil {
			d.parent.Describe(err.Error())
			return err
		}
	}
	return nil
}

// awaitChildren ends the phase Founding.
func (d *driver) awaitChildren(ctx context.Context) error {
	if d.record().Phase != placement.Founding {
		return nil
	}
	if err := d.checkDiskSpace(ctx); err != nil {
		return err
	}
	d.parent.Describe("its new shards have yet to elect their leaders")
	for _, child := range d.Children() {
		if _, err := d.Txns.Status(ctx, child); err != nil && time.Since(d.began) > foundingTimeout {
			return failure{pgerr.New(pgerr.NotInPrerequisiteState, "the new shards for shard %d have elected no leaders in %v", d.Parent, foundingTimeout)}
		} else if err != nil {
			return err
		}
	}
	fault.Reach("split.founded")
	return d.Placement.EditSplit(ctx, d.FirstChild, func(s *placement.Split) { s.Phase = placement.Copying }, placement.Founding)
}

func (d *driver) checkDiskSpace(ctx context.Context) error {
	size, err := d.Store.FileBytes(store.ShardSpan(d.Parent))
	if err != nil {
		return err
	}
	usage, err := disk.FS.GetDiskUsage(d.Dir)
	if need := diskSpaceFactor * size; err == nil && disk.Spare(usage) <= need {
		short := d.errDiskFull().
			WithDetail("Node %d needs about %s, and has %s free beyond its reserve.", d.Txns.Self(), humanize.IBytes(need), humanize.IBytes(disk.Spare(usage)))
		if time.Since(d.began) < eraseTimeout && slices.ContainsFunc(d.Placement.Splits(), d.keepsParent) {
			async.Sleep(ctx, parentsInterval)
			return short
		}
		return failure{short}
	}
	return err
}

// save sends what is buffered, and then records that the children have it.
func (d *driver) save(ctx context.Context, caughtUp base.Timestamp, resume *store.Position) error {
	if err := d.flush(ctx); err != nil {
		return err
	}
	fault.Reach("split.saving")
	d.parent.Describe(fmt.Sprintf("it is being copied; its leader has sent %s", humanize.IBytes(d.copied)))
	return d.parent.SaveProgress(ctx, caughtUp, resume)
}

func (d *driver) copyChanges(ctx context.Context) (through base.Timestamp, err error) {
	through, err = d.parent.ReadChanges(ctx, func(versions []shard.Copied) error { return d.add(ctx, versions) })
	if err != nil {
		return 0, err
	}
	return through, d.flush(ctx)
}

func (d *driver) catchUpAndSeal(ctx context.Context) error {
	if d.parent.State.SealedAt != 0 {
		return nil
	}
	for pass, short := 0, false; !short; pass++ {
		if err := d.awaitResumed(ctx); err != nil {
			return err
		}
		began := time.Now()
		d.paced = pass < pacedPasses
		through, err := d.copyChanges(ctx)
		short = time.Since(began) < min(shortPass*time.Duration(max(1, pass-pacedPasses)), longestPass)
		if err == nil {
			err = d.save(ctx, through, nil)
		}
		if err != nil {
			return err
		}
	}
	fault.Reach("split.sealing")
	if fault.On("split.late-seal") { // so that a test's thin traffic leaves something for the last pass
		async.Sleep(ctx, 4*shortPass)
	}
	d.sealed = time.Now()
	if err := d.parent.Seal(ctx); err != nil {
		d.sealed = time.Time{}
		d.backOffUnlessSealed(ctx)
		return fmt.Errorf("it waits for its transactions: %w", err)
	}
	return nil
}

// backOffUnlessSealed pauses after a seal that was never proposed. One that was only slow to commit has stopped the shard.
func (d *driver) backOffUnlessSealed(ctx context.Context) {
	if !d.parent.MayBeSealed() {
		async.Sleep(ctx, drainPause)
	}
}

// handOver takes the split from the seal to the switch. Requests are waiting, so it does not yield or pause.
func (d *driver) handOver(ctx context.Context) error {
	if d.sealed.IsZero() {
		d.sealed = time.Now()
	}
	fault.Reach("split.sealed")
	limited, cancel := context.WithDeadline(ctx, d.sealed.Add(sealedTimeout))
	defer cancel()
	if err := d.activateChildren(limited); err != nil && ctx.Err() == nil && limited.Err() != nil {
		return failure{pgerr.New(pgerr.NotInPrerequisiteState, "the new shards for shard %d did not take over in %v", d.Parent, sealedTimeout)}
	} else if err != nil {
		return err
	}
	fault.Reach("split.activated")
	sealedAt := d.parent.State.SealedAt
	err := d.Placement.EditSplit(ctx, d.FirstChild, func(s *placement.Split) { s.Phase, s.SealedAt = placement.Switched, sealedAt }, placement.Copying)
	if record := d.record(); record.Phase == placement.Switched {
		sealedSeconds.Add(time.Since(d.sealed).Seconds())
		slog.Info("a shard is split", "shard", d.Parent, "into", d.Children(), "took", time.Since(d.began), "requests_waited", time.Since(d.sealed))
		return nil
	}
	return err
}

func (d *driver) activateChildren(ctx context.Context) error {
	d.paced = false
	if !fault.On("split.no-last-pass") {
		if _, err := d.copyChanges(ctx); err != nil {
			return err
		}
	}
	inherited, err := d.parent.Inheritance()
	if err != nil {
		return err
	}
	calls := contain.NewGroup()
	for _, child := range d.targets {
		calls.Go(func() error { return d.Txns.Activate(ctx, child, inherited) })
	}
	return calls.Wait()
}

// route gives each version to take, with the position of its owner among the targets.
func (d *driver) route(ctx context.Context, versions []shard.Copied, take func(target int, v *shard.Copied) error) error {
	fullPace := d.record().FullPace
	for i := range versions {
		v := &versions[i]
		hash, readable, err := d.hash(ctx, v.Index, v.Key)
		if shardapi.IsGivenUpMark(v.Index, v.Key) { // it has no hash
			for target := 0; target < len(d.targets) && err == nil; target++ {
				err = take(target, v)
			}
		} else if target, found := slices.BinarySearch(d.targets, d.ownerOf(hash)); readable && found {
			err = take(target, v)
		}
		if err != nil {
			return err
		}
		if d.paced && i%yieldVersions == 0 {
			d.worker.Yield(fullPace)
		}
	}
	if !d.paced {
		return context.Cause(ctx)
	}
	d.worker.Yield(fullPace)
	return d.awaitResumed(ctx)
}

// add buffers versions for the logs of the children that own them, and sends the buffer when it is full.
func (d *driver) add(ctx context.Context, versions []shard.Copied) error {
	if d.buffered == nil {
		d.buffered = make(shard.Replays, len(d.targets))
	}
	err := d.route(ctx, versions, func(target int, v *shard.Copied) error {
		write := v.Write()
		d.buffered[target].Add(write, v.Time)
		d.bytes += write.Size()
		return nil
	})
	if err != nil || d.bytes < batchBytes {
		return err
	}
	return d.flush(ctx)
}

func (d *driver) ownerOf(hash uint64) base.ShardID {
	if d.refills {
		return d.Placement.ShardOf(hash)
	}
	return d.ChildOf(hash)
}

func (d *driver) awaitResumed(ctx context.Context) error {
	for d.record().Paused && async.Sleep(ctx, pollInterval) {
	}
	return context.Cause(ctx)
}

// flush returns once all that is buffered is in the children's Raft logs.
func (d *driver) flush(ctx context.Context) (err error) {
	var replays shard.Replays
	for i, r := range d.buffered {
		if len(r.Times) > 0 {
			r.Shard, r.Index = d.targets[i], shard.FromParent
			replays = append(replays, r)
		}
	}
	sent := d.bytes
	d.buffered, d.bytes = nil, 0
	d.worker.Idle(func() { err = d.Txns.Replay(ctx, replays) })
	if err != nil {
		return d.explain(ctx, err)
	}
	d.noteCopied(sent)
	if d.paced {
		d.worker.Account(ctx, pace.Use{Written: 2 * int64(sent)}, d.record().FullPace) // to the Raft log, and to the store
	}
	return nil
}

func (d *driver) noteCopied(bytes int) {
	d.copied += uint64(bytes)
	copiedBytes.Add(float64(bytes))
}

// explain turns an error in filling the children into a failure, if another try would not help.
func (d *driver) explain(ctx context.Context, err error) error {
	switch {
	case pgerr.Is(err, pgerr.DiskFull):
		return failure{pgerr.From(err)}
	case disk.IsFull(err):
		return failure{d.errDiskFull()}
	case d.hasLostChild(ctx):
		return failure{pgerr.New(pgerr.NotInPrerequisiteState, "no disk has the new shards for shard %d any more", d.Parent)}
	}
	return err
}

func (d *driver) errDiskFull() *pgerr.Error {
	return pgerr.New(pgerr.DiskFull, "not enough disk space to split shard %d", d.Parent)
}

// hasLostChild reports whether some child has no replica left, because the disks are older than the map. Nobody
// would found it again. After the seal requests are waiting, and sealedTimeout ends the split anyway.
func (d *driver) hasLostChild(ctx context.Context) bool {
	return !d.refills && d.sealed.IsZero() && slices.ContainsFunc(d.targets, func(child base.ShardID) bool {
		return d.conditionOn(ctx, d.holders(child), child) == blank
	})
}
