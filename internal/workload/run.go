package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/pgerr"
	"ledgerline/internal/workload/orders"
	"ledgerline/internal/workload/report"
)

// shortestPhase keeps enough requests for a p99 in the phase of a quick change.
const shortestPhase = time.Second

// RunOptions describe a run.
type RunOptions struct {
	DSNs        []string
	Variant     Variant
	Rate        float64 // requests a second, in all; zero to measure the peak, and offer PeakShare of it
	PeakShare   float64
	Writes      int // of each hundred requests
	Processes   int
	Connections int    // in all
	Listen      string // where to wait for clients on other machines; if empty, they are started here
	Ceiling     time.Duration

	Peak, WarmUp, Before, After time.Duration
	PeakAfter                   time.Duration // zero to leave that phase out
	ThenFail                    bool          // after the drop, try a unique index that must fail
}

// A coordinator conducts one run.
type coordinator struct {
	RunOptions
	out     io.Writer
	server  server
	clients clients
	result  *report.Run
	byBuyer bool // the buyer index is readable

	// Of the phase under way, which is the last in result.
	began time.Time
	usage *report.Usage
}

// Run runs the benchmark on a table that Load has made, and says on out how far
// it has come. What the database gets wrong is in the result, not an error.
func Run(ctx context.Context, options RunOptions, out io.Writer) (*report.Run, error) {
	switch _, known := variants[options.Variant]; {
	case !known:
		return nil, fmt.Errorf("there is no variant %q", options.Variant)
	case options.Processes < 1 || options.Connections < options.Processes:
		return nil, errors.New("a run needs a process, and a connection for each process")
	case options.Writes < 1 || options.Writes > 99:
		return nil, errors.New("writes must be from 1 to 99 percent of the requests")
	case options.Rate < 0 || options.Before <= 0 || options.After <= 0 || options.WarmUp <= 0 || options.Peak <= 0 || options.Ceiling <= 0:
		return nil, errors.New("the rate, the ceiling and the length of each phase must be positive")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &coordinator{RunOptions: options, out: out}
	for _, step := range []func(context.Context) error{c.prepare, c.settleRate, c.changeIndexes, c.audit} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	c.result.Judge()
	return c.result, nil
}

func (c *coordinator) prepare(ctx context.Context) error {
	conn, err := connect(ctx, c.DSNs, 0)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if c.server, err = identify(ctx, conn); err != nil {
		return err
	}
	a := Assignment{Parts: int64(c.Processes), Connections: c.Connections / c.Processes, Writes: c.Writes}
	err = conn.QueryRow(ctx, "UPDATE orders_workload SET runs = runs + 1 RETURNING seed, loaded, runs > 1").Scan(&a.Seed, &a.Rows, &a.Used)
	if sqlState(err) == pgerr.UndefinedTable {
		return errors.New(`there are no orders yet: run "ledgerline workload load" first`)
	} else if err != nil {
		return err
	}
	c.result = &report.Run{
		Server: c.server.name, Variant: string(c.Variant), Writes: c.Writes, Rows: a.Rows, Seed: a.Seed,
		Processes: c.Processes, Connections: a.Connections * c.Processes, CeilingMillis: c.Ceiling.Seconds() * 1000,
	}
	if a.Used {
		fmt.Fprintln(c.out, "Restoring the indexes, and reading what earlier runs have written.")
	}
	if err := resetIndexes(ctx, c.DSNs); err != nil {
		return err
	}
	if c.clients, err = gather(ctx, c.RunOptions, c.out); err != nil {
		return err
	}
	_, err = call[struct{}](c.clients, "Prepare", func(part int) any {
		own := a
		own.Part = int64(part)
		return own
	})
	return err
}

func (c *coordinator) settleRate(ctx context.Context) error {
	if c.Rate == 0 {
		fmt.Fprintf(c.out, "Sending flat out for %v, to find the peak.\n", c.Peak)
		if err := c.phase(ctx, report.Peak, 0, c.Peak, nil); err != nil {
			return err
		}
		if err := c.stop(ctx); err != nil {
			return err
		}
		c.Rate = math.Ceil(c.result.Phase(report.Peak).Rate * c.PeakShare)
		if c.Rate == 0 {
			return fmt.Errorf("no request was answered: %v", c.result.Phase(report.Peak).Examples)
		}
	}
	c.result.Rate = c.Rate
	fmt.Fprintf(c.out, "Sending %s requests a second, and checking every answer.\n", humanize.Comma(int64(c.Rate)))
	return nil
}

func (c *coordinator) changeIndexes(ctx context.Context) error {
	for _, phase := range []struct {
		name   string
		wanted bool
		rate   float64
		least  time.Duration
		change func(context.Context) error
	}{
		{report.WarmUp, true, c.Rate, c.WarmUp, nil},
		{report.Before, true, c.Rate, c.Before, nil},
		{report.During, true, c.Rate, shortestPhase, c.build},
		{report.After, true, c.Rate, c.After, nil},
		{report.Drop, true, c.Rate, shortestPhase, c.drop},
		{report.Failing, c.ThenFail, c.Rate, shortestPhase, c.fail},
		{report.PeakAfter, c.PeakAfter > 0, 0, c.PeakAfter, nil},
	} {
		if phase.wanted {
			if err := c.phase(ctx, phase.name, phase.rate, phase.least, phase.change); err != nil {
				return err
			}
		}
	}
	return c.stop(ctx)
}

// phase sends traffic until change has ended, and for at least the given time.
// The traffic goes on until the next call, or stop.
func (c *coordinator) phase(ctx context.Context, name string, rate float64, least time.Duration, change func(context.Context) error) error {
	c.closePhase(ctx)
	c.result.Phases = append(c.result.Phases, report.Phase{Name: name})
	pace := Pace{Phase: name, Rate: rate / float64(c.Processes), ByBuyer: c.byBuyer}
	if _, err := call[struct{}](c.clients, "Begin", same(pace)); err != nil {
		return err
	}
	if change != nil {
		if err := change(ctx); err != nil {
			return err
		}
	}
	return sleep(ctx, least-time.Since(c.began))
}

// closePhase notes the length and the cost of the phase under way, if any.
func (c *coordinator) closePhase(ctx context.Context) {
	usage := c.server.usage(ctx)
	if n := len(c.result.Phases); n > 0 && c.result.Phases[n-1].Seconds == 0 {
		phase := &c.result.Phases[n-1]
		phase.Seconds = time.Since(c.began).Seconds()
		// A node that has restarted counts from zero again.
		if spent := usage.Less(1, c.usage); spent != nil && spent.CPUSeconds > 0 {
			phase.Usage = spent
		}
	}
	c.began, c.usage = time.Now(), usage
}

// stop stops the traffic, and merges what the clients saw in each phase so far.
func (c *coordinator) stop(ctx context.Context) error {
	c.closePhase(ctx)
	if _, err := call[struct{}](c.clients, "Stop", same(struct{}{})); err != nil {
		return err
	}
	for i := range c.result.Phases {
		phase := &c.result.Phases[i]
		tallies, err := call[report.Tally](c.clients, "Tally", same(phase.Name))
		if err != nil {
			return err
		}
		var merged report.Tally
		for _, tally := range tallies {
			merged.Merge(&tally)
		}
		merged.Summarize(phase)
	}
	return nil
}

func (c *coordinator) audit(ctx context.Context) error {
	fmt.Fprintln(c.out, "Auditing the table and its indexes.")
	indexes := []index{sellerIndex}
	if c.byBuyer {
		indexes = append(indexes, variants[c.Variant])
	}
	var findings []string
	audited := make([]string, 1+len(indexes))
	mismatches := make([]string, len(indexes))
	var group errgroup.Group
	group.Go(func() (err error) {
		findings, err = call[string](c.clients, "Audit", same(struct{}{}))
		if findings = nonEmpty(findings); len(findings) == 0 {
			audited[0] = "the table holds every acknowledged write, and nothing else"
		}
		return err
	})
	for i, index := range indexes {
		group.Go(func() (err error) {
			if audited[1+i], err = index.audit(ctx, c.DSNs); errors.Is(err, orders.ErrWrong) {
				mismatches[i], err = err.Error(), nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	c.result.Audited = nonEmpty(audited)
	c.result.Errors = slices.Concat(c.result.Errors, findings, nonEmpty(mismatches))
	return nil
}

func nonEmpty(texts []string) []string {
	return slices.DeleteFunc(texts, func(text string) bool { return text == "" })
}
