package system

import (
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/vitals"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// vitalsView has each live node's recent figures. Those of a silent node are NULL.
func (c Cluster) vitalsView() *plan.Source {
	header := columns(`node int, suspected text, statements_per_second bigint, read_p99_ms float, write_p99_ms float,
		stalled float, longest_stall_ms float, sync_p90_ms float`)
	return &plan.Source{
		Name: "ledgerline.vitals", Columns: header,
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			survey, err := c.Vitals.Survey(env.Context)
			suspected := map[base.NodeID]string{}
			for _, fault := range slices.Backward(survey.Faults()) {
				suspected[fault.Node] = string(fault.Kind)
			}
			ms := func(d time.Duration) datum.Datum {
				return orNull(d, func(d time.Duration) datum.Datum { return rounded(1000*d.Seconds(), 2) })
			}
			for _, a := range survey {
				r := row{integer(a.Node), orNull(suspected[a.Node], text)}
				if a.Report != nil {
					r = append(r, integer(a.Statements), ms(a.ReadP99), ms(a.WriteP99), rounded(a.Stalls.Share(), 2), ms(a.Stalls.Longest), ms(a.SyncP90))
				}
				rows = append(rows, append(r, slices.Repeat(row{datum.Null}, len(header)-len(r))...))
			}
			return rows, err
		},
	}
}

// slowNodes says what is wrong with each node that makes the cluster degraded.
func (c Cluster) slowNodes(env *expr.Env) (map[base.NodeID]string, error) {
	survey, err := c.Vitals.Survey(env.Context)
	slow := map[base.NodeID]string{}
	for _, fault := range slices.Backward(survey.Faults()) {
		if fault.Degrades {
			slow[fault.Node] = fault.What
		}
	}
	return slow, err
}

// findingsView names the likely causes of slowness.
func (c Cluster) findingsView() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.findings", Columns: columns("kind text, node int, shard int, what text, remedy text, degrades bool"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			survey, err := c.Vitals.Survey(env.Context)
			for _, f := range survey.Findings(namesIn(env)) {
				shard := datum.Null
				if f.Shard != nil {
					shard = integer(*f.Shard)
				}
				rows = append(rows, row{text(string(f.Kind)), orNull(f.Node, integer), shard, text(f.What), text(f.Remedy), datum.NewBool(f.Degrades)})
			}
			return rows, err
		},
	}
}

func namesIn(env *expr.Env) vitals.Names {
	return vitals.Names{
		Index: func(id base.IndexID) string {
			if table, _ := schemaOf(env).IndexOfLock(id); table != nil {
				return label(env, table.FullName()).Text()
			}
			return ""
		},
		Table: func(id base.IndexID) catalog.TableID {
			if table, _ := schemaOf(env).IndexOfLock(id); table != nil {
				return table.ID
			}
			return 0
		},
		Key: func(key shardapi.Key) string {
			table, index := schemaOf(env).IndexOfLock(key.Index)
			if index == nil {
				return ""
			}
			d := codec.NewTable(table).Index(index.ID).Describe(key.Bytes)
			return "(" + d.Columns + ")=(" + d.Values + ") of " + label(env, table.FullName()).Text()
		},
	}
}
