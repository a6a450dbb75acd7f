package plan

import (
	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/expr"
)

// A Node is a physical operator. It yields rows, and its expressions read the slots of its input's rows.
type Node interface {
	Inputs() []Node
	Estimated() *Estimate
}

// An Estimate is what the planner expects of one run of a node. Costs are in the units of table.Work.
type Estimate struct {
	Rows    float64
	Startup float64 // the cost of the first row
	Cost    float64 // of all rows
}

// Estimated implements a part of Node.
func (e *Estimate) Estimated() *Estimate { return e }

// A leaf is a node without inputs.
type leaf struct{ Estimate }

func (*leaf) Inputs() []Node { return nil }

// Scan reads a table through one index. Its rows have a slot for each column.
type Scan struct {
	Estimate
	Table            *catalog.Table
	Alias            string
	Index            *catalog.Index
	Columns          []int        // the slots that are read further up
	Where            *expr.Expr   // all that the rows satisfy
	Conditions       []*expr.Expr // the part of Where that Ranges is made from
	Filter           *expr.Expr   // the part of Where that neither Ranges nor the index guarantees
	Search           *Search      // narrows a scan of the primary index; may be nil
	Ordered, Reverse bool
	Whole            bool // read the table's row even if the index would do
	Locks            bool
	LockedLater      bool // a Lock further up takes its rows, in this Mode and with this Wait
	Mode             txn.LockMode
	Wait             txn.Wait
	Limit            float64 // how many rows are expected to be taken, or 0 for all

	// Expected is the cost of the rows that will be taken, or 0 if there was no choice of path. A scan that
	// goes far beyond it is reported under its ID, to be passed to the next Build in Input.Observed.
	Expected float64
	ID       PathID

	// Fallback, if it is set, yields the same rows in the same order by another path. The scan turns to it
	// when its own work reaches Budget, and skips the rows that it has yielded already.
	Fallback Node
	Budget   float64

	// SortedBy is the order into which a Sort puts all the scan's rows, if the shards can compute it.
	SortedBy []expr.SortKey

	arms      []bounds // none: the whole index
	rangeCost float64  // of the entries in its ranges and their rows, without calls and requests
}

// Indexes returns those by which the scan finds its rows.
func (n *Scan) Indexes() []*catalog.Index {
	if n.Search != nil {
		return n.Search.Indexes
	}
	return []*catalog.Index{n.Index}
}

// FixesFirstKey reports whether the scan reads only some listed values of its index's first key.
func (n *Scan) FixesFirstKey() bool {
	return len(n.arms) > 0 && every(n.arms, func(arm bounds) bool { return arm.keys[0].shape <= points })
}

// A PathID names a way to read one of the tables in a statement.
type PathID struct {
	Scan  int
	Index base.IndexID
	Probe bool // for the values of an outer row
}

// Values yields a row for each list of expressions.
type Values struct {
	leaf
	Lists [][]*expr.Expr
}

// Function yields the rows of some calls side by side, and then their number if Ordinality is set.
type Function struct {
	leaf
	Calls      []logical.Call
	Ordinality bool
}

// Feed yields the rows that the client sends to COPY FROM.
type Feed struct {
	leaf
	Width int
}

// Filter passes on the rows for which Condition is true.
type Filter struct {
	Estimate
	Input     Node
	Condition *expr.Expr
}

// Project computes a new row from each row.
type Project struct {
	Estimate
	Input Node
	Exprs []*expr.Expr
}

// Join yields each row of Outer followed by each inner row that matches it. It keeps the order
// of Outer. The inner rows come from a hash table of Inner, or from runs of Probe.
type Join struct {
	Estimate
	Kind                   logical.JoinKind // with Outer as the left side
	Outer, Inner           Node             // Inner is nil if the join is lateral
	OuterWidth, InnerWidth int
	Keys                   []JoinKey  // unless there are none, rows match only if they agree in one of these; a join that keeps inner rows has at most one
	Condition              *expr.Expr // over both sides
	AnyOrder               bool       // nothing relies on the order of Outer

	// Probe, if it is set, yields the inner rows that may match, once Bindings have given its
	// parameters their values. It runs for each outer row or, if Batched, for many at once,
	// and the parameters are then arrays. When the probes have cost as much as Inner is
	// expected to, the join goes on with Inner. So a wrong estimate at most doubles its work.
	Probe    Node
	Bindings []Binding
	Batched  bool
	Once     bool        // Probe may run only if one batch has all outer rows, since two runs could disagree
	Common   *CommonKeys // of a batched probe; may be nil

	OuterLocks bool // so a batch may take only the outer rows that are certain to be needed
}

// A JoinKey has lists of expressions that must be equal, each over its own side.
type JoinKey struct{ Outer, Inner []*expr.Expr }

// Hedge yields the rows of Input, a tree of joins. If the common keys that those are about to look up
// cost more than Threshold, it turns to Fallback, which has the same rows and columns and the same promised order.
type Hedge struct {
	Estimate
	Input, Fallback Node
	Width           int
	Threshold       float64
	Repeatable      bool // if not, the two may differ in their rows, so it can turn only before it has yielded one
}

// A Binding gives a parameter a value from a row.
type Binding struct {
	Param int
	Value *expr.Expr
}

// Aggregate yields a row for each group: its keys, then its aggregates.
type Aggregate struct {
	Estimate
	Input      Node
	Keys       []*expr.Expr
	Aggregates []expr.Aggregate
	Presorted  []*expr.Expr // the keys by which Input is sorted; the groups then come in that order, as they are complete
	Pushed     bool         // Input is a Scan, and the shards compute partial states
}

// Window appends the results of its calls to each row. Input is sorted by partition, and then by the window's order.
type Window struct {
	Estimate
	Input      Node
	Width      int // of Input's rows
	Definition logical.Window
}

// Distinct passes on the first row with each value of Keys.
type Distinct struct {
	Estimate
	Input    Node
	Keys     []*expr.Expr
	Adjacent bool // rows with equal keys follow each other
}

// Sort orders rows.
type Sort struct {
	Estimate
	Input     Node
	Keys      []expr.SortKey
	Presorted int // Input is sorted by so many of Keys, and only its ties are left to sort
}

// Limit is logical.Limit.
type Limit struct {
	Estimate
	Input         Node
	Count, Offset *expr.Expr
	Ties          []*expr.Expr
}

// Append yields the rows of each of its parts in turn, cut to Width slots.
type Append struct {
	Estimate
	Parts []Node
	Width int
}

// With runs each of its CTEs at most once, as far as Input reads it.
type With struct {
	Estimate
	CTEs  []CTE
	Input Node
}

// A CTE is the plan of a common table expression that is materialized.
type CTE struct {
	Of   *logical.CTE
	Root Node
}

// CTEScan yields the rows of a CTE, or the previous rows of a Recursion.
type CTEScan struct {
	leaf
	Of *logical.CTE
}

// Recursion is logical.Recursion.
type Recursion struct {
	Estimate
	Start, Step Node
	Previous    *logical.CTE
	Distinct    bool
}

// A Subplan is the plan of a logical.Subquery. Root's rows begin with the subquery's columns.
type Subplan struct {
	Of     *logical.Subquery
	Root   Node
	Params []int // for the values of the free columns
}

// Lock locks the rows of its targets that make up each row of Input, and puts their newest values
// in it. If any has changed since the snapshot, the row must pass Rechecks, as in PostgreSQL.
type Lock struct {
	Estimate
	Input    Node
	Width    int
	Targets  []LockTarget
	Rechecks []Recheck
	// OneByOne has each row locked and passed on before the next is taken from Input. That keeps
	// the order of a sort, and lets a routine beneath the lock see what was done with the earlier rows.
	OneByOne bool
	// List, if it is set, makes the rows that the Lock yields. As in PostgreSQL, it is computed before
	// a row is locked, and again if the row has changed.
	List []*expr.Expr
}

// A LockTarget is a table whose rows a Lock locks.
type LockTarget struct {
	Table *catalog.Table
	Mode  txn.LockMode
	Wait  txn.Wait
	Slots []int // of each column in Input's rows, or -1; those of the primary key are there
}

// A Recheck is a condition that a changed row must still meet. It reads that row, followed by the one that was chosen at the snapshot.
type Recheck struct {
	Condition *expr.Expr
	// Computes has the columns of a LATERAL subquery, which are computed again if the condition holds.
	Computes []logical.Assignment
	// Outer marks a left join. A row that fails those Within it stays, with NULL in the slots Nullable.
	Outer    bool
	Within   []Recheck
	Nullable []int
	Rerun    *Rerun // in place of all the above
}

// A Rerun is a LATERAL query that runs again for a changed row. One of its rows that passes the later Rechecks goes into Slots.
type Rerun struct {
	Root     Node
	Bindings []Binding
	Slots    []int
}

// Insert adds a row for each row of Input, and yields the rows that it wrote.
type Insert struct {
	Estimate
	Input    Node
	Table    *catalog.Table
	Row      []*expr.Expr // by column of the table
	Conflict *Conflict
	Xmax     bool // see logical.Insert
}

// Conflict is an ON CONFLICT clause. Set and Where read the existing
// row, followed by the one that was proposed.
type Conflict struct {
	Arbiters []*catalog.Index
	Set      []logical.Assignment // none: DO NOTHING
	Where    *expr.Expr
}

// Modify updates or deletes the rows of Scan that satisfy Condition. It yields
// the updated rows, or the deleted ones.
type Modify struct {
	Estimate
	Scan      *Scan
	Condition *expr.Expr           // the part of WHERE that cannot run on a shard
	Set       []logical.Assignment // none: DELETE
	Single    bool                 // it names one row by a unique key
	ByKey     bool                 // it names one row by primary key, and can run as a pushed-down update
}

// ModifyJoined updates or deletes the rows of the one target of Input. It yields Input's
// rows with the new values in them, but only the first for each row of the target.
type ModifyJoined struct {
	Estimate
	Input *Lock
	Set   []logical.Assignment // none: DELETE
}

// Explain yields a description of Input, a line to a row, or one row of JSON.
type Explain struct {
	Estimate
	Input                                 Node
	Analyze, Costs, Timing, Summary, JSON bool
}

func (n *Filter) Inputs() []Node       { return []Node{n.Input} }
func (n *Project) Inputs() []Node      { return []Node{n.Input} }
func (n *Hedge) Inputs() []Node        { return []Node{n.Input, n.Fallback} }
func (n *Aggregate) Inputs() []Node    { return []Node{n.Input} }
func (n *Window) Inputs() []Node       { return []Node{n.Input} }
func (n *Distinct) Inputs() []Node     { return []Node{n.Input} }
func (n *Sort) Inputs() []Node         { return []Node{n.Input} }
func (n *Limit) Inputs() []Node        { return []Node{n.Input} }
func (n *Append) Inputs() []Node       { return n.Parts }
func (n *Recursion) Inputs() []Node    { return []Node{n.Start, n.Step} }
func (n *Lock) Inputs() []Node         { return []Node{n.Input} }
func (n *Insert) Inputs() []Node       { return []Node{n.Input} }
func (n *Modify) Inputs() []Node       { return []Node{n.Scan} }
func (n *ModifyJoined) Inputs() []Node { return []Node{n.Input} }
func (n *Explain) Inputs() []Node      { return []Node{n.Input} }

func (n *Scan) Inputs() []Node {
	if n.Fallback == nil {
		return nil
	}
	return []Node{n.Fallback}
}

func (n *Join) Inputs() []Node {
	switch {
	case n.Probe == nil:
		return []Node{n.Outer, n.Inner}
	case n.Inner == nil:
		return []Node{n.Outer, n.Probe}
	}
	return []Node{n.Outer, n.Probe, n.Inner}
}

func (n *With) Inputs() []Node {
	inputs := []Node{n.Input}
	for _, cte := range n.CTEs {
		inputs = append(inputs, cte.Root)
	}
	return inputs
}

// pushable reports whether e, once folded, can run on a shard. A subquery, or a stable function
// of the session, folds unless it reads the row.
func pushable(e *expr.Expr) bool {
	return e.Volatility() != expr.Volatile && !runsSubqueryPerRow(e) && !e.NeedsSession()
}

// runsOnShards is pushable for what is folded even if there are no rows, and so may not have a subquery, which could fail.
func runsOnShards(e *expr.Expr) bool { return pushable(e) && !logical.HasSubquery(e) }

func runsSubqueryPerRow(e *expr.Expr) bool {
	return e.Contains(func(part *expr.Expr) bool { return part.Op == expr.Subquery && part.Contains(isColumn) })
}

func isColumn(e *expr.Expr) bool { return e.Op == expr.Column }

// isRowIndependent reports whether e has one value for a whole run of its node.
func isRowIndependent(e *expr.Expr) bool {
	return !e.Contains(isColumn) && e.Volatility() != expr.Volatile
}
