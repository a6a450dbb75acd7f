// Package system holds the views and functions through which SQL sees the
// session and the cluster, and steers jobs. The ordinary executor queries them.
//
// A function that takes arguments must be volatile. That keeps it on the
// gateway, where the session is; one without arguments is folded to a constant first.
package system

import (
	"slices"
	"strings"
	"time"

	"ledgerline/internal/backfill"
	"ledgerline/internal/catalog"
	"ledgerline/internal/change"
	"ledgerline/internal/clock"
	"ledgerline/internal/control"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/lease"
	"ledgerline/internal/placement"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/txn"
)

// A Cluster is a node's handles on the rest of the system.
type Cluster struct {
	Plane     *control.Plane
	Placement *placement.Map
	Leases    *lease.Holder
	Txns      *txn.DB
	Jobs      *change.Jobs
	Backfill  *backfill.Service
}

// A Session is what expr.Env.Session must be.
type Session interface {
	User() string
	Statement() *table.Statement
	LastCommit() clock.Timestamp // 0 if there was none
	SeesPublic() bool
	Setting(name string) (string, error)
	Set(name, value string, local bool) error
}

func sessionOf(env *expr.Env) Session { return env.Session.(Session) }

func schemaOf(env *expr.Env) *catalog.Schema { return sessionOf(env).Statement().Schema() }

// System returns the views and functions, for the planner.
func (c Cluster) System(sequences *catalog.Sequences) *plan.System {
	system := &plan.System{
		Functions: map[string][]*expr.Func{},
		Views:     byName(c.jobsView(), c.progressView(), c.nodesView(), c.shardsView(), c.indexesView(), pgIndexes, pgTables, pgSettings),
		Sets:      byName(c.checkIndex(), c.duplicates()),
		Sequences: sequences,
	}
	for _, f := range slices.Concat(sessionFunctions(), c.steering(), c.nodeFunctions(), []*expr.Func{shardOf()}) {
		system.Functions[f.Name] = append(system.Functions[f.Name], f)
	}
	return system
}

func byName(sources ...*plan.Source) map[string]*plan.Source {
	named := map[string]*plan.Source{}
	for _, source := range sources {
		named[source.Name] = source
	}
	return named
}

var kinds = map[string]datum.Kind{
	"bool": datum.Bool, "int": datum.Int4, "bigint": datum.Int8, "oid": datum.OID, "float": datum.Float8,
	"text": datum.Text, "name": datum.Name, "timestamptz": datum.TimestampTZ,
}

// columns reads a list such as "id int, replicas int[]".
func columns(list string) (columns []plan.Column) {
	for item := range strings.SplitSeq(list, ",") {
		words := strings.Fields(item)
		kind, array := strings.CutSuffix(words[1], "[]")
		columns = append(columns, plan.Column{Name: words[0], Type: datum.Type{Kind: kinds[kind], Array: array}})
	}
	return columns
}

type row = []datum.Datum

var text = datum.NewText

func integer[T ~int | ~int64 | ~uint32 | ~uint64](n T) datum.Datum { return datum.NewInt(int64(n)) }

// orNull returns NULL for the zero value.
func orNull[T comparable](value T, convert func(T) datum.Datum) datum.Datum {
	var zero T
	if value == zero {
		return datum.Null
	}
	return convert(value)
}

// wallClock returns a function that shows cluster times as timestamptz. The two
// clocks need not agree, so it goes by the distance from now.
func (c Cluster) wallClock(env *expr.Env) (func(clock.Timestamp) datum.Datum, error) {
	hold, err := c.Leases.Hold(env.Context)
	if err != nil {
		return nil, err
	}
	defer hold.Release()
	now := time.Now()
	return func(t clock.Timestamp) datum.Datum { return datum.NewTimestamp(now.Add(time.Duration(t - hold.Now))) }, nil
}
