package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/tools/workload/report"
)

// StepOptions are those that only a step takes.
type StepOptions struct {
	Length    time.Duration // of "traffic"
	Stage     time.Duration // of each rate that "peak" tries
	PeakLimit time.Duration // on p99, for such a rate to count as held
	BuildAt   time.Time     // "tallow" warms up for long enough to build no earlier
	Shard     int           // where "duplicate" plants one

	Profile       []string // nodes
	ProfilePhase  string
	ProfilePrefix string // of the files
}

// steps are the parts of a run, for clients that stay up between them. Each works on the table
// as it finds it, so any can be repeated or left out.
var steps = map[string][]stage{
	"ping":      {(*coordinator).ping},
	"peak":      {(*coordinator).needRate, (*coordinator).ramp},
	"traffic":   {(*coordinator).traffic},
	"floor":     {(*coordinator).floorTraffic},
	"tallow":    {(*coordinator).needRate, (*coordinator).dropBuildTarget, (*coordinator).changeIndexes},
	"duplicate": {(*coordinator).needRate, (*coordinator).duplicate},
	"audit":     {(*coordinator).audit},
	"check":     {(*coordinator).checkIndexes},
}

// Steps lists their names.
func Steps() []string { return slices.Sorted(maps.Keys(steps)) }

// Step runs one step, and returns as Run does.
func Step(ctx context.Context, name string, options RunOptions, out io.Writer) (*report.Run, error) {
	switch {
	case steps[name] == nil:
		return nil, fmt.Errorf("there is no step %q, only %v", name, Steps())
	case len(options.Clients) == 0:
		return nil, errors.New("a step needs clients that are already running")
	case min(options.Length, options.Stage, options.PeakLimit) <= 0:
		return nil, errors.New("lengths and limits must be positive")
	}
	result, err := runStages(ctx, options, out, steps[name]...)
	if result != nil {
		result.Step = name
	}
	return result, err
}

func (c *coordinator) needRate(context.Context) error {
	if c.Rate == 0 {
		return errors.New("this step needs a rate")
	}
	return nil
}

func (c *coordinator) traffic(ctx context.Context) error {
	if c.Rate == 0 && c.MaxConnections > c.Connections {
		return c.flatOut(ctx, c.Length)
	}
	return c.runParts(ctx, part{report.WarmUp, true, c.Rate, c.WarmUp, nil}, part{report.Steady, true, c.Rate, c.Length, nil})
}

// dropBuildTarget drops the index that is to be built. The stale one is not restored,
// which would take as long as the build: a second time there is no drop.
func (c *coordinator) dropBuildTarget(ctx context.Context) error {
	statements := []string{variants[c.Variant].drop()}
	for _, i := range companions {
		statements = append(statements, i.drop())
	}
	if c.Variant == Empty {
		statements = append(statements, resetEmptyTable...)
	}
	if err := execute(ctx, c.DSNs, statements...); err != nil {
		return err
	}
	return c.findIndexes(ctx)
}
