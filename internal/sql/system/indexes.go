package system

import (
	"strings"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/shard"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/store"
)

// indexesOf leaves out the index on a hidden row id, which nobody asked for.
func indexesOf(t *catalog.Table) []*catalog.Index {
	if !t.Primary().Constraint {
		return t.Indexes[1:]
	}
	return t.Indexes
}

var pgTables = &plan.Source{
	Name:    "pg_tables",
	Columns: columns("schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool, hasrules bool, hastriggers bool, rowsecurity bool"),
	Rows: func(env *expr.Env, _ row) (rows []row, err error) {
		no := datum.NewBool(false)
		for _, t := range schemaOf(env).Tables() {
			rows = append(rows, row{text("public"), text(t.Name), text(plan.Database), datum.Null, datum.NewBool(len(indexesOf(t)) > 0), no, no, no})
		}
		return rows, nil
	},
}

var pgIndexes = &plan.Source{
	Name:    "pg_indexes",
	Columns: columns("schemaname name, tablename name, indexname name, tablespace name, indexdef text"),
	Rows: func(env *expr.Env, _ row) (rows []row, err error) {
		for _, t := range schemaOf(env).Tables() {
			for _, index := range indexesOf(t) {
				if index.State.Reads() {
					rows = append(rows, row{text("public"), text(t.Name), text(index.Name), datum.Null, text(index.Definition(t))})
				}
			}
		}
		return rows, nil
	},
}

func (c Cluster) indexesView() *plan.Source {
	return &plan.Source{
		Name:    "ledgerline.indexes",
		Columns: columns("name text, table_name text, state text, visible bool, bytes bigint, reads bigint, last_read timestamptz"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			var ids []store.IndexID
			for _, t := range schemaOf(env).Tables() {
				for _, index := range indexesOf(t) {
					ids = append(ids, index.ID)
					rows = append(rows, row{text(index.Name), text(t.Name), text(index.State.String()), datum.NewBool(!index.Invisible)})
				}
			}
			reports, err := c.reports(env.Context, ids...)
			if err != nil {
				return nil, err
			}
			onWall, err := c.wallClock(env)
			if err != nil {
				return nil, err
			}
			for i := range rows {
				use := sumOf(reports, i)
				rows[i] = append(rows[i], integer(use.Bytes), integer(use.Reads), orNull(use.LastRead, onWall))
			}
			return rows, nil
		},
	}
}

// sumOf adds up what the shards that answered said of one index.
func sumOf(reports []*shard.Report, index int) (sum shard.IndexReport) {
	for _, report := range reports {
		if report != nil {
			part := report.Indexes[index]
			sum.Bytes, sum.Reads, sum.LastRead = sum.Bytes+part.Bytes, sum.Reads+part.Reads, max(sum.LastRead, part.LastRead)
		}
	}
	return sum
}

func (c Cluster) checkIndex() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.check_index", Args: []datum.Type{datum.Text.Type()},
		Columns: columns("rows bigint, missing bigint, extra bigint"),
		Rows: func(env *expr.Env, args row) ([]row, error) {
			at, name := sessionOf(env).Statement(), args[0].Text()
			t, index := at.Schema().Index(strings.TrimPrefix(name, "public."))
			switch {
			case index == nil:
				return nil, pgerr.New(pgerr.UndefinedObject, "index %q does not exist", name)
			case !at.CanUse(index):
				return nil, pgerr.New(pgerr.NotInPrerequisiteState, "index %q is not readable at this snapshot", name)
			}
			report, err := c.Backfill.Check(env.Context, t, index, at.Snapshot())
			return []row{{integer(report.Rows), integer(report.Missing), integer(report.Extra)}}, err
		},
	}
}
