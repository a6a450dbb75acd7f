package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"ledgerline/internal/tools/torture/history"
)

// This file has what Config.Ranged changes: the tables' primary keys, and most of their indexes, are routed by
// range. The buckets are a few values wide, so that writers keep adding to the indexes' occupancy records.

// RangedAudit is the coverage event of Ranged: an audit compared a short ordered scan of such an index with a scan of the table.
const RangedAudit = "ranged-audit"

const rangedPrimaryKey = "PRIMARY KEY WITH (route_by = 'range(id, 4)')"

func byRange(key, args string) string {
	return fmt.Sprintf("%s WITH (route_by = 'range(%s)')", key, args)
}

// rangedForms has the leading keys that forms has. A row's life rises with each insert, and the length of its log with each update.
var rangedForms = []form{
	{leadingKey: "a", key: byRange("(a)", "a, 2"), order: "a", columns: "id, a", conditions: onA},
	{leadingKey: "a", key: byRange("(a DESC NULLS LAST, id)", "a"), unique: true, order: "a DESC NULLS LAST", columns: "id, a", conditions: onA},
	{leadingKey: "a", key: "(a, id) WITH (route_by = 'id')", columns: "id, a", conditions: onA},
	{leadingKey: "b", key: "(b NULLS FIRST) INCLUDE (log)", columns: "id, b, log", conditions: onB},
	{leadingKey: "lower", key: byRange("(length(log))", "length(log), 1"), order: "length(log)", columns: "id, log", conditions: []string{"length(log) >= 0", "length(log) > 20"}},
	logForm,
	{leadingKey: "u", key: byRange("(u)", "u, 1"), unique: true, order: "u", columns: "id, u", conditions: onU},
	{leadingKey: "w", key: byRange("(w)", "w, 3"), unique: true, duplicates: history.Sometimes, order: "w", columns: "id, w", conditions: onW},
	{leadingKey: "life", key: byRange("(life)", "life, 8"), order: "life", columns: "id, life", conditions: []string{"life > -1000000000", "life > 0"}},
	{leadingKey: "life", key: byRange("(life)", "life, 8") + " WHERE life < 0", unique: true, duplicates: history.Always, order: "life", columns: "id, life", conditions: []string{"life < 0"}},
}

var primaryForm = form{order: "id", columns: rowColumns, conditions: []string{"id >= 0"}}

// auditEnds compares the first or the last entries of each of some indexes with the table.
func (s *session) auditEnds(t *table, candidates []form, asOf int64) {
	for _, f := range candidates {
		if f.order != "" {
			key, _, _ := strings.Cut(f.order, " ")
			s.compare(fmt.Sprintf("SELECT %s FROM %s WHERE (%s) AND %s IS NOT NULL%s", f.columns, t.name, f.conditions[0], key, f.drawPage(s.random)), asOf)
		}
	}
}

// forms returns the kinds of index that the run builds.
func (c *Config) forms() []form {
	ordered := forms
	if c.Ranged {
		ordered = rangedForms
	}
	if c.Inverted { // twice, so that about half of the builds are of these
		return slices.Concat(ordered, invertedForms, invertedForms)
	}
	return ordered
}

// drawPage returns an ORDER BY and a LIMIT that the index can serve, from either end.
func (f form) drawPage(random *rand.Rand) string {
	order := f.order + ", id"
	if oneIn(random, 2) {
		key, descending := strings.CutSuffix(f.order, " DESC NULLS LAST")
		order = key + " DESC, id DESC"
		if descending {
			order = key + " NULLS FIRST, id DESC"
		}
	}
	return fmt.Sprintf(" ORDER BY %s LIMIT %d", order, pick(random, 1, 10, 100))
}
