// Package overload is a load generator. It sends a cluster more requests than it may be able
// to answer, over many connections, and counts the answers and errors.
//
// Package workload, by contrast, checks every answer and treats any error as a failure. Here
// errors are what is measured, and a request is cheap enough for the client that it can outrun
// the servers.
package overload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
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

// Options describe the load.
type Options struct {
	DSNs        []string
	Connections int     // in all, spread over the nodes
	Rate        float64 // requests a second, whether or not they are answered; 0 for flat out
	Request     Request
}

// Stats are the results of the requests of some period.
type Stats struct {
	Answered int
	Unsent   int                     // dropped because the backlog was full
	Errors   map[Failure]int         // of requests, and of attempts to connect
	Latency  *hdrhistogram.Histogram // of those answered, in microseconds from when they were sent
	SinceDue *hdrhistogram.Histogram // the same from when they fell due, which includes the wait for a connection
}

// A Failure is a kind of error from one node.
type Failure struct {
	Node int // its index in DSNs
	Code pgerr.Code
}

// Clients are the running connections of one load.
type Clients struct {
	Options
	due     chan time.Time
	stopped chan struct{}
	running sync.WaitGroup

	mu    sync.Mutex
	stats Stats
}

// Start starts the clients. Each stays with one node, and keeps reconnecting while that node is down.
func Start(ctx context.Context, options Options) *Clients {
	f := &Clients{Options: options, due: make(chan time.Time, maxBacklog), stopped: make(chan struct{})}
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
func (f *Clients) Take() Stats {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := f.stats
	f.stats = Stats{Errors: map[Failure]int{}, Latency: NewHistogram(), SinceDue: NewHistogram()}
	return taken
}

// NewHistogram returns an empty histogram like those in Stats.
func NewHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

// Stop waits for the answer to every request that has been sent.
func (f *Clients) Stop() {
	close(f.stopped)
	f.running.Wait()
}

func (f *Clients) dispatch() {
	for began, count := time.Now(), 0; f.sleep(dispatchInterval); {
		unsent := 0
		for due := int(time.Since(began).Seconds() * f.Rate); count < due; count++ {
			select {
			case f.due <- time.Now():
			default:
				unsent++
			}
		}
		f.mu.Lock()
		f.stats.Unsent += unsent
		f.mu.Unlock()
	}
}

// sleep waits for d, and reports whether the clients are still running.
func (f *Clients) sleep(d time.Duration) bool {
	select {
	case <-f.stopped:
		return false
	case <-time.After(d):
		return true
	}
}

func (f *Clients) client(ctx context.Context, node int) {
	for f.sleep(rand.N(redialPause)) {
		conn, err := pgx.Connect(ctx, f.DSNs[node])
		if err != nil {
			f.record(node, time.Time{}, time.Time{}, err)
			f.sleep(redialPause)
			continue
		}
		for !conn.IsClosed() {
			due, running := f.awaitTurn()
			if !running {
				break
			}
			sent := time.Now()
			err := f.Request(context.WithoutCancel(ctx), conn) // pgx spends a goroutine on a context that can end
			f.record(node, cmp.Or(due, sent), sent, err)
		}
		_ = conn.Close(ctx)
	}
}

// awaitTurn waits until a request is due, and reports whether the clients are still running.
func (f *Clients) awaitTurn() (due time.Time, running bool) {
	select {
	case <-f.stopped:
		return due, false
	case due = <-f.due:
		return due, true
	}
}

func (f *Clients) record(node int, due, sent time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil {
		f.stats.Answered++
		_ = f.stats.Latency.RecordValue(time.Since(sent).Microseconds()) // the histogram's range is an hour
		_ = f.stats.SinceDue.RecordValue(time.Since(due).Microseconds())
		return
	}
	code := pgerr.ConnectionFailure
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		code = pgerr.Code(failure.Code)
	}
	f.stats.Errors[Failure{node, code}]++
}
