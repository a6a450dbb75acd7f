package system

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/system/pgcatalog"
	"ledgerline/internal/table/sample"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// statementColumns are those of PostgreSQL 15. All after rows are about parts that Ledgerline lacks, and are 0.
var statementColumns = columns(`userid oid, dbid oid, toplevel bool, queryid bigint, query text,
	plans bigint, total_plan_time float, min_plan_time float, max_plan_time float, mean_plan_time float, stddev_plan_time float,
	calls bigint, total_exec_time float, min_exec_time float, max_exec_time float, mean_exec_time float, stddev_exec_time float, rows bigint,
	shared_blks_hit bigint, shared_blks_read bigint, shared_blks_dirtied bigint, shared_blks_written bigint,
	local_blks_hit bigint, local_blks_read bigint, local_blks_dirtied bigint, local_blks_written bigint, temp_blks_read bigint, temp_blks_written bigint,
	blk_read_time float, blk_write_time float, temp_blk_read_time float, temp_blk_write_time float, wal_records bigint, wal_fpi bigint, wal_bytes numeric,
	jit_functions bigint, jit_generation_time float, jit_inlining_count bigint, jit_inlining_time float,
	jit_optimization_count bigint, jit_optimization_time float, jit_emission_count bigint, jit_emission_time float`)

func warnOfSilent(env *expr.Env, silent []base.NodeID) {
	if len(silent) > 0 {
		sessionOf(env).Warn(pgerr.New(pgerr.Warning, "the nodes %v did not answer, and their statements are left out", silent))
	}
}

func (c Cluster) statements(env *expr.Env, detail querystats.Detail) (querystats.Reading, error) {
	reading, silent, err := c.Queries.Statements(env.Context, detail)
	warnOfSilent(env, silent)
	for i := 0; i < len(reading.Statements) && err == nil; i++ {
		err = env.Reserve(reading.Statements[i].Bytes())
	}
	return reading, err
}

// visibleStatements gives a user that is no superuser only its own.
func (c Cluster) visibleStatements(env *expr.Env, detail querystats.Detail) ([]*querystats.Summary, error) {
	if err := sessionOf(env).User().CheckExists(schemaOf(env)); err != nil {
		return nil, err
	}
	reader := sessionOf(env).User().Role(schemaOf(env))
	reading, err := c.statements(env, detail)
	return slices.DeleteFunc(reading.Statements, func(s *querystats.Summary) bool { return !reader.Superuser && s.Role != reader.ID }), err
}

func userOf(s *querystats.Summary) datum.Datum {
	return integer(cmp.Or(s.Role, pgcatalog.AdministratorOID))
}

func databaseOf(s *querystats.Summary) datum.Datum {
	return integer(cmp.Or(s.Database, catalog.MainDatabase))
}

func (c Cluster) statementsView() *plan.Source {
	return &plan.Source{
		Name: "pg_stat_statements", Columns: statementColumns,
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			zeros := make(row, len(statementColumns))
			for i, column := range statementColumns {
				zeros[i], _ = datum.ParseText(column.Type, "0", nil)
			}
			ms := func(d time.Duration) datum.Datum { return datum.NewFloat(float64(d) / 1e6) }
			statements, err := c.visibleStatements(env, querystats.NoDetail)
			for _, s := range statements {
				r := append(make(row, 0, len(zeros)),
					userOf(s), databaseOf(s), datum.NewBool(true), integer(s.ID), text(s.Text),
					integer(0), ms(0), ms(0), ms(0), ms(0), ms(0),
					integer(s.Calls), ms(s.Total), ms(s.Shortest), ms(s.Longest), datum.NewFloat(s.Mean()/1e6), ms(s.Deviation), integer(s.Rows))
				if s.Calls > 0 { // or it has only ever been cancelled
					rows = append(rows, append(r, zeros[len(r):]...))
				}
			}
			return rows, err
		},
	}
}

func (c Cluster) statementsInfoView() *plan.Source {
	return &plan.Source{
		Name: "pg_stat_statements_info", Columns: columns("dealloc bigint, stats_reset timestamptz"),
		Rows: func(env *expr.Env, _ row) ([]row, error) {
			reading, err := c.statements(env, querystats.NoDetail)
			return []row{{integer(reading.Evictions), datum.NewTimestamp(reading.Since)}}, err
		},
	}
}

// statementFunctions returns pg_stat_statements_reset(userid, dbid, queryid). An argument that is 0, or left out, stands for any.
func (c Cluster) statementFunctions() (overloads []*expr.Func) {
	reset := func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		var given [3]int64
		for i := range args.Len() {
			given[i] = args.At(i).Int()
		}
		user, place := uint32(given[0]), querystats.Place{Database: catalog.TableID(given[1])}
		which := querystats.Reset{Key: querystats.Key{ID: given[2], Place: place}, OneRole: user != 0}
		if user != pgcatalog.AdministratorOID {
			which.Role = user
		}
		silent, err := c.Queries.Reset(env.Context, which)
		warnOfSilent(env, silent)
		return text(""), err
	}
	args := []datum.Kind{datum.OID, datum.OID, datum.Int8}
	for count := range len(args) + 1 {
		overloads = append(overloads, volatileFunction("pg_stat_statements_reset", datum.Void, reset, args[:count]...))
	}
	return overloads
}

// TableStatistics implements pgcatalog.Storage.
func (c Cluster) TableStatistics(env *expr.Env, tables []*catalog.Table) ([]pgcatalog.TableStatistics, error) {
	counts, silent, err := c.Queries.Tables(env.Context)
	if err != nil {
		return nil, err
	}
	warnOfSilent(env, silent)
	// A shard that does not answer costs one timeout, and leaves the remaining tables without their rows.
	const sampleRows, tablesAtOnce = 1024, 4
	samples, ctx := contain.WithContext(env.Context)
	samples.SetLimit(tablesAtOnce)
	all := make([]pgcatalog.TableStatistics, len(tables))
	for i, t := range tables {
		if err == nil {
			all[i].Counts = new(counts[t.ID])
		}
		samples.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, shardReportTimeout)
			defer cancel()
			fault.Reach("system.sample-table")
			_, rows, err := sample.Draw(ctx, c.Txns, t, sampleRows, sample.ShardsAtOnce)
			if err == nil {
				all[i].Rows = integer(int64(rows))
			}
			return err
		})
	}
	_ = samples.Wait()
	return all, context.Cause(env.Context)
}
