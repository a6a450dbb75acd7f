package table

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/expr"
)

const (
	// commitAllowance is what the index expressions of a commit may use even
	// when the node's pool is spent.
	commitAllowance = 256 << 10
	// maxEvaluationHold is how long those expressions may run under a hold on
	// the schema lease, which keeps every index change in the cluster waiting.
	maxEvaluationHold = 100 * time.Millisecond
	// maxDiscarded is how many derivations a commit discards because its tables changed
	// meanwhile, before it keeps its hold and makes the changes wait. One index change
	// has fewer steps, so only a series of them is ever delayed.
	maxDiscarded = 8
	// maxUnpublishedWork is what one row may spend on the expressions of an index
	// that is being built: about a second. Beyond that the build fails, and the write goes on.
	maxUnpublishedWork = 1 << 30
)

// An evaluation is how a transaction evaluates expressions for its buffered rows.
type evaluation struct {
	env    *expr.Env      // of the statement that is running: see Statement.EvaluateIn
	zone   *time.Location // of its last statement
	began  time.Time      // its now(), if a statement has had one
	lapsed []*expr.Expr   // see noteLapsedChecks
	draws  catalog.Draws  // for the defaults that its rows lack

	mustFill bool // it is one of Fill's, which fails with the default where a client's would object
}

// setTime prepares an Env for the constraints and defaults that the transaction's statements did not know.
func (e *evaluation) setTime(env *expr.Env) {
	env.Zone, env.StatementTime = cmp.Or(e.zone, time.UTC), time.Now()
	env.TransactionTime = cmp.Or(e.began, env.StatementTime)
}

// A commitEvaluation is the Env in which a commit evaluates its index expressions.
type commitEvaluation struct {
	env        expr.Env
	hold       lease.Hold
	firstYield time.Time
	released   bool         // the expressions were slow, and the hold has been released
	keepsHold  bool         // it is not to be released
	yieldFunc  func() error // the method yield, bound once
}

var commitEvaluations = sync.Pool{New: func() any {
	e := new(commitEvaluation)
	e.yieldFunc = e.yield
	return e
}}

func (e *commitEvaluation) yield() error {
	if e.firstYield.IsZero() {
		e.firstYield = time.Now()
	}
	if !e.released && !e.keepsHold && time.Since(e.firstYield) > maxEvaluationHold {
		e.hold.Release()
		e.released = true
	}
	return admission.Yield(e.env.Context)
}

// deriveMetered is derive, with the index expressions charged to the node's
// memory and stopped by ctx. If they are slow it lets go of c.hold meanwhile, and
// takes a new one afterwards. The entries are good under that one too, unless the
// definition of a table that the transaction writes has changed.
func (c *commit) deriveMetered(ctx context.Context) (txn.Batch, error) {
	for {
		schema := c.schema
		batch, released, err := c.deriveOnce(ctx)
		if ctx.Err() != nil {
			// The cancellation may have been taken for a fault of an unpublished index.
			return txn.Batch{}, context.Cause(ctx)
		}
		if !released {
			return batch, err
		}
		if err := c.takeHold(ctx); err != nil {
			return txn.Batch{}, err
		}
		if c.sameTablesAs(schema) {
			batch.Lease = txn.SchemaLease{Version: c.hold.Schema.Version, End: c.hold.End}
			return batch, err
		}
		c.discarded++
	}
}

// deriveOnce reports whether it has released c.hold, which is then the zero Hold.
func (c *commit) deriveOnce(ctx context.Context) (_ txn.Batch, released bool, _ error) {
	e, statementEnv := commitEvaluations.Get().(*commitEvaluation), c.eval.env
	e.env.Meter = expr.Meter{Context: ctx, Memory: c.db.work.Account(commitAllowance), Yield: e.yieldFunc}
	e.hold, c.eval.env = c.hold, &e.env
	e.keepsHold = c.discarded >= maxDiscarded
	defer func() {
		if e.released {
			c.hold = lease.Hold{}
		}
		e.env.Memory.Close()
		*e, c.eval.env = commitEvaluation{yieldFunc: e.yieldFunc}, statementEnv
		commitEvaluations.Put(e)
	}()
	batch, err := c.derive()
	c.avoidWaits(&batch)
	return batch, e.released, err
}

// limitWork sets the bound on expression work for one row's entries in one index.
func (c *commit) limitWork(index *codec.Index) {
	limit := maxUnpublishedWork
	if c.enforces(index) {
		limit = 0
	}
	c.eval.env.LimitWork(limit)
}

// sameTablesAs reports whether an earlier schema defines the tables that the
// transaction writes just as the held one does.
func (c *commit) sameTablesAs(earlier *catalog.Schema) bool {
	return !slices.ContainsFunc(c.buffer.Tables(), func(t *writeset.Table) bool {
		return earlier.TableByID(t.ID) != c.schema.TableByID(t.ID) || c.schema.Offline(t.Table.Table) || !sameReferences(earlier, c.schema, t.ID)
	})
}
