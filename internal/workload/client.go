package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/rpc"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/workload/orders"
	"ledgerline/internal/workload/report"
)

const (
	// maxBacklog bounds the requests that are due and wait for a connection.
	// Those beyond it are counted, and the rate has then not been held.
	maxBacklog = 1 << 17

	// longestNap bounds how late the end of a phase is noticed.
	longestNap = 2 * time.Millisecond

	// clientThreads is few, because idle threads spin in search of work, which
	// costs more than the work. For more traffic, run more processes.
	clientThreads = 2
)

// A Client sends one share of the traffic. Its exported methods are what the
// coordinator calls, one at a time, by package rpc.
type Client struct {
	ctx   context.Context
	dsns  []string
	alarm *alarm

	model   *orders.Model
	senders int
	backlog chan request
	phases  map[string]*phase
	current *phase
}

// An Assignment is a client's part in a run.
type Assignment struct {
	Seed, Rows  int64
	Part, Parts int64
	Connections int
	Writes      int  // of each hundred requests
	Used        bool // an earlier run has changed the table
}

// A Pace says what a client sends in a phase.
type Pace struct {
	Phase   string
	Rate    float64 // requests a second; zero for flat out
	ByBuyer bool
}

type phase struct {
	Pace
	began      time.Duration
	ended      atomic.Bool
	dispatcher sync.WaitGroup
	unanswered sync.WaitGroup

	mu    sync.Mutex
	tally report.Tally
}

type request struct {
	phase *phase
	due   time.Duration
}

// ServeClient makes this process a client of the given nodes, for the
// coordinator at the other end of conn, until that hangs up.
func ServeClient(ctx context.Context, conn io.ReadWriteCloser, dsns []string) error {
	runtime.GOMAXPROCS(min(clientThreads, runtime.GOMAXPROCS(0)))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	c := &Client{ctx: ctx, dsns: dsns, alarm: alarm, backlog: make(chan request, maxBacklog), phases: make(map[string]*phase)}
	server := rpc.NewServer()
	if err := server.Register(c); err != nil {
		return err
	}
	server.ServeConn(conn)
	c.endPhase()
	close(c.backlog)
	return nil
}

// Prepare makes the client's model and its connections.
func (c *Client) Prepare(a Assignment, _ *struct{}) error {
	share, err := orders.NewData(a.Seed, a.Rows).Share(a.Part, a.Parts)
	if err != nil {
		return err
	}
	c.model, c.senders = orders.NewModel(share), a.Connections
	if a.Used {
		if err := c.model.Adopt(c.scan); err != nil {
			return err
		}
	}
	for i := range a.Connections {
		s := &sender{
			dsns: c.dsns, node: int(a.Part)*a.Connections + i, writes: a.Writes, model: c.model,
			random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		}
		if err := s.connect(c.ctx); err != nil {
			return err
		}
		go c.work(s)
	}
	return nil
}

// Begin ends the current phase and begins the next, with no gap in the traffic.
func (c *Client) Begin(pace Pace, _ *struct{}) error {
	c.endPhase()
	p := &phase{Pace: pace, began: now()}
	c.current, c.phases[pace.Phase] = p, p
	p.dispatcher.Go(func() { c.dispatch(p) })
	return nil
}

// Stop ends the current phase.
func (c *Client) Stop(struct{}, *struct{}) error {
	c.endPhase()
	return nil
}

func (c *Client) endPhase() {
	if c.current != nil {
		c.current.ended.Store(true)
		c.current.dispatcher.Wait()
	}
}

// Tally waits for the last answer of a phase that has ended, and reports on it.
func (c *Client) Tally(name string, tally *report.Tally) error {
	p := c.phases[name]
	p.unanswered.Wait()
	*tally = p.tally
	return nil
}

// Audit checks the client's share of the table against all that it has been
// told. A discrepancy is a finding, not an error.
func (c *Client) Audit(_ struct{}, finding *string) error {
	err := c.model.Audit(c.scan, now())
	if errors.Is(err, orders.ErrWrong) {
		*finding, err = err.Error(), nil
	}
	return err
}

func (c *Client) scan(visit func(*orders.Order) error) error {
	conn, err := connect(c.ctx, c.dsns, int(c.model.Part))
	if err != nil {
		return err
	}
	defer conn.Close(c.ctx)
	query := fmt.Sprintf("SELECT %s FROM orders WHERE seller_id %% %d = %d", orders.Columns, c.model.Parts, c.model.Part)
	var order orders.Order
	return eachRow(conn.PgConn().ExecParams(c.ctx, query, nil, nil, nil, allBinary), func(row [][]byte) (err error) {
		if order, err = decodeOrder(row); err != nil {
			return err
		}
		return visit(&order)
	})
}

// dispatch queues a phase's requests as they fall due. Flat out, it queues one
// for each sender, who then repeats it.
func (c *Client) dispatch(p *phase) {
	if p.Rate == 0 {
		for range c.senders {
			c.enqueue(request{p, now()})
		}
		return
	}
	// The shares take turns, so that their requests do not come in bursts.
	count := float64(c.model.Part) / float64(c.model.Parts)
	for {
		due := p.began + time.Duration(count/p.Rate*float64(time.Second))
		switch wait := due - now(); {
		case wait <= 0:
			c.enqueue(request{p, due})
			count++
		case p.ended.Load():
			return
		default:
			c.alarm.sleep(min(wait, longestNap))
		}
	}
}

func (c *Client) enqueue(r request) {
	r.phase.unanswered.Add(1)
	select {
	case c.backlog <- r:
	default:
		r.phase.record(func(tally *report.Tally) { tally.Unsent++ })
		r.phase.unanswered.Done()
	}
}

func (c *Client) work(s *sender) {
	defer s.close()
	for r := range c.backlog {
		for p := r.phase; c.ctx.Err() == nil; r.due = now() {
			c.answer(s, r)
			if p.Rate != 0 || p.ended.Load() {
				break
			}
		}
		r.phase.unanswered.Done()
	}
}

func (c *Client) answer(s *sender, r request) {
	p := r.phase
	if now()-r.due > requestTimeout {
		p.record(func(tally *report.Tally) { tally.Unsent++ })
		return
	}
	write, err := s.send(p.ByBuyer)
	latency := now() - r.due
	p.record(func(tally *report.Tally) {
		if err != nil {
			tally.RecordError(err, errors.Is(err, orders.ErrWrong))
		} else {
			tally.Record(r.due-p.began, latency, write)
		}
	})
}

func (p *phase) record(change func(*report.Tally)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.tally)
}
