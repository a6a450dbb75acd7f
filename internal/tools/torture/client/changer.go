package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/tools/torture/history"
)

const (
	maxIndexes = 3 // of one changer at a time
	// changeTimeout is when a client gives up its connection, and follows the
	// job through other nodes.
	changeTimeout = 8 * time.Second
	// searches is how often to look for the job of a statement that got no answer.
	searches = 5
	// tooLate is the SQLSTATE for pausing, resuming or cancelling a job that no longer allows it.
	tooLate = "55000"
)

// A changer creates, fails, cancels and drops the indexes of one table. It creates none during
// a build pause (see buildPause).
type changer struct {
	repeatsDrop bool // the present change is a DROP that has been tried before

	*session
	table       *table
	live        []liveIndex
	leadingKeys []string
	freeName    string // a name that is certainly free again
	lastJob     int64
}

type liveIndex struct {
	*history.Index
	form
}

func (c *Clients) newChanger(t *table, leadingKeys []string, random *rand.Rand) *changer {
	return &changer{session: c.newSession(random), table: t, leadingKeys: leadingKeys}
}

func (c *changer) run(ctx context.Context) {
	defer c.close()
	for c.rest(ctx, retryGap) {
		c.changing.RLock()
		before := c.lastJob
		if len(c.live) > c.random.IntN(maxIndexes) {
			c.drop(ctx)
		} else if !c.inBuildPause() {
			c.create(ctx)
		}
		c.changing.RUnlock()
		if c.lastJob != before {
			sleep(ctx, c.table.pause)
		}
	}
}

func (c *changer) create(ctx context.Context) {
	f := pick(c.random, c.forms()...)
	if !slices.Contains(c.leadingKeys, f.leadingKey) || slices.ContainsFunc(c.live, func(other liveIndex) bool { return other.leadingKey == f.leadingKey }) {
		return
	}
	index := c.newIndex(f)
	if c.change(ctx, &index.Create, index.Name, "CREATE "+index.Definition, c.drawJobHandling(oneIn(c.random, 4))) {
		c.recordBuild(index, f)
	}
}

func (c *changer) newIndex(f form) *history.Index {
	name := c.freeName
	c.freeName = ""
	if name == "" {
		name = fmt.Sprintf("%s_%d", c.table.name, c.table.indexes.Add(1))
	}
	return &history.Index{
		Name: name, Definition: f.definition(name, c.table, oneIn(c.random, 2)), Duplicates: f.duplicates,
		Keys: [2]int{c.table.keys[0], c.table.keys[len(c.table.keys)-1]},
	}
}

// recordBuild records a build that has ended, and audits its index if there is one.
func (c *changer) recordBuild(index *history.Index, f form) {
	c.Recorder.Add(index)
	c.list(c.choose(nil), false)
	switch {
	case index.Create.Succeeded():
		c.live = append(c.live, liveIndex{index, f})
		c.table.readable.Store(f.leadingKey, f)
		// Audit at once, because the next write to a row would repair an entry that the build missed.
		c.compare(f.query(c.random, c.table, true), 0)
		if c.table.skewed {
			c.compare(f.query(c.random, c.table, false), 0)
		}
		c.checkIndex(index.Name)
	case index.Create.Failed():
		c.freeName = index.Name
	}
}

func (c *changer) drop(ctx context.Context) {
	index := pick(c.random, c.live...)
	if index.Drop == nil && oneIn(c.random, 5) {
		for _, visible := range []bool{false, true} {
			_, err := c.ask(fmt.Sprintf("ALTER INDEX %s SET (visible = %t)", index.Name, visible))
			c.expect(err, "ALTER INDEX", "57014")
		}
	}
	c.compare(index.query(c.random, c.table, true), 0)
	attempt := new(history.Change)
	c.repeatsDrop = index.Drop != nil
	defer func() { c.repeatsDrop = false }()
	if !c.change(ctx, attempt, index.Name, "DROP INDEX IF EXISTS "+index.Name, c.drawJobHandling(false)) {
		return
	}
	first := index.Drop == nil
	if !first {
		attempt.Call = index.Drop.Call // An attempt that got no answer may have done it.
	}
	index.Drop = attempt
	if !attempt.Succeeded() {
		return
	}
	c.live = slices.DeleteFunc(c.live, func(other liveIndex) bool { return other.Index == index.Index })
	c.table.readable.Delete(index.leadingKey)
	c.list(c.choose(nil), false)
	if first && oneIn(c.random, 2) {
		c.freeName = index.Name
	}
}

// A jobHandling says what a client does with the job that its statement starts.
type jobHandling struct {
	detach bool // it does not wait on the connection
	cancel bool
	steer  bool // if it detaches: it pauses the job, or changes its pace
}

func (c *changer) drawJobHandling(cancel bool) jobHandling {
	return jobHandling{detach: oneIn(c.random, 3), cancel: cancel, steer: true}
}

// change sends a statement and learns how its job ended. It reports whether the
// statement was sent at all.
func (c *changer) change(ctx context.Context, change *history.Change, name, statement string, how jobHandling) (sent bool) {
	conn, detach, cancel := c.choose(nil), how.detach, how.cancel
	delay, timeout := upTo(c.random, 300*time.Millisecond), int64(0)
	if cancel && !detach && oneIn(c.random, 2) {
		timeout = delay.Milliseconds() + 1
	}
	err := c.use(conn, changeTimeout, func(ctx context.Context) error {
		if err := conn.run(ctx, fmt.Sprint("SET ledgerline.detach = ", detach), fmt.Sprint("SET statement_timeout = ", timeout)); err != nil {
			return err
		}
		if session := conn.conn.PgConn(); cancel && !detach && timeout == 0 {
			defer time.AfterFunc(delay, func() { _ = session.CancelRequest(ctx) }).Stop()
		}
		sent, change.Node, change.Call = true, conn.id, c.Recorder.Now()
		return conn.run(ctx, statement)
	})
	change.Return = c.Recorder.Now()
	if detach || cancel {
		conn.close() // Neither its settings nor a late cancel request may reach another statement.
	}
	if !sent {
		return false
	}
	change.Failure, change.Done = failure(err), err == nil && !detach
	// pgx sends a cancel request when it gives up a connection.
	change.Cancelled = cancel || err != nil && change.Failure.Lost()
	if err == nil && detach && how.steer {
		time.Sleep(delay)
		c.steer(name, cancel)
	}
	answered := change.Done || err != nil && !change.Failure.Lost()
	c.follow(ctx, change, name)
	if !answered {
		change.Return = c.Recorder.Now()
	}
	return true
}

const jobsOfIndex = "SELECT id, status, error, waiting_for FROM ledgerline.jobs WHERE index_name = $1 AND id > $2 AND statement NOT LIKE 'ALTER%' ORDER BY id DESC"

// steer cancels a job, twice, or else pauses it or changes its pace.
func (c *changer) steer(name string, cancel bool) {
	jobs, err := c.ask(jobsOfIndex, name, c.lastJob)
	if err != nil || len(jobs) == 0 {
		return
	}
	calls := pick(c.random, []string{"pause_job($1)"}, []string{"set_pace($1, 'full')"})
	if cancel {
		calls = []string{"cancel_job($1)", "cancel_job($1)"}
	}
	for _, call := range calls {
		c.steerJob(call, number(jobs[0][0]))
	}
}

func (s *session) steerJob(call string, id int64) {
	_, err := s.ask("SELECT ledgerline."+call, id)
	s.expect(err, call, tooLate)
}

// follow waits for the end of the newest job on an index. Once the run is over it waits no
// longer than WaitTimeout: Settle reports a job that hangs.
func (c *changer) follow(ctx context.Context, change *history.Change, name string) {
	deadline := time.Now().Add(c.WaitTimeout)
	for misses := 0; misses < searches && c.requestCtx.Err() == nil && time.Now().Before(deadline); time.Sleep(retryGap) {
		if ctx.Err() == nil {
			deadline = time.Now().Add(c.WaitTimeout)
		}
		jobs, err := c.ask(jobsOfIndex, name, c.lastJob)
		c.expect(err, "ledgerline.jobs")
		if err != nil {
			continue
		}
		if len(jobs) == 0 {
			misses++
			continue
		}
		switch id, status := number(jobs[0][0]), jobs[0][1]; status {
		case "paused":
			c.steerJob("resume_job($1)", id)
		case "done", "failed", "cancelled":
			c.lastJob, change.Status, change.JobError = id, status, jobs[0][2]
			// The job of an earlier attempt that got no answer can be recorded after this one's, and is
			// then cancelled because its client has gone. The answer "done" came from the other job.
			if c.repeatsDrop && change.Done && status == "cancelled" && slices.ContainsFunc(jobs, func(job []string) bool { return job[1] == "done" }) {
				change.Status, change.JobError = "done", ""
			}
			return
		}
	}
}
