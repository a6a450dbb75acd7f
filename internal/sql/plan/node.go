package plan

import (
	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/txn"
)

// A Node yields rows. Its expressions read the slots of its input's rows.
type Node interface{ inputs() []Node }

// Inputs returns the nodes that n reads from.
func Inputs(n Node) []Node { return n.inputs() }

// Scan reads a table through one index. Its rows have a slot for each column.
type Scan struct {
	Table            *catalog.Table
	Index            *catalog.Index
	Columns          []int        // the slots that are read further up
	Where            *expr.Expr   // all that the rows satisfy
	Conditions       []*expr.Expr // the part of Where that Ranges is made from
	Filter           *expr.Expr   // the part of Where that neither Ranges nor the index guarantees
	Ordered, Reverse bool
	Whole            bool // read the table's row even if the index would do
	Locks            bool
	Wait             txn.Wait

	arms []bounds // none: the whole index
}

// Values yields a row for each list of expressions.
type Values struct{ Rows [][]*expr.Expr }

// Series is generate_series. Advance reads the current value and the step.
type Series struct{ Start, Stop, Step, Advance *expr.Expr }

// A Source is a system view, or a function that returns rows.
type Source struct {
	Name    string
	Args    []datum.Type
	Columns []Column
	Rows    func(env *expr.Env, args []datum.Datum) ([][]datum.Datum, error)
}

// Call yields the rows of a Source.
type Call struct {
	Source *Source
	Args   []*expr.Expr
}

// Feed yields the rows that the client sends to COPY FROM.
type Feed struct{ Width int }

// Filter passes on the rows for which Condition is true.
type Filter struct {
	Input     Node
	Condition *expr.Expr
}

// Project computes a new row from each row.
type Project struct {
	Input Node
	Exprs []*expr.Expr
}

// Aggregate yields a row for each group: its keys, then its aggregates.
type Aggregate struct {
	Input      Node
	Keys       []*expr.Expr
	Aggregates []expr.Aggregate
	Mergeable  bool // every aggregate has a partial state
	Pushed     bool // Input is a Scan, and the shards compute partial states
}

// Distinct passes on the first row with each value of Keys.
type Distinct struct {
	Input Node
	Keys  []*expr.Expr
}

// A SortKey is one item of an ORDER BY.
type SortKey struct {
	Expr  *expr.Expr
	Order datum.Order
}

// Sort orders rows.
type Sort struct {
	Input Node
	Keys  []SortKey
}

// Lock locks each row of Scan's table that reaches it, and passes on its newest
// version if that still satisfies Scan.Where.
type Lock struct {
	Input Node
	Scan  *Scan
}

// Limit skips Offset rows and passes on Count. Either may be nil.
type Limit struct {
	Input         Node
	Count, Offset *expr.Expr
}

// Insert adds a row for each row of Input, and yields the rows that it wrote.
type Insert struct {
	Input    Node
	Table    *catalog.Table
	Row      []*expr.Expr // by column of the table
	Conflict *Conflict
}

// Conflict is an ON CONFLICT clause. Set and Where read the row that is in the
// way, followed by the one that was proposed.
type Conflict struct {
	Arbiters []*catalog.Index
	Set      []Assignment // none: DO NOTHING
	Where    *expr.Expr
}

// An Assignment gives a column its new value.
type Assignment struct {
	Slot  int
	Value *expr.Expr
}

// Modify updates or deletes the rows of Scan that satisfy Condition. It yields
// the updated rows, or the deleted ones.
type Modify struct {
	Scan      *Scan
	Condition *expr.Expr   // the part of WHERE that cannot run on a shard
	Set       []Assignment // none: DELETE
	ByKey     bool         // it names one row, and all of it can run on that row's shard
}

// Explain yields a description of Input, a line to a row.
type Explain struct {
	Input   Node
	Analyze bool
}

func (*Scan) inputs() []Node        { return nil }
func (*Values) inputs() []Node      { return nil }
func (*Series) inputs() []Node      { return nil }
func (*Call) inputs() []Node        { return nil }
func (*Feed) inputs() []Node        { return nil }
func (n *Filter) inputs() []Node    { return []Node{n.Input} }
func (n *Project) inputs() []Node   { return []Node{n.Input} }
func (n *Aggregate) inputs() []Node { return []Node{n.Input} }
func (n *Distinct) inputs() []Node  { return []Node{n.Input} }
func (n *Sort) inputs() []Node      { return []Node{n.Input} }
func (n *Lock) inputs() []Node      { return []Node{n.Input} }
func (n *Limit) inputs() []Node     { return []Node{n.Input} }
func (n *Insert) inputs() []Node    { return []Node{n.Input} }
func (n *Modify) inputs() []Node    { return []Node{n.Scan} }
func (n *Explain) inputs() []Node   { return []Node{n.Input} }

func filtered(input Node, condition *expr.Expr) Node {
	if condition == nil {
		return input
	}
	return &Filter{input, condition}
}

// pushable reports whether e, once folded, can run on a shard. Functions that
// need the session are volatile unless they take no arguments.
func pushable(e *expr.Expr) bool { return e == nil || e.Volatility() != expr.Volatile }

// invariant reports whether e has one value for a whole execution.
func invariant(e *expr.Expr) bool { return len(e.Columns()) == 0 && pushable(e) }
