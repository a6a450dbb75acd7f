// Package system implements the system views and functions, through which SQL
// inspects the session and the cluster and controls jobs. The ordinary executor queries them.
//
// A shard has no session, so these functions run only at the gateway. Package pgcatalog adds PostgreSQL's catalogs to them.
package system

import (
	"context"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/jobs/backfill"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/kv/placement"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/activity"
	"ledgerline/internal/sql/advisory"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/querystats"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/sql/system/pgcatalog"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/sql/usage"
	"ledgerline/internal/sql/vitals"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Cluster is a node's handles on the rest of the system.
type Cluster struct {
	Plane      *control.Plane
	Placement  *placement.Map
	Leases     *lease.Holder
	Txns       *txn.DB
	Jobs       *change.Jobs
	Feed       *feed.Service
	Backfill   *backfill.Service
	Statistics *stats.Cache
	Queries    *querystats.Service
	Usage      *usage.Counter
	Store      *store.Store
	Activity   activity.Service
	Advisory   *advisory.Service
	TableLocks *tablelock.Service
	Vitals     *vitals.Service
}

// A Session is what expr.Env.Session must be.
type Session interface {
	pgcatalog.Session
	Schema() *catalog.Schema // of the running statement
	Login() string
	PID() activity.PID
	Waits() *Waits
	Drawn() *Drawn
	TransactionID() *base.Timestamp // 0 until the transaction has asked for one
	// LockCounter waits for a block that has altered a sequence, and returns that or its heir.
	LockCounter(ctx context.Context, sequence *catalog.Sequence) (*catalog.Sequence, error)
	CheckWritable(command string) error
	AdvisoryLocks() *advisory.Session
	LockTimeout() time.Duration
	Location() *time.Location
	NewIndexGrace() time.Duration
	Notify(ctx context.Context, channel, payload string) error
	Channels() []string
	Cursors() []Cursor
	Prepared() []Prepared
	Notice(*pgerr.Error)
	Warn(*pgerr.Error)
	NoteEffect() // which no rollback undoes
	Statement() *table.Statement
	CopyAsOf(ctx context.Context, source string, at base.Timestamp, target string) (rows int64, err error)
	// These postpone a job until the commit, or until BeginJob. That does nothing for any other job.
	RunInBatches(ctx context.Context, text string) (change.JobID, error)
	SplitShards(ctx context.Context, to int) (change.JobID, error)
	BeginJob(context.Context, change.JobID) error
	LastCommit() base.Timestamp // 0 if there was none
	Set(name, value string, local bool) error
	Reset(name string, local bool) error
}

func sessionOf(env *expr.Env) Session { return env.Session.(Session) }

func schemaOf(env *expr.Env) *catalog.Schema { return sessionOf(env).Schema() }

// System returns the views and functions, for the planner, and says who may use them.
func (c Cluster) System(sequences *catalog.Sequences) (*plan.System, access.Rules) {
	system := &plan.System{
		Functions: map[string][]*expr.Func{},
		Sets:      byName(listeningChannels, c.checkIndex(), c.estimate(), c.duplicates(), withEffects(c.createSlot())),
		Queries:   map[string]*logical.View{},
	}
	between := c.definitionsBetween(system)
	system.Sets[between.Name] = between
	system.Views = byName(c.jobsView(), c.progressView(), c.nodesView(), c.shardsView(), c.indexesView(), pgIndexes, pgTables, pgCursors, pgPreparedStatements,
		c.activityView(), c.locksView(), c.jobShardsView(), c.definitionsView(system, sequences), c.hotKeysView(), c.vitalsView(), c.findingsView(), c.historyView(), c.statementsView(), c.statementsInfoView(),
		c.statementTimesView(), c.waitHistoryView(), c.adviceView(system))
	for _, f := range slices.Concat(sessionFunctions(), searchFunctions(), advisoryFunctions(), c.jobFunctions(), c.undoFunctions(), c.feedFunctions(), c.transactionIDFunctions(), c.nodeFunctions(), c.activityFunctions(), c.statementFunctions(), c.backupFunctions(sequences), c.sequenceFunctions(sequences), []*expr.Func{shardOf()}) {
		noteEffects(f)
		system.Functions[f.Name] = append(system.Functions[f.Name], f)
	}
	return system, rules(system, pgcatalog.AddTo(system, c, sequences))
}

func byName(sources ...*plan.Source) map[string]*plan.Source {
	named := map[string]*plan.Source{}
	for _, source := range sources {
		named[source.Name] = source
	}
	return named
}

var kinds = map[string]datum.Kind{
	"bool": datum.Bool, "int": datum.Int4, "bigint": datum.Int8, "oid": datum.OID, "float": datum.Float8, "regtype": datum.RegType,
	"text": datum.Text, "name": datum.Name, "numeric": datum.Numeric, "timestamptz": datum.TimestampTZ, "interval": datum.Interval,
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

// wallClock returns a function that shows cluster times as timestamptz.
func (c Cluster) wallClock(env *expr.Env) func(base.Timestamp) datum.Datum {
	timeline := c.Jobs.Clock.RecentTimeline(env.Context)
	return func(t base.Timestamp) datum.Datum { return datum.NewTimestamp(timeline.TimeAt(t)) }
}
