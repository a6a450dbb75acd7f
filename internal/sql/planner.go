package sql

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/sql/stats"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A planner finds plans for one session: in the plan cache if a plan there suits
// the schema and the session's settings, and otherwise from package plan.
type planner struct {
	engine   *Engine
	settings *settings.Session
	block    *txnBlock      // nil if there is no session
	zone     *time.Location // in which literals are read, if that is not the session's
	now      *time.Time     // see plan.Options
	labels   bind.Labels    // by which enums' literals are read
}

// of returns the planner for a statement, whose literals keep the meaning that they had when it was prepared.
func (p planner) of(statement *Statement) planner {
	p.zone, p.now, p.labels = statement.zone, statement.now, statement.labels
	return p
}

func (p planner) options() plan.Options {
	options := p.settings.Planner
	options.Zone, options.Now = cmp.Or(p.zone, options.Zone), p.now
	return options
}

// A choice is the plan of one execution, with what is needed to learn from it.
type choice struct {
	*plan.Plan
	class    uint64
	lesson   lesson
	history  *history
	variants *variantCache
}

// schema returns the node's current schema with the transaction's own DDL, for work that needs no read timestamp.
func (p planner) schema(ctx context.Context) (*catalog.Schema, error) {
	hold, err := p.engine.Leases.HoldCatalog(ctx)
	if err != nil {
		return nil, err
	}
	hold.Release()
	if p.block == nil || p.block.txn == nil {
		return hold.Schema, nil
	}
	return p.block.txn.Schema(hold.Schema)
}

// confirmedSchema is schema for an answer that rests on the schema alone. A node that was frozen has an old one.
func (p planner) confirmedSchema(ctx context.Context) (*catalog.Schema, error) {
	if err := p.engine.Leases.Confirm(ctx, true); err != nil {
		return nil, err
	}
	return p.schema(ctx)
}

// awaitNewest waits until the node has the version that is current now.
func (p planner) awaitNewest(ctx context.Context) error {
	newest, err := p.engine.Leases.Newest(ctx)
	if err != nil {
		return err
	}
	return p.engine.Leases.AwaitVersion(ctx, newest.Version)
}

// newEnv returns an Env for evaluation outside an execution. The caller closes its Memory.
func (p planner) newEnv(ctx context.Context) *expr.Env {
	return &expr.Env{Meter: expr.Meter{Context: ctx, Memory: p.engine.workspace.Account()}, Zone: p.settings.Planner.Zone, Version: p.engine.Plane.Version()}
}

// generic returns the cached plan of a query, and replaces it first if it is not valid.
func (p planner) generic(ctx context.Context, q *query, schema *catalog.Schema) (*genericPlan, error) {
	shared := !p.labels.AreRenamed(schema.Link)
	if latest := q.latest.Load(); shared && latest.validFor(schema, p.options(), p.engine.Plane.Version()) {
		return latest, nil
	}
	fresh, err := p.build(ctx, q, plan.Input{Schema: schema, Parameters: q.declared})
	if err == nil && shared && !schema.IsPrivate() && p.now == nil {
		p.engine.plans.store(q, fresh)
	}
	return fresh, err
}

func (p planner) build(ctx context.Context, q *query, in plan.Input) (*genericPlan, error) {
	plans.Inc()
	in.Options, in.System, in.Env = p.options(), p.engine.system, p.newEnv(ctx)
	defer in.Env.Memory.Close()
	if p.labels.AreRenamed(in.Schema.Link) {
		in.Labels = p.labels
	}
	in.Shards, in.Variables = p.engine.Tables.Shards(), q.variables
	in.Statistics = func(t *catalog.Table) (*stats.Handle, *stats.Table) { return p.engine.Statistics.Get(ctx, t) }
	built, err := plan.Build(q.tree, in)
	generic := &genericPlan{built, in.Schema.Version, in.Schema.Edition, in.Env.Version, in.Options, p.engine.plans.variants.serials.Add(1), statementLocks{}, nil}
	if err == nil {
		generic.needs = statementLocksOf(built, in.Schema)
	}
	if err == nil && q.variables != nil {
		generic.expression = built.Expression()
	}
	return generic, err
}

// forExecution returns the plan for one execution. That is the generic plan or a cached variant of it,
// unless that reads an index which the snapshot cannot use, or the arguments may match a partial index.
func (p planner) forExecution(ctx context.Context, statement *Statement, at *table.Statement, args []datum.Datum) (c choice, err error) {
	p = p.of(statement)
	if !statement.plan.validFor(at.Schema(), p.options(), p.engine.Plane.Version()) {
		if err := p.replan(ctx, statement, at.Schema()); err != nil {
			return c, err
		}
	}
	generic, q := statement.plan, statement.query
	if generic.version != at.Schema().Version {
		invariant.Violated("a plan for schema version %d runs under version %d", generic.version, at.Schema().Version)
	}
	if generic.Command == "EXPLAIN" {
		return p.forExplain(ctx, statement, at, args)
	}
	c.Plan, c.variants, c.history = generic.Plan, &p.engine.plans.variants, &q.history
	varies := generic.Varies() && len(q.text) <= maxCachedQuery
	if varies {
		c.class = p.classOf(ctx, generic.Plan, args)
	}
	c.lesson = q.history.find(args, c.class)
	in := plan.Input{Schema: at.Schema(), Parameters: statement.Parameters, Peek: args, Observed: c.lesson.observed}
	custom := generic.Sensitive
	if !custom && (varies || c.lesson.serial != 0) {
		if c.Plan, err = p.variant(ctx, q, variantKey{generic.serial, c.class, c.lesson.serial}, in); err != nil {
			return c, err
		}
	}
	for _, index := range c.Indexes {
		custom = custom || !at.CanUse(index)
	}
	if !custom {
		return c, nil
	}
	in.Usable = at.CanUse
	if generic.Sensitive {
		in.Values = args
	}
	built, err := p.build(ctx, q, in)
	c.Plan = built.Plan
	return c, err
}

func (p planner) classOf(ctx context.Context, generic *plan.Plan, args []datum.Datum) uint64 {
	var env *expr.Env
	class := generic.Class(args, func() *expr.Env {
		if env == nil {
			env = p.newEnv(ctx)
			env.Params, env.StatementTime = args, time.Now()
			env.TransactionTime = env.StatementTime
		}
		return env
	})
	if env != nil {
		env.Memory.Close()
	}
	return class
}

func (p planner) variant(ctx context.Context, q *query, key variantKey, in plan.Input) (*plan.Plan, error) {
	if cached := p.engine.plans.variants.get(key); cached != nil {
		return cached, nil
	}
	built, err := p.build(ctx, q, in)
	if err == nil {
		p.engine.plans.variants.add(key, built.Plan, q.text)
	}
	return built.Plan, err
}

// learn keeps a query from using a path again, with these arguments, that has cost far more than was estimated.
func (p *Portal) learn() {
	if observed := p.run.Overruns(); len(observed) > 0 {
		overruns.Inc()
		p.choice.history.learn(p.choice.variants.serials.Add(1), p.choice.lesson, p.args, p.choice.class, observed)
		for _, handle := range p.choice.Statistics {
			handle.Doubt()
		}
	}
}

// replan gives a statement a new generic plan, after a change of schema or settings.
func (p planner) replan(ctx context.Context, statement *Statement, schema *catalog.Schema) error {
	p = p.of(statement)
	fresh, err := p.generic(ctx, statement.query, schema)
	if err != nil || !slices.EqualFunc(fresh.Parameters, statement.Parameters, datum.Type.Same) {
		fresh, err = p.build(ctx, statement.query, plan.Input{Schema: schema, Parameters: statement.Parameters})
	}
	if err != nil {
		return withoutPosition(err)
	}
	if statement.adHoc {
		statement.Columns = fresh.Columns
	}
	if old := statement.plan; !sameColumns(fresh.Columns, statement.Columns) || old != nil && old.Copy != nil && !copyGoesOn(old.Copy, fresh.Copy) {
		return pgerr.ErrResultChanged
	}
	statement.plan = fresh
	return nil
}

// withoutPosition is for an error in a statement whose text the client has not just sent.
func withoutPosition(err error) error {
	failure := *pgerr.From(err)
	failure.Position = 0
	return &failure
}
