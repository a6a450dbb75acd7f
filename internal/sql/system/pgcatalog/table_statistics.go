package pgcatalog

import (
	"cmp"
	"math"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// tableStatistics is pg_stat_all_tables as a logical.LargeSource. Each row costs a sample of its table, so a reader
// gets only the tables that its conditions name. Two readers in one statement may get different estimates.
type tableStatistics struct {
	catalog *Catalog
	table   *table
}

// RowsWithin declines unless the statement has read the view many times.
func (s tableStatistics) RowsWithin(env *expr.Env, bytes int) (rows []row, fit bool, err error) {
	if bytes < math.MaxInt {
		return nil, false, nil
	}
	w := &writer{table: s.table, env: env}
	err = s.catalog.fillTableStatistics(w)
	err = cmp.Or(err, w.err)
	return w.rows, err == nil, err
}

// Each heeds the keys that name tables. Its caller tests all conditions again.
func (s tableStatistics) Each(env *expr.Env, keys []int, values []datum.Datum, yield func(row) bool) error {
	w, schema := &writer{table: s.table, env: env}, s.catalog.snapshot(env).schema
	err := s.catalog.fillStatisticsOf(w, func(t *catalog.Table) bool {
		matches := true
		for i, key := range keys {
			switch s.table.columns[key].Name {
			case "relid":
				matches = matches && values[i].Int() == int64(t.ID)
			case "relname":
				matches = matches && values[i].Text() == t.Name
			case "schemaname":
				matches = matches && values[i].Text() == schema.ScopeName(t.Namespace)
			}
		}
		return matches
	})
	for i := 0; err == nil && i < len(w.rows) && yield(w.rows[i]); i++ {
	}
	return cmp.Or(err, w.err)
}

// fillTableStatistics has a row for each table.
func (c *Catalog) fillTableStatistics(w *writer) error {
	return c.fillStatisticsOf(w, func(*catalog.Table) bool { return true })
}

// fillStatisticsOf leaves the columns about dead rows, VACUUM and ANALYZE NULL.
func (c *Catalog) fillStatisticsOf(w *writer, isWanted func(*catalog.Table) bool) error {
	var tables []*catalog.Table
	for _, r := range c.snapshot(w.env).relations {
		if (r.kind == tableKind && r.table != nil || r.kind == materializedKind) && isWanted(r.table) {
			tables = append(tables, r.table)
		}
	}
	all, err := c.storage.TableStatistics(w.env, tables)
	const always = "relid schemaname relname n_live_tup"
	for i, statistics := range all {
		names, values := always, []any{uint32(tables[i].ID), c.snapshot(w.env).schema.ScopeName(tables[i].Namespace), tables[i].Name, statistics.Rows}
		if statistics.Counts != nil {
			names += " seq_scan seq_tup_read idx_scan idx_tup_fetch n_tup_ins n_tup_upd n_tup_del"
			for _, count := range statistics.Counts {
				values = append(values, count)
			}
		}
		w.columns(names)(values...)
	}
	return err
}
