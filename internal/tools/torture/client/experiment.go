package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// This file runs builds beside a control table: see history.Experiment.

// The coverage events of the experiments.
const (
	// PausedBuild counts the builds that were paused while writes maintained their index.
	PausedBuild = "paused-build"
	// LargeWrite counts the large writes that were tried on such an index, and that the control accepted.
	LargeWrite = "large-write-in-build"
)

const (
	// writeOnlyPoint keeps a build running for as long as that of a large table would, in a state in
	// which writes maintain its index.
	writeOnlyPoint = "change.fenced"
	// publishPoint comes after a build has looked for duplicates, and before its index is readable.
	publishPoint = "change.publishing"
	// writesPerStage is how many writes each control writer makes in a stage, on average and
	// at least. So a slow machine makes a stage longer, but does not weaken the check.
	writesPerStage = 3
	// longestFinish is how long a timed build is awaited after the unopposed one has
	// ended, beyond ten times what that took. It is well over what check allows.
	longestFinish = 20 * time.Second
)

// Points stops the nodes at the fault points of package fault.
type Points interface {
	// Hold stops whatever reaches the point, until it is released.
	Hold(point string) (release func())
	// AwaitHeld reports whether something was stopped there before ctx ended.
	AwaitHeld(ctx context.Context, point string) bool
}

// ExperimentOptions describe the cluster that the experiments run on.
type ExperimentOptions struct {
	Points Points
	Absent []int // as for Settle
	Large  bool  // whether to try a commit near the size limit
}

// Experiment runs the experiments in turn. No fault may be in force, and no other
// build under way.
func (c *Clients) Experiment(ctx context.Context, options ExperimentOptions) {
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n node) bool { return slices.Contains(options.Absent, n.id) })
	for i, d := range designs {
		if d.large && !options.Large {
			continue
		}
		prefix := fmt.Sprintf("torture%d_experiment%d_", c.Seed, i)
		e := &experiment{
			Clients: c, design: d, points: options.Points, present: nodes, admin: &connection{node: nodes[i%len(nodes)], simple: true},
			record:  &history.Experiment{Name: d.name, Index: prefix + "treated_index", Allowed: d.allowed},
			treated: &arm{table: prefix + "treated"}, control: &arm{table: prefix + "control"}, unopposed: prefix + "unopposed",
		}
		err := e.run(ctx)
		if err != nil && ctx.Err() == nil {
			c.Recorder.Incident("settles", "the experiment %s could not be done: %v", d.name, err)
		}
		if err != nil {
			return
		}
	}
}

type experiment struct {
	*Clients
	design
	points  Points
	present []node
	admin   *connection // for all but the timed writes
	record  *history.Experiment

	treated, control *arm
	unopposed        string // the third table, of a timed design
}

// An arm is one of an experiment's two tables, and the writes that it has had.
type arm struct {
	table    string
	ids      atomic.Int64
	answered atomic.Int64

	mutex  sync.Mutex
	writes []history.TimedWrite
}

func (a *arm) newID() int64 { return experimentRows + a.ids.Add(1)*idsPerWrite }

func (e *experiment) run(ctx context.Context) error {
	defer e.admin.close()
	tables := append(e.indexed(), e.control.table)
	for _, table := range tables {
		fill := fmt.Sprintf("INSERT INTO %s SELECT n, n, 1, (n %% 2)::text FROM generate_series(1, %d) AS n", table, experimentRows)
		if err := e.exec(ctx, "CREATE TABLE IF NOT EXISTS "+table+" "+experimentColumns, fill); err != nil {
			return err
		}
	}
	e.record.Call = e.Recorder.Now()
	stopWriters := e.startWriters(ctx)
	err := e.build(ctx)
	stopWriters()
	if err != nil {
		return err
	}
	e.record.Return = e.Recorder.Now()
	e.record.Treated, e.record.Control = e.treated.writes, e.control.writes
	e.Recorder.Add(e.record)
	// A build that was cancelled must have ended before its table can go.
	if _, err := e.awaitJob(ctx, e.treated.table, e.WaitTimeout, job.ended); err != nil {
		return err
	}
	for _, table := range tables {
		if err := e.exec(ctx, "DROP TABLE IF EXISTS "+table); err != nil {
			return err
		}
	}
	return nil
}

// build takes the index through its stages, and drops it if it was made.
func (e *experiment) build(ctx context.Context) error {
	release := sync.OnceFunc(e.points.Hold(writeOnlyPoint))
	defer release()
	e.awaitControl(ctx)
	for _, name := range e.indexed() {
		definition := form{unique: e.unique, key: e.key}.definition(name+"_index", &table{name: name}, false)
		if err := e.exec(ctx, "SET ledgerline.detach = on", "CREATE "+definition, "SET ledgerline.detach = off"); err != nil {
			return err
		}
		if _, err := e.awaitJob(ctx, name, e.WaitTimeout, job.pastDeleteOnly); err != nil {
			return err
		}
	}
	e.stage(ctx, "running")
	if err := e.steer(ctx, "pause_job", e.indexed()...); err != nil {
		return err
	}
	paused, err := e.job(ctx, e.treated.table)
	if err != nil {
		return err
	}
	release()
	e.stage(ctx, "paused")
	if paused.status == "paused" && paused.pastDeleteOnly() && paused.state != "readable" {
		e.Recorder.Count(PausedBuild, 1)
		e.sendOnce(ctx)
	} else if len(e.once) > 0 {
		e.record.Allowed = onlyDone // It was too late for the writes that might have failed it.
	}
	if err := e.finish(ctx); err != nil || e.record.Status != history.Done {
		return err
	}
	// The writers go on, so a slow machine may refuse this scan, or outlast its snapshot.
	e.Eventually(ctx, "check_index does not answer", func() error {
		rows, err := e.query(ctx, fmt.Sprintf("SELECT missing, extra FROM ledgerline.check_index('%s')", e.record.Index))
		if err == nil {
			e.requireWhole(e.record.Index, rows[0])
		} else if f := failure(err); !f.Documented() {
			e.Recorder.Incident(f.Check(), "check_index of %s got the undocumented %v", e.record.Index, f)
			return nil
		}
		return err
	})
	return e.exec(ctx, "DROP INDEX IF EXISTS "+e.record.Index)
}

// indexed returns the tables that get an index.
func (e *experiment) indexed() []string {
	if e.timed {
		return []string{e.treated.table, e.unopposed}
	}
	return []string{e.treated.table}
}

// stage lets the writers go on for a while, with the build as it is.
func (e *experiment) stage(ctx context.Context, name string) {
	if e.stageLength == 0 {
		return
	}
	began := e.Recorder.Now()
	e.awaitControl(ctx)
	sleep(ctx, began+e.stageLength-e.Recorder.Now())
	e.record.Stages = append(e.record.Stages, history.Stage{Name: name, Span: history.Span{Call: began, Return: e.Recorder.Now()}})
}

func (e *experiment) awaitControl(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, e.WaitTimeout)
	defer cancel()
	writers := 0
	for _, w := range e.writers {
		writers += w.count
	}
	awaitGrowth(ctx, int64(writers*writesPerStage), &e.control.answered)
}

// finish resumes the builds, and records how and when the treated table's ends.
// If it does not, it is cancelled.
func (e *experiment) finish(ctx context.Context) error {
	e.record.Finish.Call = e.Recorder.Now()
	if err := e.steer(ctx, "resume_job", e.indexed()...); err != nil {
		return err
	}
	timeout := e.WaitTimeout
	if e.timed {
		if _, err := e.awaitJob(ctx, e.unopposed, timeout, job.ended); err != nil {
			return err
		}
		e.record.Unopposed = e.Recorder.Now() - e.record.Finish.Call
		timeout = longestFinish + 10*e.record.Unopposed
	}
	last, err := e.awaitJob(ctx, e.treated.table, timeout, job.ended)
	e.record.Finish.Return = e.Recorder.Now()
	if errors.Is(err, errJobIsSlow) {
		return e.steer(ctx, "cancel_job", e.treated.table)
	}
	e.record.Status, e.record.JobError = last.status, last.failure
	return err
}

// startWriters gives each table its own writers, so that the control is still
// measured while all those of the treated table wait.
func (e *experiment) startWriters(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	random := rand.New(rand.NewPCG(e.Seed, 0))
	for _, w := range e.writers {
		for i := range w.count {
			through, offset := e.present[i*len(e.present)/w.count], upTo(random, w.gap)
			for _, a := range []*arm{e.treated, e.control} {
				running.Go(func() { e.keepWriting(ctx, a, w, through, offset) })
			}
		}
	}
	if e.atPublishing != nil {
		release := e.points.Hold(publishPoint) // before the build can get there
		running.Go(func() { e.writeAtPublishing(ctx, release) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (e *experiment) keepWriting(ctx context.Context, a *arm, w writerDesign, through node, offset time.Duration) {
	conn := &connection{node: through}
	defer conn.close()
	for next := time.Now().Add(offset); sleep(ctx, time.Until(next)); {
		next = time.Now().Add(w.gap)
		id := a.newID()
		for _, write := range w.round {
			e.send(ctx, a, conn, write, id)
		}
	}
}

// writeAtPublishing holds a build at publishPoint for one round of writes, each time
// that it gets there. The point is held already.
func (e *experiment) writeAtPublishing(ctx context.Context, release func()) {
	conn := &connection{node: e.admin.node}
	defer conn.close()
	for e.points.AwaitHeld(ctx, publishPoint) {
		for _, a := range []*arm{e.control, e.treated} {
			id := a.newID()
			for _, write := range e.atPublishing {
				e.send(ctx, a, conn, write, id)
			}
		}
		release()
		release = e.points.Hold(publishPoint)
	}
	release()
}

// sendOnce sends each single write to one table and then to the other, since two
// large ones at once might be refused for want of memory.
func (e *experiment) sendOnce(ctx context.Context) {
	conn := &connection{node: e.admin.node}
	defer conn.close()
	for _, write := range e.once {
		failure := e.send(ctx, e.control, conn, write, e.control.newID())
		if e.design.large && failure == nil {
			e.Recorder.Count(LargeWrite, 1)
		}
		e.send(ctx, e.treated, conn, write, e.treated.newID())
	}
}

// send times one write, without the opening of its connection. Once sent, its answer is
// awaited even if ctx ends.
func (e *experiment) send(ctx context.Context, a *arm, conn *connection, write writeDesign, id int64) *history.Failure {
	for conn.open(ctx) != nil {
		if !sleep(ctx, retryGap) {
			return failure(ctx.Err())
		}
	}
	ctx, cancel := context.WithTimeout(e.requestCtx, e.WaitTimeout)
	defer cancel()
	statements := write.render(a.table, id)
	timed := history.TimedWrite{Node: conn.id, Kind: write.kind, Copies: write.copies, Span: history.Span{Call: e.Recorder.Now()}}
	timed.Failure = failure(conn.run(ctx, statements...))
	timed.Return = e.Recorder.Now()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) { // This is a violation however slow the control table is.
		e.Recorder.Incident("held-up", "%s on %s got no answer in %v", write.kind, a.table, e.WaitTimeout)
	}
	conn.rollBack(ctx)
	a.answered.Add(1)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writes = append(a.writes, timed)
	return timed.Failure
}

// A job is a row of ledgerline.jobs.
type job struct{ id, status, state, failure string }

func (j job) ended() bool { return j.status != "running" && j.status != "paused" }

// pastDeleteOnly reports whether writes add entries to the index, or never will.
func (j job) pastDeleteOnly() bool {
	return j.ended() || j.state != "absent" && j.state != "delete-only"
}

// job returns the build of a table's index.
func (e *experiment) job(ctx context.Context, table string) (job, error) {
	rows, err := e.query(ctx, fmt.Sprintf("SELECT id, status, index_state, error FROM ledgerline.jobs WHERE index_name = '%s_index' ORDER BY id", table))
	if err != nil {
		return job{}, err
	}
	if len(rows) == 0 {
		return job{}, fmt.Errorf("ledgerline.jobs has no build on %s", table)
	}
	return job{rows[0][0], rows[0][1], rows[0][2], rows[0][3]}, nil
}

var errJobIsSlow = errors.New("a job makes no progress")

func (e *experiment) awaitJob(ctx context.Context, table string, timeout time.Duration, condition func(job) bool) (job, error) {
	const pollGap = 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; sleep(ctx, pollGap) {
		j, err := e.job(ctx, table)
		if err != nil || condition(j) {
			return j, err
		}
		if time.Now().After(deadline) {
			return j, fmt.Errorf("%w: %v", errJobIsSlow, j)
		}
	}
}

// steer calls a function on the build of each table, unless it is too late for that.
func (e *experiment) steer(ctx context.Context, function string, tables ...string) error {
	for _, table := range tables {
		j, err := e.job(ctx, table)
		if err == nil {
			err = e.exec(ctx, fmt.Sprintf("SELECT ledgerline.%s(%s)", function, j.id))
		}
		if err != nil && failure(err).Code != tooLate {
			return err
		}
	}
	return nil
}

func (e *experiment) exec(ctx context.Context, statements ...string) error {
	for _, statement := range statements {
		if _, err := e.query(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) query(ctx context.Context, statement string) ([][]string, error) {
	ctx, cancel := context.WithTimeout(ctx, e.WaitTimeout)
	defer cancel()
	rows, err := e.admin.queryWithRetry(ctx, statement)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", statement, err)
	}
	return rows, nil
}
