package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// A table's keys are, in this order:
const (
	hotKeys     = 6   // that all writers contend for, at all isolation levels
	serialKeys  = 4   // that only serializable transactions write
	coldKeys    = 150 // that stay as they are for seconds, so that a wrong entry lasts until an audit
	privateKeys = 3   // for each writer, that no other writes
)

const (
	// Filler rows, from this key on, are never written again. They give a build some work, and
	// hold the duplicates on which some must fail.
	firstFiller = 1_000_000
	fillerBatch = 25_000

	// rowColumns is what parseRow reads.
	rowColumns = "id, log, a, b, u, w"
)

// A table has a row's Log, the token that the Log begins with (life), and
// columns to index.
type table struct {
	name           string
	keys           []int
	hasUniqueIndex bool          // u has a permanent unique index; otherwise it stays NULL
	large          bool          // each key is a run of rows
	ranged         bool          // its primary key is routed by range
	skewed         bool          // it has many filler rows, with common values
	pause          time.Duration // added between its audits, and between its index changes
	filler         int
	leadingKeys    [][]string // for each of its changers, those of the indexes that it manages

	writes   atomic.Int64 // acknowledged so far
	indexes  atomic.Int64 // named so far
	readable sync.Map     // from a leading key to the form of an index that is probably readable
}

// newTables returns a table that has an index at all times and two changes at
// once, and one that is often without any, so that its writes stay on one shard.
func newTables(seed uint64, writers int, skew bool) []*table {
	tables := []*table{
		{name: fmt.Sprintf("torture%d_guarded", seed), hasUniqueIndex: true, filler: 50, leadingKeys: [][]string{{"a", "lower", "u"}, {"b", "log", "w", "life"}}},
		{name: fmt.Sprintf("torture%d_plain", seed), filler: 600, leadingKeys: [][]string{{"a", "b", "lower", "log", "w", "life"}}},
	}
	if skew {
		tables = append(tables, newSkewedTable(seed))
	}
	count := hotKeys + serialKeys + coldKeys + writers*privateKeys
	for i, t := range tables {
		for key := range count {
			t.keys = append(t.keys, i*count+key)
		}
	}
	return tables
}

func (t *table) hot() []int    { return t.keys[:hotKeys] }
func (t *table) serial() []int { return t.keys[hotKeys:][:serialKeys] }
func (t *table) cold() []int   { return t.keys[hotKeys+serialKeys:][:coldKeys] }

func (t *table) private(writer int) []int {
	return t.keys[hotKeys+serialKeys+coldKeys+writer*privateKeys:][:privateKeys]
}

func (t *table) create(ctx context.Context, through *connection) error {
	for _, statement := range t.creation() {
		if _, err := through.queryWithRetry(ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

func (t *table) creation() []string {
	primaryKey, unique := "PRIMARY KEY", ""
	if t.ranged {
		primaryKey = rangedPrimaryKey
	}
	if t.hasUniqueIndex {
		unique = "UNIQUE"
	}
	creation := []string{
		"DROP TABLE IF EXISTS " + t.name,
		fmt.Sprintf("CREATE TABLE %s (id int %s, life bigint NOT NULL, log text NOT NULL, a int, b text, u int %s, w int)", t.name, primaryKey, unique),
	}
	values := "n % 41 - 20, 'Ballast' || (n % 7)::text"
	if t.skewed {
		values = skewedValues
	}
	for loaded := 0; loaded < t.filler; loaded += fillerBatch {
		// Exactly two rows share a negative life.
		creation = append(creation, fmt.Sprintf("INSERT INTO %s SELECT %d + n, -1 - n %% %d, n::text, %s, NULL, NULL FROM generate_series(%d, %d) AS n",
			t.name, firstFiller, t.filler-1, values, loaded+1, min(loaded+fillerBatch, t.filler)))
	}
	if t.skewed {
		creation = append(creation, "CREATE "+permanentForm.definition(t.name+"_upper", t, false))
	}
	return creation
}

func parseRow(values []string) history.Row {
	return history.Row{
		Key: int(number(values[0])), Log: history.Log(values[1]), Payload: values[2] + "|" + values[3],
		U: int(number(values[4])), W: int(number(values[5])),
	}
}

// A form is a kind of index, and the conditions that it can serve. The planner cannot be told
// which index to take, so no two with the same leading key coexist.
type form struct {
	leadingKey string
	unique     bool
	key        string
	duplicates history.Duplicates
	columns    string   // that it holds
	conditions []string // the first reaches all of its entries
	order      string   // of its first key, if it is routed by range
}

var (
	onA   = []string{"a IS NULL OR a >= -100", "a = -1", "a IN (0, 3, 20)", "a BETWEEN -5 AND 5", "a < 0", "a IS NULL"}
	onB   = []string{"b IS NULL OR b >= ''", "b = ''", "b LIKE 'a%'", "b > 'Z'"}
	onU   = []string{"u IS NULL OR u > 0", "u = 1", "u < 5"}
	onW   = []string{"w IS NULL OR w > 0", "w > 0"}
	onLog = []string{"log >= ''", "log LIKE '1%'"}
)

// logForm is the most sensitive index: every write moves the row's entry, so a stray entry is
// never overwritten.
var logForm = form{leadingKey: "log", key: "(log)", columns: "id, log", conditions: onLog}

var forms = []form{
	{leadingKey: "a", key: "(a)", columns: "id, a", conditions: onA},
	{leadingKey: "a", key: "(a DESC NULLS LAST, b)", columns: "id, a, b", conditions: onA},
	{leadingKey: "a", key: "(a) INCLUDE (log) WHERE a > 0", columns: "id, a, log", conditions: []string{"a > 0", "a = 3"}},
	{leadingKey: "a", key: "(a, id) WITH (route_by = 'id')", columns: "id, a", conditions: onA},
	{leadingKey: "a", key: "(a, id)", unique: true, columns: "id, a", conditions: onA},
	{leadingKey: "a", key: "(a)", unique: true, duplicates: history.Always, columns: "id, a", conditions: onA},
	{leadingKey: "b", key: "(b NULLS FIRST) INCLUDE (log)", columns: "id, b, log", conditions: onB},
	{leadingKey: "b", key: "(b, a) WITH (route_by = 'b, a')", columns: "id, a, b", conditions: onB},
	{leadingKey: "lower", key: "(lower(b))", columns: "id, b", conditions: []string{"lower(b) IS NULL OR lower(b) >= ''", "lower(b) = 'ab'"}},
	logForm,
	{leadingKey: "log", key: "(log DESC, id)", unique: true, columns: "id, log", conditions: onLog},
	{leadingKey: "u", key: "(u)", unique: true, columns: "id, u", conditions: onU},
	{leadingKey: "w", key: "(w)", unique: true, duplicates: history.Sometimes, columns: "id, w", conditions: onW},
	{leadingKey: "w", key: "(w) INCLUDE (a)", unique: true, duplicates: history.Sometimes, columns: "id, a, w", conditions: onW},
	{leadingKey: "life", key: "(life) WHERE life < 0", unique: true, duplicates: history.Always, columns: "id, life", conditions: []string{"life < 0"}},
}

func (f form) definition(name string, t *table, concurrently bool) string {
	kind := "INDEX"
	if f.unique {
		kind = "UNIQUE INDEX"
	}
	if concurrently {
		kind += " CONCURRENTLY"
	}
	return fmt.Sprintf("%s %s ON %s %s", kind, name, t.name, f.key)
}

// query returns something that the index can answer; if whole, from all of it.
func (f form) query(random *rand.Rand, t *table, whole bool) string {
	condition := f.conditions[0]
	if !whole {
		condition = pick(random, f.conditions...)
		if t.skewed && oneIn(random, 2) {
			condition = f.conditions[min(1, len(f.conditions)-1)] // In each of its forms, that asks for a common value.
		}
	}
	columns := pick(random, f.columns, f.columns, rowColumns)
	if !whole && oneIn(random, 6) {
		columns = "count(*), sum(id)"
	}
	if t.skewed { // Its filler rows are too many to fetch, and are left to check_index.
		condition = fmt.Sprintf("(%s) AND id + 0 < %d", condition, firstFiller+skewedSample)
	}
	if f.order != "" && !whole && !t.skewed && !strings.HasPrefix(columns, "count") {
		condition += f.drawPage(random)
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s", columns, t.name, condition)
}
