package change

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table"
)

// A step that writes every row in small transactions is divided into tasks, one for each shard that it began with. The
// owner has each task run on the node that leads its shard, for a short turn at a time. Between turns it looks at the
// job's controls, and chooses the node anew. A node keeps nothing of a task, and a turn may run twice at once.
//
// A task is a range of hashes, so it goes on across a split, and delays neither a split nor a build.

const (
	// TurnLength is about how long a turn runs.
	TurnLength = 300 * time.Millisecond
	// turnsPerNode is how many of one job's turns a node runs at once.
	turnsPerNode = 4
	// A task that has lacked memory in so many turns on end, over about ten seconds, needs more than a node has.
	maxStarvedTurns = 24
)

// A Turn asks a node to go on with a task, which is either a bulk job's or a fill's.
type Turn struct {
	table.Task
	FullPace  bool       `json:",omitzero"`
	Statement *Statement `json:",omitzero"`
	// Limit is how many rows the next batch is to take, or 0 at first.
	Limit int       `json:",omitzero"`
	Fill  *fillTurn `json:",omitzero"`

	// These are set only since wire.V8.
	Footprint   *Footprint `json:",omitzero"` // the job's
	Alone       bool       `json:",omitzero"` // no other turn of the job runs beside it
	Starved     bool       `json:",omitzero"` // a lack of memory now counts as a fault of the next row
	SkipsLocked bool       `json:",omitzero"` // it is an expiry's, and has waited long enough for locks
}

// A fillTurn gives rows their volatile defaults. That can be repeated, so only the owner remembers how far it has come.
type fillTurn struct {
	Table       catalog.TableID
	Version     uint64 // of the catalog, that has the table's Alteration
	From        table.Cursor
	LockTimeout time.Duration `json:",omitzero"`
}

// A TurnResult says how far a task has come. An error in its place means that the turn is to be tried again.
type TurnResult struct {
	table.Cursor
	Limit   int          `json:",omitzero"`
	Blocked bool         `json:",omitzero"` // it has been waiting for a locked row
	Failure *pgerr.Error `json:",omitzero"` // of the job
	Refusal *pgerr.Error `json:",omitzero"` // why an expiry has passed over a row; since wire.V8
}

// A turnMessage is a Turn or a TurnResult in JSON, as the job's record has most of their fields.
type turnMessage struct{ JSON []byte }

func (m *turnMessage) Wire(c *wire.Codec) { c.Bytes(&m.JSON) }

// turnMethod is called on another node only since wire.V7.
var turnMethod = transport.NewMethod[turnMessage, turnMessage](127, "change.turn").FailFast()

type batchRunner = func(context.Context, *Turn) (TurnResult, error)

// ServeBatches gives the node the SQL for a bulk job's turns.
func (js *Jobs) ServeBatches(run batchRunner) { js.runBatches.Store(&run) }

func (js *Jobs) handleTurn(ctx context.Context, _ base.NodeID, request *turnMessage) (*turnMessage, error) {
	var turn Turn
	if err := json.Unmarshal(request.JSON, &turn); err != nil {
		return nil, err
	}
	run := js.runBatches.Load()
	if turn.Fill != nil {
		run = new(js.fillTurn)
	} else if run == nil {
		return nil, pgerr.New(pgerr.CannotConnectNow, "the node is starting")
	}
	result, err := (*run)(ctx, &turn)
	return &turnMessage{encode(result)}, err
}

func (js *Jobs) fillTurn(ctx context.Context, turn *Turn) (result TurnResult, err error) {
	if err := js.Leases.AwaitVersion(ctx, turn.Fill.Version); err != nil {
		return result, err
	}
	t := js.Leases.Latest().TableByID(turn.Fill.Table)
	if t == nil || t.Alteration == nil {
		return result, errStale
	}
	paced := js.Backfill.NewPacedWorker()
	result.Cursor = turn.Fill.From
	for began := time.Now(); !result.Done && time.Since(began) < TurnLength && err == nil; paced.Yield(turn.FullPace) {
		if result.Cursor, err = js.Tables.Fill(ctx, t, turn.Hashes, result.Cursor, turn.Fill.LockTimeout); err == nil {
			fault.Reach("change.filling")
		}
	}
	if pgerr.Is(err, pgerr.LockNotAvailable) && turn.Fill.LockTimeout != 0 {
		return TurnResult{Failure: errLockTimeout}, nil
	} else if isCausedByRows(err) {
		return TurnResult{Failure: pgerr.From(err)}, nil
	}
	return result, err
}

// A taskFailure is an error that fails the job.
type taskFailure struct{ cause *pgerr.Error }

func (f taskFailure) Error() string { return f.cause.Error() }

// A taskRunner runs the tasks of one step.
type taskRunner struct {
	*run
	count func(rows int) error // see countRows
	turns *semaphore.Weighted  // of which a turn takes one, or all if it runs alone

	mu      sync.Mutex
	slots   map[base.NodeID]chan struct{}
	delayed map[hashspace.Range]string // why
}

// runTasks runs tasks until all are done, or returns a taskFailure. counts has what each has done already.
func (r *run) runTasks(ctx context.Context, phase string, turns []Turn, counts []table.Counts) error {
	group, ctx := contain.WithContext(ctx)
	var done table.Counts
	for _, c := range counts {
		done.Add(c)
	}
	t := &taskRunner{
		run: r, count: r.countRows(ctx, phase, done.Passed), turns: semaphore.NewWeighted(math.MaxInt32),
		slots: map[base.NodeID]chan struct{}{}, delayed: map[hashspace.Range]string{},
	}
	t.countChanged(done.Changed)
	r.waiting.set(t.delays)
	defer r.waiting.set(nil)
	for i, turn := range turns {
		group.Go(func() error { return t.runTask(ctx, turn, counts[i]) })
	}
	return group.Wait()
}

func (t *taskRunner) runTask(ctx context.Context, turn Turn, done table.Counts) error {
	var blocked time.Duration
	for failures, starved := 0, 0; ; {
		began := time.Now()
		result, err := t.takeTurn(ctx, &turn, failures)
		starved++
		if !pgerr.Is(err, pgerr.OutOfMemory) {
			starved = 0
		}
		if result.Blocked {
			blocked += time.Since(began)
		}
		if turn.Footprint != nil {
			turn.Starved = starved >= maxStarvedTurns || starved >= 2 && fault.On("bulk.impatient")
			turn.SkipsLocked = turn.Expiry != "" && blocked >= t.patienceOfExpiry()
		}
		if result.Refusal != nil {
			t.refusal.Store(result.Refusal)
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case contain.Panic(err) != nil:
			return err
		case err != nil:
			failures++
			t.noteDelay(turn.Hashes, err.Error())
			async.Sleep(ctx, min(minRetryDelay<<min(failures, 10), maxRetryDelay))
			continue
		case result.Failure != nil:
			return taskFailure{result.Failure}
		case result.Blocked:
			t.noteDelay(turn.Hashes, "a transaction has locked one of its rows")
		default:
			t.noteDelay(turn.Hashes, "")
		}
		t.countChanged(max(result.Changed-done.Changed, 0))
		if err := t.count(int(max(result.Passed-done.Passed, 0))); err != nil || result.Done {
			return err
		}
		failures, done.Passed, done.Changed, turn.Limit = 0, max(done.Passed, result.Passed), max(done.Changed, result.Changed), result.Limit
		if turn.Fill != nil {
			next := *turn.Fill
			next.From, turn.Fill = result.Cursor, &next
		}
	}
}

func (t *taskRunner) countChanged(rows int64) {
	t.run.mu.Lock()
	defer t.run.mu.Unlock()
	t.built.RowsChanged += rows
}

// takeTurn asks the preferred leader of the task's first shard, and after failures its other replicas.
func (t *taskRunner) takeTurn(ctx context.Context, turn *Turn, failures int) (result TurnResult, _ error) {
	node := t.Plane.Self()
	if replicas := t.Txns.Replicas(t.Txns.ShardOf(turn.Hashes.First)); len(replicas) > 0 && t.Plane.Version() >= wire.V7 {
		node = replicas[failures%len(replicas)]
	}
	slots := t.slotsOf(node)
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
	weight := int64(1)
	turn.Alone = t.current().Footprint.Contends()
	if turn.Alone {
		weight = math.MaxInt32
	}
	if err := t.turns.Acquire(ctx, weight); err != nil {
		return result, err
	}
	defer t.turns.Release(weight)
	if err := t.count(0); err != nil { // which waits while the job is paused
		return result, err
	}
	j := t.current()
	turn.FullPace, turn.Footprint = j.FullPace, j.Footprint
	reply, err := turnMethod.Call(ctx, t.Transport, node, &turnMessage{encode(turn)})
	if err != nil {
		return result, err
	}
	err = json.Unmarshal(reply.JSON, &result)
	return result, err
}

func (t *taskRunner) slotsOf(node base.NodeID) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.slots[node] == nil {
		t.slots[node] = make(chan struct{}, turnsPerNode)
	}
	return t.slots[node]
}

func (t *taskRunner) noteDelay(task hashspace.Range, why string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.delayed[task] = why
	if why == "" {
		delete(t.delayed, task)
	}
}

func (t *taskRunner) delays() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	tasks := slices.SortedFunc(maps.Keys(t.delayed), func(a, b hashspace.Range) int { return cmp.Compare(a.First, b.First) })
	return listFirst(tasks, func(task hashspace.Range) string {
		return fmt.Sprintf("shard %d: %s", t.Txns.ShardOf(task.First), t.delayed[task])
	})
}
