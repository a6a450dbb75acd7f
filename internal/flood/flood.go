// Package flood sends a cluster more requests than it may be able to answer,
// over many connections, and counts what becomes of them.
//
// Package workload checks every answer, and takes any error for a failure. Here
// errors are what is measured, and a request costs the client little enough
// that it can outrun the servers.
package flood

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/pgerr"
)

const (
	// maxBacklog bounds the requests that are due and wait for a connection.
	maxBacklog = 4096
	// dispatchInterval is how often the requests that have fallen due are queued.
	dispatchInterval = time.Millisecond
	// redialPause spaces out a client's attempts to connect.
	redialPause = 200 * time.Millisecond
)

// A Request is one unit of work on a connection.
type Request func(context.Context, *pgx.Conn) error

// Options describe a flood.
type Options struct {
	DSNs        []string
	Connections int     // in all, spread over the nodes
	Rate        float64 // requests a second, whether or not they are answered; 0 for flat out
	Request     Request
}

// A Tally is what became of the requests of some period.
type Tally struct {
	Answered int
	Unsent   int                     // fell due when no connection had been free for long
	Errors   map[Failure]int         // of requests, and of attempts to connect
	Latency  *hdrhistogram.Histogram // of those answered, in microseconds from when they were sent
}

// A Failure is a kind of error from one node.
type Failure struct {
	Node int // its place in DSNs
	Code pgerr.Code
}

// A Flood is a set of running clients.
type Flood struct {
	Options
	due     chan struct{}
	stopped chan struct{}
	running sync.WaitGroup

	mu    sync.Mutex
	tally Tally
}

// Start starts the clients. Each keeps to its node, and waits for it if it is away.
func Start(ctx context.Context, options Options) *Flood {
	f := &Flood{Options: options, due: make(chan struct{}, maxBacklog), stopped: make(chan struct{})}
	f.Take()
	if f.Rate == 0 {
		close(f.due)
	} else {
		f.running.Go(f.dispatch)
	}
	for i := range f.Connections {
		f.running.Go(func() { f.client(ctx, i%len(f.DSNs)) })
	}
	return f
}

// Take returns what has happened since it was last called.
func (f *Flood) Take() Tally {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := f.tally
	f.tally = Tally{Errors: map[Failure]int{}, Latency: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
	return taken
}

// Stop waits for the answer to every request that has been sent.
func (f *Flood) Stop() {
	close(f.stopped)
	f.running.Wait()
}

func (f *Flood) dispatch() {
	for began, count := time.Now(), 0; f.sleep(dispatchInterval); {
		unsent := 0
		for due := int(time.Since(began).Seconds() * f.Rate); count < due; count++ {
			select {
			case f.due <- struct{}{}:
			default:
				unsent++
			}
		}
		f.mu.Lock()
		f.tally.Unsent += unsent
		f.mu.Unlock()
	}
}

// sleep reports whether the flood goes on.
func (f *Flood) sleep(d time.Duration) bool {
	select {
	case <-f.stopped:
		return false
	case <-time.After(d):
		return true
	}
}

func (f *Flood) client(ctx context.Context, node int) {
	for f.sleep(rand.N(redialPause)) {
		conn, err := pgx.Connect(ctx, f.DSNs[node])
		if err != nil {
			f.record(node, 0, err)
			f.sleep(redialPause)
			continue
		}
		for !conn.IsClosed() && f.awaitTurn() {
			sent := time.Now()
			err := f.Request(context.WithoutCancel(ctx), conn) // pgx spends a goroutine on a context that can end
			f.record(node, time.Since(sent), err)
		}
		_ = conn.Close(ctx)
	}
}

// awaitTurn waits until a request is due, and reports whether the flood goes on.
func (f *Flood) awaitTurn() bool {
	select {
	case <-f.stopped:
		return false
	case <-f.due:
		return true
	}
}

func (f *Flood) record(node int, took time.Duration, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.tally.Answered++
		_ = f.tally.Latency.RecordValue(took.Microseconds()) // it has room for an hour
		return
	}
	code := pgerr.ConnectionFailure
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		code = pgerr.Code(failure.Code)
	}
	f.tally.Errors[Failure{node, code}]++
}
