package change

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/schema/catalog"
)

// A job that splits shards only writes records into the shard map, a few at a time, and watches them. The
// parents' leaders do the work (package split). It publishes no catalog version.
//
// A build relies on the shards staying the same from its side logs to its validation, so the two exclude each
// other. A split begins only if the current catalog has no unpublished index. A build puts its index into the
// catalog first, and then waits until the map has no split under way. Both go through etcd, so at least one
// sees the other. They take turns: no further split begins while a build waits, and a new build lets a waiting
// split go first.

const (
	splitPoll = 100 * time.Millisecond
	// maxSplitsPerNode bounds the parents that a node stores twice, and copies, at one time. On average it leads one of three.
	maxSplitsPerNode = 3
	// maxChildren bounds the shards that one copy fills.
	maxChildren = 16
	// maxSplitTries is how often the split of one shard is rolled back before its job fails.
	maxSplitTries = 3

	// maxYield bounds the time for which a new build lets a split go first. The split is itself waiting for earlier
	// builds, which may be long or paused.
	maxYield = 10 * time.Second

	// sizeInterval is how often the owner looks for shards that are too large.
	sizeInterval = 10 * time.Second
	// autoSplitPause follows a job for such shards that has failed or was cancelled.
	autoSplitPause = 10 * time.Minute
	// A shard whose range is less than the mean divided by narrowDivisor is large or busy because of a few routing
	// values, which no split can divide. It is left alone.
	narrowDivisor = 8
)

// splitState asks to raise the number of shards to SplitTo, or to halve those that are TooLarge, or too busy.
type splitState struct {
	SplitTo  int            `json:",omitzero"`
	TooLarge []base.ShardID `json:",omitzero"`
}

// A splitJob splits shards. Once it is done, its Rows are their number.
type splitJob struct {
	basicJob
	*splitState
}

func newSplit(statement string, asked splitState) job {
	j := newJob(splitShards, statement)
	j.splitState = asked
	return j
}

// Have shards split, or roll back the splits that are under way.
const stepSplit step = "split"

func (j splitJob) next() step {
	if j.InFinalState {
		return stepFinish
	}
	return stepSplit
}

func (j splitJob) action(s step) action {
	if s == stepSplit {
		return (*run).splitShards
	}
	return j.basicJob.action(s)
}

func (j splitJob) transition(*catalog.Edit, base.Timestamp) (*gcRecord, error) {
	invariant.Violated("job %d splits shards, and would publish a version", j.ID)
	return nil, errStale
}

func (splitJob) steerable() bool { return true }

func (j splitJob) describe(r *Report, p backfill.Progress) {
	r.Pace, r.RowsDone, r.RowsTotal = j.pace(), cmp.Or(j.Rows, p.RowsDone), int64(j.SplitTo)
}

func (splitJob) reachFaultPoint() { fault.Reach("change.split") }

// CheckSplit returns the error for which the number of shards cannot be raised to another, if any.
func (js *Jobs) CheckSplit(ctx context.Context, to int) error {
	_ = js.Placement.Refresh(ctx) // With a stale map, a job that has nothing to do is accepted instead of refused.
	switch now := len(js.Placement.Layout().Live()); {
	case to < now:
		return pgerr.New(pgerr.InvalidParameterValue, "the cluster has %d shards, and their number cannot be lowered to %d", now, to)
	case to > placement.MaxShards:
		return pgerr.New(pgerr.InvalidParameterValue, "a cluster can have at most %d shards", placement.MaxShards)
	}
	return nil
}

// SplitShards begins a job that raises the number of shards to one that CheckSplit has accepted.
func (js *Jobs) SplitShards(ctx context.Context, to int) (JobID, error) {
	return js.record(ctx, newSplit(fmt.Sprintf("SELECT ledgerline.split_shards(%d)", to), splitState{SplitTo: to}))
}

// splitShards runs a job until it has made all its splits, or has rolled back those that are under way.
func (r *run) splitShards(ctx context.Context, _ job) error {
	defer r.waiting.set(nil)
	defer r.awaitsBuilds.Store(false)
	for {
		j := r.current()
		done, err := r.advanceSplits(ctx, j)
		if cause, ok := errors.AsType[splitFailure](err); ok {
			return r.fail(ctx, cause.cause)
		} else if err != nil {
			return err
		} else if done {
			r.times.end("split")
			j.InFinalState, j.Rows = true, int64(len(r.Placement.Layout().Live()))
			return r.save(ctx, j)
		}
		if !async.Sleep(ctx, r.Plane.ScaleInterval(splitPoll)) {
			return errStale
		}
	}
}

// A splitFailure is an error that fails a job for good.
type splitFailure struct{ cause *pgerr.Error }

func (f splitFailure) Error() string { return f.cause.Error() }

// advanceSplits passes the job's controls on to its splits, and begins those that may begin.
func (r *run) advanceSplits(ctx context.Context, j job) (done bool, err error) {
	if err := r.Placement.Refresh(ctx); err != nil {
		return false, err
	}
	var own []placement.Split
	tries := map[base.ShardID]int{}
	for _, s := range r.Placement.Splits() {
		switch {
		case s.Job != int64(j.ID):
		case s.UnderWay():
			own = append(own, s)
		case s.Failure != nil && j.Error == nil:
			tries[s.Parent]++
			if tries[s.Parent] == maxSplitTries {
				return false, splitFailure{s.Failure}
			}
		}
	}
	if err := r.steerSplits(ctx, j, own); err != nil || j.Error != nil {
		return len(own) == 0, err
	}
	r.beginningSplits.Lock()
	wanted := j.splitsWanted(r.Placement.Splits(), r.Placement.Layout())
	reason, err := r.beginSplits(ctx, j, wanted)
	r.beginningSplits.Unlock()
	r.reportSplits(ctx, own, reason)
	return len(wanted) == 0 && j.hasSplit(r.Placement.Layout()) && len(own) == 0, err
}

// steerSplits abandons the splits of a job that has failed, or is paused and keeps a build waiting. Otherwise it gives them its controls.
func (r *run) steerSplits(ctx context.Context, j job, own []placement.Split) (err error) {
	givesWay := j.Paused && r.findRun(func(other *run) bool {
		build := other.current()
		return build.next() == stepSnapshot
	}) != nil
	for _, s := range own {
		if j.Error != nil || givesWay {
			err = r.Placement.AbandonSplit(ctx, s.FirstChild, nil)
		} else if s.Paused != j.Paused || s.FullPace != j.FullPace {
			steer := func(s *placement.Split) { s.Paused, s.FullPace = j.Paused, j.FullPace }
			err = r.Placement.EditSplit(ctx, s.FirstChild, steer, placement.Founding, placement.Copying)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasSplit reports whether a layout is what the job has asked for.
func (j *splitState) hasSplit(layout *hashspace.Layout) bool {
	return len(layout.Live()) >= j.SplitTo && !slices.ContainsFunc(j.TooLarge, func(id base.ShardID) bool { return !layout.IsRetired(id) })
}

// splitsWanted returns the splits that the job still needs, beyond those that are under way. Their children
// have no IDs yet. Each added shard goes where the pieces would otherwise be widest. The layout may be
// newer than the records.
func (j *splitState) splitsWanted(splits []placement.Split, layout *hashspace.Layout) (wanted []hashspace.Split) {
	var underWay []hashspace.Split
	for _, s := range splits {
		if s.UnderWay() && !layout.IsRetired(s.Parent) {
			underWay = append(underWay, s.Split)
		}
	}
	future := layout.With(underWay...)
	shards := future.Live()
	pieces, shares := make([]int, len(shards)), make([]float64, len(shards))
	count := 0
	for i, id := range shards {
		pieces[i], shares[i] = 1, future.Range(id).Share()
		if slices.Contains(j.TooLarge, id) {
			pieces[i] = 2
		}
		count += pieces[i]
	}
	for ; count < j.SplitTo; count++ {
		widest := 0
		for i := range shards {
			if shares[i]*float64(pieces[widest]) > shares[widest]*float64(pieces[i])*(1+1e-9) { // equal ranges differ by rounding
				widest = i
			}
		}
		pieces[widest]++
	}
	for i, id := range shards {
		if _, live := slices.BinarySearch(layout.Live(), id); live && pieces[i] > 1 {
			wanted = append(wanted, hashspace.Split{Parent: id, Cuts: firstCuts(future.Range(id), pieces[i])})
		}
	}
	return wanted
}

// firstCuts returns the cuts of the first split that takes a range toward so many equal pieces.
func firstCuts(r hashspace.Range, pieces int) (cuts []uint64) {
	all, children := r.Cuts(pieces), min(pieces, maxChildren)
	for i := 1; i < children; i++ {
		cuts = append(cuts, all[i*pieces/children-1])
	}
	return cuts
}

// beginSplits records those of the wanted splits that may begin now, and says why any other may not.
func (r *run) beginSplits(ctx context.Context, j job, wanted []hashspace.Split) (reason string, err error) {
	var building *catalog.Index
	defer func() { r.awaitsBuilds.Store(building != nil || err != nil) }()
	if j.Paused || len(wanted) == 0 {
		return "", nil
	}
	schema, err := r.Leases.Newest(ctx)
	if err != nil {
		return "", err
	}
	building = schema.UnpublishedIndex()
	if building != nil {
		return fmt.Sprintf("index %s: shards are not split while it is being built", building.Name), nil
	}
	if dropped, err := r.gcRecords(ctx); err != nil || slices.ContainsFunc(dropped, gcRecord.lacksDefinitions) {
		return "a dropped index: its keys have yet to be deleted", err
	}
	nodes, err := r.Plane.Nodes(ctx)
	if err != nil {
		return "", err
	}
	live, busy := map[base.NodeID]bool{}, map[base.NodeID]int{}
	for _, node := range nodes {
		live[node.ID] = node.Live
	}
	for _, s := range r.Placement.Splits() {
		for i := 0; s.UnderWay() && i < len(s.Founders); i++ {
			busy[s.Founders[i]]++
		}
	}
	for _, s := range wanted {
		replicas := r.Placement.Replicas(s.Parent)
		switch down := slices.IndexFunc(replicas, func(node base.NodeID) bool { return !live[node] }); {
		case down >= 0:
			reason = fmt.Sprintf("shard %d: node %d is down", s.Parent, replicas[down])
		case r.Placement.Moving(s.Parent):
			reason = fmt.Sprintf("shard %d: its replicas are moving", s.Parent)
		case !slices.ContainsFunc(replicas, func(node base.NodeID) bool { return busy[node] >= maxSplitsPerNode }):
			record := placement.Split{Split: s, Job: int64(j.ID), FullPace: j.FullPace}
			err := r.Placement.BeginSplit(ctx, record, r.term.Guard(), j.unchanged(), catalog.IsCurrent(schema.Version))
			if pgerr.Is(err, pgerr.ProgramLimitExceeded) {
				return "", splitFailure{pgerr.From(err)}
			} else if err != nil {
				return "", errors.Join(errStale, err)
			}
			for _, node := range replicas {
				busy[node]++
			}
		}
	}
	return reason, nil
}

// yieldToSplits holds a new build back for a while, if a split is waiting for the present builds to end.
func (r *run) yieldToSplits(ctx context.Context) {
	defer r.waiting.set(nil)
	for began := time.Now(); time.Since(began) < maxYield; {
		first := r.findRun(func(other *run) bool { return other.awaitsBuilds.Load() })
		if first == nil {
			return
		}
		r.waiting.setText(fmt.Sprintf("job %d: it has been waiting to split shards, and goes first", first.current().ID))
		if !async.Sleep(ctx, splitPoll) {
			return
		}
	}
}

// reportSplits sets the job's progress, in shards, and what it is waiting for.
func (r *run) reportSplits(ctx context.Context, own []placement.Split, reason string) {
	ctx, cancel := context.WithTimeout(ctx, reportInterval)
	defer cancel()
	shards := int64(len(r.Placement.Layout().Live()))
	r.mu.Lock()
	r.built.RowsDone = shards
	r.mu.Unlock()
	r.waiting.setText(cmp.Or(listFirst(own, func(s placement.Split) string {
		if report, err := r.Txns.Status(ctx, s.Parent); err == nil && report.Split != "" {
			return fmt.Sprintf("shard %d: %s", s.Parent, report.Split)
		}
		return fmt.Sprintf("shard %d: it is being split", s.Parent)
	}), reason))
}

// awaitSplits returns once no split is under way. The caller has put an unpublished index into the catalog, so
// none begins afterwards, and this node's map has the shards that the build will work on.
func (r *run) awaitSplits(ctx context.Context) error {
	defer r.waiting.set(nil)
	for {
		if err := r.Placement.Refresh(ctx); err != nil {
			return err
		}
		splits := slices.DeleteFunc(slices.Clone(r.Placement.Splits()), func(s placement.Split) bool { return !s.UnderWay() })
		if len(splits) == 0 {
			return nil
		}
		r.waiting.setText(listFirst(splits, func(s placement.Split) string {
			return fmt.Sprintf("shard %d: job %d is splitting it", s.Parent, s.Job)
		}))
		if !async.Sleep(ctx, splitPoll) {
			return errStale
		}
	}
}

// eraseParents lets the nodes erase the shards that have been split, until ctx ends. A parent is needed until no
// shard has an unresolved attempt that it may have prepared.
func (o *owner) eraseParents(ctx context.Context) {
	for async.Sleep(ctx, gcInterval) {
		for _, s := range o.Placement.Splits() {
			if s.Phase == placement.Switched && s.SealedAt < o.Txns.ResolvedBefore() {
				// After an error, the next turn tries again.
				_ = o.Placement.EditSplit(ctx, s.FirstChild, func(s *placement.Split) { s.Phase = placement.Erased }, placement.Switched)
			}
		}
	}
}

// splitLargeShards records a job whenever shards have grown beyond MaxShardBytes, until ctx ends.
func (o *owner) splitLargeShards(ctx context.Context) {
	for o.MaxShardBytes > 0 && async.Sleep(ctx, o.Plane.ScaleInterval(sizeInterval)) {
		if o.findRun(func(r *run) bool { return r.current().Kind == splitShards }) != nil {
			continue
		}
		large := o.largeShards(ctx)
		if len(large) == 0 {
			continue
		}
		statement := fmt.Sprintf("split the shards that have grown beyond %s: %v", humanize.IBytes(uint64(o.MaxShardBytes)), large)
		o.halve(ctx, statement, large)
	}
}

func (o *owner) findRun(match func(*run) bool) *run {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, r := range o.runs {
		if match(r) {
			return r
		}
	}
	return nil
}

func (o *owner) largeShards(ctx context.Context) (large []base.ShardID) {
	ctx, cancel := context.WithTimeout(ctx, sizeInterval)
	defer cancel()
	shards, sizes := o.Txns.Sizes(ctx)
	layout := o.Txns.Layout()
	for i, size := range sizes {
		if size > o.MaxShardBytes && isWorthHalving(layout, shards[i], len(large)) {
			large = append(large, shards[i])
		}
	}
	return large
}

// isWorthHalving reports whether a shard is wide enough, and there is room for another after those that are planned.
func isWorthHalving(layout *hashspace.Layout, id base.ShardID, planned int) bool {
	count := len(layout.Live())
	return layout.Range(id).Share()*float64(count*narrowDivisor) > 1 && count+planned < placement.MaxShards
}
