package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// writerTimeout outlasts the longest pause: what a node answers when it wakes
// is of the greatest interest.
const writerTimeout = 75 * time.Second

const divisionByZero = "22012"

// A writer runs transactions on one node, for as long as it can on one connection.
type writer struct {
	*Clients
	connection
	number int
	random *rand.Rand

	connected time.Duration
	level     history.Level // the session's default, which autocommit uses
}

func (c *Clients) newWriter(number int, random *rand.Rand) *writer {
	return &writer{
		Clients: c, number: number, random: random,
		connection: connection{node: c.gateways[number/writersPerNode], simple: number%writersPerNode == 0},
	}
}

func (w *writer) run(ctx context.Context) {
	defer w.close()
	gap := time.Second * time.Duration(len(w.gateways)*writersPerNode) / time.Duration(w.Rate)
	for ctx.Err() == nil {
		if w.connect(ctx) != nil {
			sleep(ctx, retryGap)
			continue
		}
		if w.inBurst() {
			w.Recorder.Add(w.execute(w.drawBurst()))
			continue
		}
		select {
		case task := <-w.tasks:
			w.Recorder.Add(w.execute(w.newPlan(task(w))))
		case <-time.After(upTo(w.random, 2*gap)):
			w.Recorder.Add(w.execute(w.draw()))
		}
	}
}

func (w *writer) connect(ctx context.Context) error {
	if w.conn != nil && !w.conn.IsClosed() {
		return nil
	}
	w.level = w.drawLevel()
	if w.HotRow && !oneIn(w.random, 4) {
		w.level = history.ReadCommitted // only at this level is a row taken early
	}
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	_, err := w.query(ctx, "SET default_transaction_isolation = '"+string(w.level)+"'")
	w.connected = w.Recorder.Now()
	if err != nil {
		w.close()
	}
	return err
}

func (w *writer) drawLevel() history.Level {
	return pick(w.random, history.ReadCommitted, history.RepeatableRead, history.Serializable)
}

// A plan is a transaction that has not been sent yet.
type plan struct {
	history.Transaction
	statements   []statement
	beforeCommit func() // of a block, if set
	rollBack     bool
}

func (w *writer) newPlan(statements ...statement) *plan {
	return &plan{Transaction: history.Transaction{Node: w.id, Connected: w.connected, Level: w.level}, statements: statements}
}

func (w *writer) draw() *plan {
	if w.MoreSQL && oneIn(w.random, 6) {
		return w.drawMoreSQL()
	}
	p := w.newPlan()
	t := pick(w.random, w.tables...)
	switch share := w.random.IntN(100); {
	case share < 15:
		p.statements = []statement{w.read(t, w.some(pick(w.random, t.hot(), t.hot(), t.serial(), t.cold()), pick(w.random, 1, 1, 4))...)}
	case share < 18:
		p.statements = []statement{w.search(t)}
	case share < 50:
		p.statements = []statement{w.write(t, pick(w.random, t.hot(), t.cold()), false)}
	case share < 62:
		p.Private = true
		w.drawBlockOrNot(p, t, t.private(w.number))
	case share < 72:
		w.drawSkew(p, t)
	case share < 74:
		p.Block, p.Level, p.statements = true, w.drawLevel(), []statement{w.updateByValue(t)}
	default:
		w.drawBlock(p)
	}
	if last := &p.statements[len(p.statements)-1]; oneIn(w.random, 30) {
		*last = last.makeFail()
	}
	if p.Block && oneIn(w.random, 25) {
		linger := upTo(w.random, 500*time.Millisecond) // so that it spans schema versions
		p.beforeCommit = func() { time.Sleep(linger) }
	}
	p.rollBack = p.Block && oneIn(w.random, 20)
	return p
}

// With HotRow, all writers write one row for burstLength in each burstPeriod.
const burstLength, burstPeriod = 200 * time.Millisecond, time.Second

func (w *writer) inBurst() bool { return w.HotRow && w.Recorder.Now()%burstPeriod < burstLength }

// drawBurst writes the current hot row, usually with an UPDATE.
func (w *writer) drawBurst() *plan {
	t := w.tables[int(w.Recorder.Now()/burstPeriod)%len(w.tables)]
	if oneIn(w.random, 4) {
		return w.newPlan(w.write(t, t.hot()[:1], false))
	}
	if w.MoreSQL && oneIn(w.random, 3) {
		return w.drawUnseen(t, t.hot()[0])
	}
	p := w.newPlan(w.update(t, t.hot()[0]))
	if w.Blind && oneIn(w.random, 3) {
		p.Block, p.Level, p.statements[0].blind = true, history.ReadCommitted, true
	}
	return p
}

func (w *writer) drawBlockOrNot(p *plan, t *table, keys []int) {
	p.Block = oneIn(w.random, 2)
	if p.Block {
		p.Level = w.drawLevel()
		p.statements = append(p.statements, w.read(t, keys...))
	}
	p.statements = append(p.statements, w.write(t, keys, p.Block))
}

// drawSkew reads several rows and writes one, which tells serializability from
// snapshot isolation.
func (w *writer) drawSkew(p *plan, t *table) {
	p.Block, p.Level = true, history.Serializable
	p.statements = []statement{w.read(t, w.some(t.serial(), 3)...), w.write(t, w.some(t.serial(), 1), true)}
}

// drawBlock reads and writes across both tables.
func (w *writer) drawBlock(p *plan) {
	p.Block, p.Level = true, w.drawLevel()
	var written []int
	for range 2 + w.random.IntN(3) {
		t := pick(w.random, w.tables...)
		keys := pick(w.random, t.hot(), t.cold())
		unwritten := slices.DeleteFunc(slices.Clone(keys), func(key int) bool { return slices.Contains(written, key) })
		if oneIn(w.random, 2) || len(unwritten) == 0 {
			p.statements = append(p.statements, w.read(t, w.some(keys, 1+w.random.IntN(3))...))
			continue
		}
		s := w.write(t, unwritten, true)
		s.blind = w.Blind && s.Kind == history.Update && oneIn(w.random, 2)
		s.Undone = s.Kind.Writes() && oneIn(w.random, 15)
		p.statements, written = append(p.statements, s), append(written, s.Keys...)
	}
}

// some returns up to count different keys.
func (w *writer) some(keys []int, count int) []int {
	var chosen []int
	for range count {
		if key := pick(w.random, keys...); !slices.Contains(chosen, key) {
			chosen = append(chosen, key)
		}
	}
	return chosen
}

func (w *writer) execute(p *plan) *history.Transaction {
	ctx, cancel := context.WithTimeout(w.requestCtx, writerTimeout)
	defer cancel()
	t := &p.Transaction
	t.Call = w.Recorder.Now()
	committing, err := w.send(ctx, p)
	t.Return, t.Failure = w.Recorder.Now(), failure(err)
	switch {
	case err != nil && t.Failure.Code == divisionByZero && p.statements[len(t.Steps)-1].mustFail:
		t.Outcome, t.Failure = history.NotWritten, nil // The failure was intended, like a rollback.
	case !committing, err != nil && (t.Failure.NotWritten() || !t.Writes()):
		t.Outcome = history.NotWritten
	case err != nil:
		t.Outcome = history.Unknown
	default:
		t.Outcome = history.Committed
		w.learnCommit(ctx, p)
	}
	w.rollBack(ctx)
	return t
}

// send reports whether it got as far as asking for a commit.
func (w *writer) send(ctx context.Context, p *plan) (committing bool, err error) {
	if p.Block {
		if err := w.connection.run(ctx, "BEGIN ISOLATION LEVEL "+string(p.Level)); err != nil {
			return false, err
		}
	}
	for _, s := range p.statements {
		p.Steps = append(p.Steps, s.Step)
		if err := w.step(ctx, &w.connection, s); err != nil {
			return !p.Block, err
		}
	}
	if !p.Block || p.rollBack {
		return !p.Block, nil
	}
	if p.beforeCommit != nil {
		p.beforeCommit()
	}
	return true, w.connection.run(ctx, "COMMIT")
}

// learnCommit asks for the timestamp of a transaction that wrote something.
func (w *writer) learnCommit(ctx context.Context, p *plan) {
	wrote := false
	for _, s := range p.statements {
		if s.Unseen {
			wrote = true
			w.Recorder.Count(UnseenUpdate, 1)
		}
		if s.Kind.Writes() && !s.Undone && len(s.Rows) > 0 {
			wrote = true
			s.table.writes.Add(1)
			w.writes.Add(1)
			w.readBack(s)
		}
	}
	if wrote {
		w.askTimestamp(ctx, p)
	}
}

func (w *writer) askTimestamp(ctx context.Context, p *plan) {
	if rows, err := w.within(ctx, "SELECT ledgerline.last_commit()"); err == nil {
		p.Commit = number(rows[0][0])
	}
}
