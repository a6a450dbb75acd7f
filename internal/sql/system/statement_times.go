package system

import (
	"fmt"
	"time"
	"unsafe"

	"ledgerline/internal/base/stage"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func milliseconds(d time.Duration) datum.Datum { return rounded(1000*d.Seconds(), 3) }

// statementTimesView has each statement's percentiles, and its median with the indexes that it reads now and with those before.
func (c Cluster) statementTimesView() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.statements",
		Columns: columns(`userid oid, queryid bigint, query text, calls bigint, rows bigint, total_ms float, p50_ms float, p95_ms float, p99_ms float,
			max_ms float, indexes text, latest_p50_ms float, former_indexes text, former_p50_ms float, dbid oid`),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			statements, err := c.visibleStatements(env, querystats.Plans)
			for _, s := range statements {
				percentile := func(share float64, plans ...querystats.Plan) datum.Datum {
					if len(plans) == 0 { // as during an upgrade
						return datum.Null
					}
					return milliseconds(s.Percentile(share, plans...))
				}
				r := row{
					userOf(s), integer(s.ID), text(s.Text), integer(s.Calls), integer(s.Rows), milliseconds(s.Total),
					percentile(0.5, s.Plans...), percentile(0.95, s.Plans...), percentile(0.99, s.Plans...), milliseconds(s.Longest),
				}
				for age := range 2 {
					if age < len(s.Plans) {
						r = append(r, orNull(s.Plans[age].Indexes, text), percentile(0.5, s.Plans[age]))
					} else {
						r = append(r, datum.Null, datum.Null)
					}
				}
				if s.Calls > 0 {
					rows = append(rows, append(r, databaseOf(s)))
				}
			}
			return rows, err
		},
	}
}

// waitHistoryView has a sample of the last hour's executions, each with what it has waited for.
func (c Cluster) waitHistoryView() *plan.Source {
	list := "ended timestamptz, node int, pid int, userid oid, queryid bigint, query text, stands_for float, total_ms float"
	for cause := range len(stage.Totals{}) {
		list += fmt.Sprintf(", %v_ms float", stage.Cause(cause))
	}
	header := columns(list + ", dbid oid")
	return &plan.Source{
		Name: "ledgerline.wait_history", Columns: header,
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			statements, err := c.visibleStatements(env, querystats.Samples)
			if err != nil {
				return nil, err
			}
			for _, s := range statements {
				if err := env.Reserve(len(s.Samples) * len(header) * int(unsafe.Sizeof(datum.Null))); err != nil {
					return nil, err
				}
				for _, x := range s.Samples {
					r := append(make(row, 0, len(header)),
						datum.NewTimestamp(time.UnixMicro(x.Ended)), integer(activity.PID(x.PID).Node()), pidDatum(activity.PID(x.PID)),
						userOf(s), integer(s.ID), text(s.Text), rounded(float64(x.Weight)/float64(max(x.Took, 1)), 2), milliseconds(x.Took))
					for _, d := range x.Waits {
						r = append(r, milliseconds(d))
					}
					rows = append(rows, append(r, databaseOf(s)))
				}
			}
			return rows, nil
		},
	}
}
