package system

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/advisor"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// indexesOf leaves out the index on a hidden row id, which the user did not define.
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
		for _, t := range visibleTables(env) {
			if t.Materialized == nil {
				rows = append(rows, row{text(schemaOf(env).ScopeName(t.Namespace)), text(t.Name), text(schemaOf(env).ListedOwner(t).Name), datum.Null, datum.NewBool(len(indexesOf(t)) > 0), no, datum.NewBool(len(t.ForeignKeys) > 0 || schemaOf(env).IsReferenced(t.ID)), no})
			}
		}
		return rows, nil
	},
}

var pgIndexes = &plan.Source{
	Name:    "pg_indexes",
	Columns: columns("schemaname name, tablename name, indexname name, tablespace name, indexdef text"),
	Rows: func(env *expr.Env, _ row) (rows []row, err error) {
		for _, t := range visibleTables(env) {
			for _, index := range indexesOf(t) {
				if index.State.Reads() {
					rows = append(rows, row{text(schemaOf(env).ScopeName(t.Namespace)), text(t.Name), text(index.Name), datum.Null, text(index.Definition(schemaOf(env), t))})
				}
			}
		}
		return rows, nil
	},
}

// unusedAfter is how long an index must go without a read to count as unused again.
const unusedAfter = 7 * 24 * time.Hour

// unreadSince returns "" for an index that has been read lately, or built so lately that its queries may be yet to come.
func unreadSince(env *expr.Env, index *catalog.Index, lastRead base.Timestamp, onWall func(base.Timestamp) datum.Datum) string {
	if lastRead != 0 {
		if at := onWall(lastRead).Time(); time.Since(at) > unusedAfter {
			return "since " + at.Format(time.DateOnly)
		}
		return ""
	}
	t, published := schemaOf(env).Published().IndexByID(index.ID)
	if published == nil { // the reader's own block has made it
		return ""
	}
	madeAt := max(index.ReadableAt, t.MadeAt)
	if madeAt == 0 { // it came with its table, before wire.V8
		return "since it was made"
	}
	if built := onWall(madeAt).Time().Add(-time.Second); time.Since(built) >= sessionOf(env).NewIndexGrace() {
		return "since it was built, " + humanize.Time(built)
	}
	return ""
}

func (c Cluster) indexesView() *plan.Source {
	return &plan.Source{
		Name:    "ledgerline.indexes",
		Columns: columns("name text, table_name text, state text, visible bool, bytes bigint, reads bigint, last_read timestamptz, unused bool, redundant_with text, invalid text, columns text, is_unique bool, is_primary bool"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			var ids []base.IndexID
			for _, t := range schemaOf(env).Tables() {
				for _, index := range indexesOf(t) {
					ids = append(ids, index.ID)
				}
			}
			uses, err := c.usesOf(env, ids)
			if err != nil {
				return nil, err
			}
			onWall := c.wallClock(env)
			unread := map[base.IndexID]string{}
			for i, id := range ids {
				_, index := schemaOf(env).IndexByID(id)
				unread[id] = unreadSince(env, index, uses[i].LastRead, onWall)
			}
			var marked *catalog.Table
			var marks map[base.IndexID]advisor.Mark
			for i, id := range ids {
				t, index := schemaOf(env).IndexByID(id)
				if t != marked {
					marked, marks = t, advisor.Marks(schemaOf(env), t, func(index *catalog.Index) string { return unread[index.ID] })
				}
				use, lastRead := uses[i], orNull(uses[i].LastRead, onWall)
				rows = append(rows, row{
					label(env, t.Sibling(index.Name)), label(env, t.FullName()), text(index.State.String()), datum.NewBool(!index.Invisible),
					integer(use.Bytes), integer(use.Reads), lastRead, datum.NewBool(marks[id].Unread != ""), orNull(marks[id].RedundantWith, text),
					orNull(string(schemaOf(env).Invalid(index)), text), text(index.ShortDefinition(t)), datum.NewBool(index.Unique), datum.NewBool(index.Primary),
				})
				if err := env.Step(len(t.Indexes) * comparisonWork); err != nil {
					return nil, err
				}
			}
			return rows, nil
		},
	}
}

// comparisonWork is what it costs to compare two indexes, in the units of expr.Meter.
const comparisonWork = 200

// indexReports warns the client if shards are missing. That is no error, because an operator needs sizes when disks are full.
func (c Cluster) indexReports(env *expr.Env, ids []base.IndexID) ([]*shard.Report, error) {
	_, reports, err := c.reports(env.Context, ids...)
	asked := len(reports)
	reports = slices.DeleteFunc(reports, func(report *shard.Report) bool { return report == nil })
	if err == nil && len(reports) < asked {
		sessionOf(env).Warn(pgerr.New(pgerr.Warning, "%d of %d shards did not answer, and are left out of the sizes of tables and indexes", asked-len(reports), asked).
			WithHint("They have no leader in ledgerline.shards."))
	}
	return reports, err
}

// usesOf returns the size of each index, and its reads.
func (c Cluster) usesOf(env *expr.Env, ids []base.IndexID) ([]shard.IndexReport, error) {
	reports, err := c.indexReports(env, ids)
	if err != nil {
		return nil, err
	}
	uses := make([]shard.IndexReport, len(ids))
	for i := range ids {
		uses[i] = sumOf(reports, i)
	}
	counts, err := c.Usage.Sums(env.Context)
	for i, id := range ids {
		uses[i].Reads, uses[i].LastRead = counts[id].Reads, counts[id].LastRead
	}
	return uses, err
}

// IndexBytes implements pgcatalog.Storage.
func (c Cluster) IndexBytes(env *expr.Env, ids []base.IndexID) (total int64, err error) {
	if len(ids) == 0 {
		return 0, nil
	}
	reports, err := c.indexReports(env, ids)
	for i := range ids {
		total += int64(sumOf(reports, i).Bytes)
	}
	return total, err
}

// IndexReads implements pgcatalog.Storage.
func (c Cluster) IndexReads(env *expr.Env, ids []base.IndexID) (reads []int64, err error) {
	uses, err := c.usesOf(env, ids)
	for _, use := range uses {
		reads = append(reads, int64(use.Reads))
	}
	return reads, err
}

// LastRead returns how long ago an index was last read, if that is known.
func (c Cluster) LastRead(ctx context.Context, index *catalog.Index) (ago time.Duration, read bool) {
	hold, err := c.Leases.HoldCatalog(ctx)
	if err != nil {
		return 0, false
	}
	hold.Release()
	counts, _ := c.Usage.Sums(ctx) // a part of them will do
	return max(time.Duration(hold.Now-counts[index.ID].LastRead), 0), counts[index.ID].Reads > 0
}

// sumOf adds up what the shards that answered said of one index.
func sumOf(reports []*shard.Report, index int) (sum shard.IndexReport) {
	for _, report := range reports {
		part := report.Indexes[index]
		sum.Bytes, sum.Reads, sum.LastRead = sum.Bytes+part.Bytes, sum.Reads+part.Reads, max(sum.LastRead, part.LastRead)
	}
	return sum
}

func (c Cluster) checkIndex() *plan.Source {
	return &plan.Source{
		Name: "ledgerline.check_index", Args: []datum.Type{datum.Text.Type()}, NeedsTime: true,
		Columns: columns("rows bigint, missing bigint, extra bigint"),
		Rows: func(env *expr.Env, args row) ([]row, error) {
			at, name := sessionOf(env).Statement(), args[0].Text()
			t, index := at.Schema().Index(findName(env, name))
			switch {
			case index == nil:
				return nil, pgerr.New(pgerr.UndefinedObject, "index %q does not exist", name)
			case at.Schema().Suspect(index): // a clean report would hide that it is out of use
				return nil, catalog.ErrSuspect(index)
			case !at.CanUse(index):
				return nil, pgerr.New(pgerr.NotInPrerequisiteState, "index %q is not readable at this snapshot", name)
			}
			report, err := c.Backfill.Check(env.Context, t, index, at.Snapshot())
			if err != nil {
				return nil, err
			}
			uncovered, err := at.CountUncovered(env.Context, t, index) // a scan could miss those too
			if err == nil {
				err = at.ConfirmIndexes(env.Context)
			}
			return []row{{integer(report.Rows), integer(report.Missing + uncovered), integer(report.Extra)}}, err
		},
	}
}
