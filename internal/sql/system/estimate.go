package system

import (
	"context"
	"math"
	"net"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/resource/utilization"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (c Cluster) estimate() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.estimate", Args: []datum.Type{datum.Text.Type()},
		Columns: columns("rows bigint, bytes bigint, seconds float, extra_shards_per_write float, most_common_share float, duplicates_seen bool, redundant_with text"),
		Rows: func(env *expr.Env, args row) ([]row, error) {
			t, index, err := definedIndex(env, args[0].Text())
			if err != nil {
				return nil, err
			}
			cores, err := c.spareCores(env.Context) // before the samples add to the load
			if err != nil {
				return nil, err
			}
			e, err := c.sampleIndex(env, t, index, sessionOf(env).Notice)
			if err != nil {
				return nil, err
			}
			return []row{{
				integer(int64(math.Round(e.Entries))), integer(int64(e.StoredBytes)), rounded(buildSeconds(e, cores), 2), rounded(c.extraShards(index, e), 3),
				rounded(e.MostCommonShare, 9), datum.NewBool(e.Duplicates), orNull(plan.RedundantWith(t, index), text),
			}}, nil
		},
	}
}

// sampleIndex routes an index that does not exist as CREATE INDEX would, and estimates it.
func (c Cluster) sampleIndex(env *expr.Env, t *catalog.Table, index *catalog.Index, notice func(*pgerr.Error)) (stats.Index, error) {
	if _, err := c.Jobs.Router.Route(env.Context, t, index, notice); err != nil {
		return stats.Index{}, err
	}
	defer env.ReleaseTo(env.Held())
	return stats.EstimateIndex(env.Context, c.Txns, c.Store, t, index, env)
}

// extraShards returns how many more shards the insert of a row writes to because of an index.
func (c Cluster) extraShards(index *catalog.Index, e stats.Index) float64 {
	switch {
	case index.Local || c.Txns.Shards() <= 1:
		return 0
	case index.Predicate != nil && e.TableRows > 0:
		return e.Entries / e.TableRows
	}
	return 1
}

func rounded(x float64, digits int) datum.Datum {
	return datum.NewFloat(math.Round(x*math.Pow10(digits)) / math.Pow10(digits))
}

// definedIndex checks the text of a CREATE INDEX, and returns the index that it would make.
func definedIndex(env *expr.Env, statement string) (_ *catalog.Table, _ *catalog.Index, err error) {
	defer func() {
		if err != nil { // a position would be taken for one in the outer statement
			withoutPosition := *pgerr.From(err)
			withoutPosition.Position, err = 0, &withoutPosition
		}
	}()
	errNoIndex := pgerr.New(pgerr.InvalidParameterValue, "the argument of ledgerline.estimate must be one CREATE INDEX statement")
	parts, err := syntax.Split(nil, statement)
	switch {
	case err != nil:
		return nil, nil, err
	case len(parts) != 1:
		return nil, nil, errNoIndex
	}
	if err := env.Reserve(int(parts[0].Footprint())); err != nil {
		return nil, nil, err
	}
	tree, err := syntax.Parse(parts[0].Text)
	switch {
	case err != nil:
		return nil, nil, err
	case tree.GetIndexStmt() == nil:
		return nil, nil, errNoIndex
	}
	options := plan.Options{Path: sessionOf(env).Path()}
	t, err := options.Table(schemaOf(env), tree.GetIndexStmt().Relation)
	if err != nil {
		return nil, nil, err
	}
	index, err := ddl.Index(tree.GetIndexStmt(), t, ddl.NewBinder(env, options, schemaOf(env)))
	if err != nil {
		return nil, nil, err
	}
	return t, index, index.Validate()
}

// spareCores returns how many cores a build would get now. It takes the other machines to be like this one.
func (c Cluster) spareCores(ctx context.Context) (float64, error) {
	nodes, err := c.Plane.Nodes(ctx)
	if err != nil {
		return 0, err
	}
	machines := map[string]bool{}
	for _, node := range nodes {
		if host, _, err := net.SplitHostPort(node.Address); err == nil && node.Live {
			machines[host] = true
		}
	}
	var meter utilization.Meter
	meter.Read()
	admitted := admission.Admitted()
	async.Sleep(ctx, 300*time.Millisecond)
	idle := 1 - min(meter.Read(), 1)
	if admission.Admitted() == admitted { // a build gives way to statements, but competes with any other work
		idle = max(idle, 0.6)
	}
	// A build does not keep all cores busy, and beside traffic it leaves some of the idle time unused. It always gets a little.
	const efficiency, least = 0.75, 0.05
	return float64(max(len(machines), 1)*machine.Current().Cores()) * max(efficiency*idle*math.Sqrt(idle), least), context.Cause(ctx)
}

// buildSeconds applies the costs that docs/PERFORMANCE.md reports for builds, in CPU time over all replicas.
func buildSeconds(e stats.Index, cores float64) float64 {
	const (
		steps                  = 0.2 // seconds of schema changes, whatever the size
		perRow, perRowByte     = 100e-9, 0.5e-9
		perEntry, perEntryByte = 300e-9, 10e-9
	)
	return steps + (e.TableRows*perRow+e.TableBytes*perRowByte+e.Entries*perEntry+e.EntryBytes*perEntryByte)/cores
}
