package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/torture/history"
)

const (
	mostIndexes = 3 // of one changer at a time
	// changeTimeout is when a client gives up its connection, and follows the
	// job through other nodes.
	changeTimeout = 8 * time.Second
	// searches is how often to look for the job of a statement that got no answer.
	searches = 5
)

// A changer creates, fails, cancels and drops the indexes of one table. Only a lull stops it.
type changer struct {
	*session
	table   *table
	live    []liveIndex
	leads   []string
	spare   string // a name that is certainly free again
	lastJob int64
}

type liveIndex struct {
	*history.Index
	form
}

func (c *Clients) newChanger(t *table, leads []string, random *rand.Rand) *changer {
	return &changer{session: c.newSession(random), table: t, leads: leads}
}

func (c *changer) run(ctx context.Context) {
	defer c.close()
	for sleep(ctx, retryGap) {
		c.changing.RLock()
		before := c.lastJob
		if len(c.live) > c.random.IntN(mostIndexes) {
			c.drop(ctx)
		} else if !c.inLull() {
			c.create(ctx)
		}
		if c.changing.RUnlock(); c.lastJob != before {
			sleep(ctx, c.table.rest)
		}
	}
}

func (c *changer) create(ctx context.Context) {
	f := pick(c.random, forms...)
	if !slices.Contains(c.leads, f.lead) || slices.ContainsFunc(c.live, func(other liveIndex) bool { return other.lead == f.lead }) {
		return
	}
	index := c.newIndex(f)
	if c.change(ctx, &index.Create, index.Name, "CREATE "+index.Definition, c.drawManner(oneIn(c.random, 4))) {
		c.adopt(index, f)
	}
}

func (c *changer) newIndex(f form) *history.Index {
	name := c.spare
	if c.spare = ""; name == "" {
		name = fmt.Sprintf("%s_%d", c.table.name, c.table.indexes.Add(1))
	}
	return &history.Index{
		Name: name, Definition: f.definition(name, c.table, oneIn(c.random, 2)), Duplicates: f.duplicates,
		Keys: [2]int{c.table.keys[0], c.table.keys[len(c.table.keys)-1]},
	}
}

// adopt records a build that has ended, and audits its index if there is one.
func (c *changer) adopt(index *history.Index, f form) {
	c.Recorder.Add(index)
	c.list(c.choose(nil), false)
	switch {
	case index.Create.Succeeded():
		c.live = append(c.live, liveIndex{index, f})
		c.table.readable.Store(f.lead, f)
		// The next write to a row would mend an entry that the build missed.
		c.compare(f.query(c.random, c.table, true), 0)
		if c.table.skewed {
			c.compare(f.query(c.random, c.table, false), 0)
		}
		c.checkIndex(index.Name)
	case index.Create.Failed():
		c.spare = index.Name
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
	if !c.change(ctx, attempt, index.Name, "DROP INDEX IF EXISTS "+index.Name, c.drawManner(false)) {
		return
	}
	first := index.Drop == nil
	if !first {
		attempt.Call = index.Drop.Call // An attempt that got no answer may have done it.
	}
	if index.Drop = attempt; !attempt.Succeeded() {
		return
	}
	c.live = slices.DeleteFunc(c.live, func(other liveIndex) bool { return other.Index == index.Index })
	c.table.readable.Delete(index.lead)
	c.list(c.choose(nil), false)
	if first && oneIn(c.random, 2) {
		c.spare = index.Name
	}
}

// A manner is how a client treats the job of its statement.
type manner struct {
	detach bool // it does not wait on the connection
	cancel bool
	steer  bool // if it detaches: it pauses the job, or changes its pace
}

func (c *changer) drawManner(cancel bool) manner {
	return manner{detach: oneIn(c.random, 3), cancel: cancel, steer: true}
}

// change sends a statement and learns how its job ended. It reports whether the
// statement was sent at all.
func (c *changer) change(ctx context.Context, change *history.Change, name, statement string, how manner) (sent bool) {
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
	if c.follow(ctx, change, name); !answered {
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
	const tooLate = "55000"
	_, err := s.ask("SELECT ledgerline."+call, id)
	s.expect(err, call, tooLate)
}

// follow waits for the end of the newest job on an index. Once the run is over
// it waits no longer than Patience: Settle reports a job that hangs.
func (c *changer) follow(ctx context.Context, change *history.Change, name string) {
	deadline := time.Now().Add(c.Patience)
	for misses := 0; misses < searches && c.wanted.Err() == nil && time.Now().Before(deadline); time.Sleep(retryGap) {
		if ctx.Err() == nil {
			deadline = time.Now().Add(c.Patience)
		}
		jobs, err := c.ask(jobsOfIndex, name, c.lastJob)
		if c.expect(err, "ledgerline.jobs"); err != nil {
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
			return
		}
	}
}
