package system

import (
	"sync"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/advisor"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func (c Cluster) adviceView(system *plan.System) *plan.Source {
	return &plan.Source{
		Name: "ledgerline.advice",
		Columns: columns(`action text, statement text, table_name text, reason text, queries text[],
			seconds_saved_a_day float, build_seconds float, extra_shards_per_write float, queryids bigint[]`),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			all, err := c.advise(env, system)
			cores := sync.OnceValues(func() (float64, error) { return c.spareCores(env.Context) })
			for i := 0; i < len(all) && err == nil; i++ {
				var r row
				r, err = c.adviceRow(env, all[i], cores)
				rows = append(rows, r)
			}
			return rows, err
		},
	}
}

func (c Cluster) advise(env *expr.Env, system *plan.System) ([]advisor.Advice, error) {
	reading, err := c.statements(env, querystats.Examples)
	if err != nil {
		return nil, err
	}
	reads, err := c.Usage.Sums(env.Context)
	if err != nil {
		return nil, err
	}
	onWall := c.wallClock(env)
	return advisor.Advise(advisor.Input{
		Statements: reading.Statements,
		Planner: plan.Input{
			Options: plan.Options{Zone: env.Zone, Path: sessionOf(env).Path()}, Env: env, System: system, Schema: schemaOf(env).Lasting(""), Shards: c.Txns.Shards(),
			Statistics: func(t *catalog.Table) (*stats.Handle, *stats.Table) { return c.Statistics.GetChecked(env.Context, t) },
		},
		Sample: func(t *catalog.Table, index *catalog.Index) (stats.Index, error) {
			return c.sampleIndex(env, t, index, func(*pgerr.Error) {})
		},
		Unread: func(index *catalog.Index) string { return unreadSince(env, index, reads[index.ID].LastRead, onWall) },
	})
}

func (c Cluster) adviceRow(env *expr.Env, advice advisor.Advice, spareCores func() (float64, error)) (row, error) {
	action, seconds, extra := "create", 0.0, 0.0
	if advice.Drop {
		action, extra = "drop", 0-c.extraShards(advice.Index, stats.Index{})
	} else if advice.Index.ID == 0 {
		cores, err := spareCores()
		if err != nil {
			return nil, err
		}
		seconds, extra = buildSeconds(advice.Sampled, cores), c.extraShards(advice.Index, advice.Sampled)
	}
	var texts, ids []datum.Datum
	for _, s := range advice.Helps {
		texts, ids = append(texts, text(s.Text)), append(ids, integer(s.ID))
	}
	queries := datum.NewArray(texts)
	return row{
		text(action), text(advice.Statement), label(env, advice.Table.FullName()), text(advice.Reason), queries,
		rounded(advice.SavesADay.Seconds(), 3), rounded(seconds, 2), rounded(extra, 3), datum.NewArray(ids),
	}, env.Reserve(len(queries.Text()))
}
