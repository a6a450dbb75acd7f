package logical

import (
	"slices"

	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Node is a relational operator. Its expressions read the columns of its inputs, and
// those of the queries around it.
type Node interface {
	// parts returns the node's inputs, its expressions, and the IDs that it defines.
	parts() (inputs []Node, exprs []*expr.Expr, defines []int)
}

// Scan yields the rows of a table.
type Scan struct {
	Table *catalog.Table
	Alias string
	IDs   []int // by column of the table; they are consecutive
}

// Values yields a row for each list of expressions.
type Values struct {
	Rows [][]*expr.Expr
	IDs  []int
}

// Function yields the rows of some calls side by side. Those that end early give NULLs.
type Function struct {
	Calls      []Call
	Ordinality bool  // the rows are numbered, in a last column
	IDs        []int // of each call's columns in turn
}

// A Call is of a function that returns rows.
type Call struct {
	Name    string
	Args    []*expr.Expr
	Columns []Column
	Open    func(env *expr.Env, args []datum.Datum) (Iterator, error)
	Table   *Source // in place of Open: a virtual table, whose rows a statement computes once
	Keys    []int   // the planner may ask only for the rows of Table that have Args in these columns

	Routine  uint32 // its id, if a user has defined it
	Volatile bool
	Place    int32 // where it is written
}

// An Iterator fills in the next row, and reports whether there was one.
type Iterator func(row []datum.Datum) (bool, error)

// Feed yields the rows that the client sends to COPY FROM.
type Feed struct{ IDs []int }

// Filter passes on the rows for which Condition is true.
type Filter struct {
	Input     Node
	Condition *expr.Expr
}

// Project yields only the columns that it computes.
type Project struct {
	Input  Node
	Exprs  []*expr.Expr
	IDs    []int
	OfFrom bool // it is a select list, and Input is no more than its FROM and WHERE
}

// Extend passes on the rows of Input, with more columns that it computes once for each.
type Extend struct {
	Input Node
	Exprs []*expr.Expr
	IDs   []int
}

// A JoinKind says what a join makes of the pairs of rows that match, and of the other rows.
type JoinKind uint8

// The kinds of join. A statement has only the first three. The planner makes the others.
const (
	InnerJoin JoinKind = iota
	LeftJoin
	FullJoin
	RightJoin
	SemiJoin // the left rows that have a match, once each
	AntiJoin // the left rows that have none
)

// Join pairs the rows of its inputs. It is lateral if one of them reads the other's columns.
type Join struct {
	Kind        JoinKind
	Left, Right Node
	On          *expr.Expr
}

// Expand repeats each row of Input, in order, for each row that Function yields for it.
type Expand struct {
	Input    Node
	Function *Function
}

// Aggregate yields a row for each group. Without Keys there is exactly one.
type Aggregate struct {
	Input      Node
	Keys       []*expr.Expr
	Aggregates []expr.Aggregate
	IDs        []int // of the keys, then of the aggregates; a key that is a column may keep its ID
}

// Distinct passes on the first row with each value of Keys.
type Distinct struct {
	Input Node
	Keys  []*expr.Expr
}

// Sort orders rows.
type Sort struct {
	Input Node
	Keys  []expr.SortKey
}

// Limit skips Offset rows and passes on Count. Either may be nil. It also passes on the
// rows that equal the last one in Ties, if there are any.
type Limit struct {
	Input         Node
	Count, Offset *expr.Expr
	Ties          []*expr.Expr
}

// Union yields the rows of each input in turn, with their duplicates.
type Union struct {
	Inputs []Result
	IDs    []int
}

// With makes common table expressions available to Input and to its subqueries.
type With struct {
	CTEs  []*CTE
	Input Node
}

// A CTE is a common table expression.
type CTE struct {
	Name string
	Result
	// Inline says that each reference may run the query for itself. Otherwise the query runs
	// once, as far as its rows are read. One that Writes runs to its end.
	Inline, Writes bool

	arbitrary bool // see Description
}

// CTEScan yields the rows of a CTE.
type CTEScan struct {
	CTE *CTE
	IDs []int
}

// Recursion yields the rows of Start, and then runs Step until it yields nothing.
// In each run, Previous has the rows of the run before.
type Recursion struct {
	Start, Step Result
	Previous    *CTE
	Distinct    bool // a row that has been yielded before is dropped
	IDs         []int
}

// Lock locks the rows of some tables that make up each row of Input. If they have changed,
// it passes the row on with their newest values, provided that these still qualify.
type Lock struct {
	Input   Node // a FROM with its WHERE, perhaps sorted
	Targets []LockTarget
}

// A LockTarget is a table whose rows are locked.
type LockTarget struct {
	Scan *Scan
	Mode txn.LockMode
	Wait txn.Wait
}

// Insert adds a row for each row of Input, and yields the rows that it wrote.
type Insert struct {
	Input    Node
	Target   *Scan        // it has the table and the IDs, and is not run
	Row      []*expr.Expr // by column of the table
	Conflict *Conflict
	// Xmax has the ID of one more column of the result, if that has it: 0 for an inserted row, and 1 for an updated one.
	Xmax []int
}

// Conflict is an ON CONFLICT clause.
type Conflict struct {
	// The clause is about the unique indexes that have Keys and whose predicates follow
	// from Predicate; or about one Constraint; or, with neither, about all of them.
	// These expressions name columns by position.
	Keys       []*expr.Expr
	Predicate  *expr.Expr
	Constraint string

	// Set and Where read the existing row by the target's IDs, and the proposed one by Excluded.
	Set      []Assignment // none: DO NOTHING
	Where    *expr.Expr
	Excluded []int
}

// An Assignment gives the column at a position of a table its new value.
type Assignment struct {
	Slot      int
	Value     *expr.Expr
	IsDefault bool // it was written as DEFAULT

	// ReadsDefault says, in ON CONFLICT, that Value reads this column of the proposed row, which may have got its default there.
	ReadsDefault bool
}

// Modify updates or deletes the rows of Target that appear in Input. It yields the
// rows of Input, with the new values in them.
type Modify struct {
	Input  Node
	Target *Scan
	Set    []Assignment // none: DELETE
}

func (n *Scan) parts() ([]Node, []*expr.Expr, []int)    { return nil, nil, n.IDs }
func (n *Feed) parts() ([]Node, []*expr.Expr, []int)    { return nil, nil, n.IDs }
func (n *CTEScan) parts() ([]Node, []*expr.Expr, []int) { return nil, nil, n.IDs }
func (n *Lock) parts() ([]Node, []*expr.Expr, []int)    { return []Node{n.Input}, nil, nil }

func (n *Values) parts() ([]Node, []*expr.Expr, []int) { return nil, slices.Concat(n.Rows...), n.IDs }

func (n *Function) parts() (_ []Node, args []*expr.Expr, _ []int) {
	for _, call := range n.Calls {
		args = append(args, call.Args...)
	}
	return nil, args, n.IDs
}

func (n *Filter) parts() ([]Node, []*expr.Expr, []int) {
	return []Node{n.Input}, []*expr.Expr{n.Condition}, nil
}

func (n *Project) parts() ([]Node, []*expr.Expr, []int)  { return []Node{n.Input}, n.Exprs, n.IDs }
func (n *Extend) parts() ([]Node, []*expr.Expr, []int)   { return []Node{n.Input}, n.Exprs, n.IDs }
func (n *Distinct) parts() ([]Node, []*expr.Expr, []int) { return []Node{n.Input}, n.Keys, nil }

func (n *Expand) parts() ([]Node, []*expr.Expr, []int) { return []Node{n.Input, n.Function}, nil, nil }

func (n *Join) parts() ([]Node, []*expr.Expr, []int) {
	return []Node{n.Left, n.Right}, []*expr.Expr{n.On}, nil
}

func (n *Aggregate) parts() (_ []Node, _ []*expr.Expr, defines []int) {
	for i, id := range n.IDs {
		if i >= len(n.Keys) || n.Keys[i].Op != expr.Column || n.Keys[i].Index != id {
			defines = append(defines, id)
		}
	}
	return []Node{n.Input}, n.Exprs(), defines
}

// Exprs returns the keys, and all that the aggregates read.
func (n *Aggregate) Exprs() []*expr.Expr {
	exprs := slices.Clone(n.Keys)
	for i := range n.Aggregates {
		exprs = append(exprs, n.Aggregates[i].Exprs()...)
	}
	return exprs
}

func (n *Window) parts() (_ []Node, _ []*expr.Expr, defines []int) {
	for _, call := range n.Calls {
		defines = append(defines, call.ID)
	}
	return []Node{n.Input}, n.Exprs(), defines
}

func (n *Sort) parts() ([]Node, []*expr.Expr, []int) { return []Node{n.Input}, SortExprs(n.Keys), nil }

func (n *Limit) parts() ([]Node, []*expr.Expr, []int) {
	return []Node{n.Input}, append([]*expr.Expr{n.Count, n.Offset}, n.Ties...), nil
}

func (n *Union) parts() (inputs []Node, _ []*expr.Expr, _ []int) {
	for _, input := range n.Inputs {
		inputs = append(inputs, input.Node)
	}
	return inputs, nil, n.IDs
}

func (n *With) parts() (inputs []Node, _ []*expr.Expr, _ []int) {
	for _, cte := range n.CTEs {
		inputs = append(inputs, cte.Node)
	}
	return append(inputs, n.Input), nil, nil
}

func (n *Recursion) parts() ([]Node, []*expr.Expr, []int) {
	return []Node{n.Start.Node, n.Step.Node}, nil, n.IDs
}

func (n *Insert) parts() ([]Node, []*expr.Expr, []int) {
	if c := n.Conflict; c != nil {
		return []Node{n.Input}, slices.Concat(n.Row, Assigned(c.Set), []*expr.Expr{c.Where}), slices.Concat(n.Target.IDs, c.Excluded, n.Xmax)
	}
	return []Node{n.Input}, n.Row, n.Target.IDs
}

func (n *Modify) parts() ([]Node, []*expr.Expr, []int) { return []Node{n.Input}, Assigned(n.Set), nil }

// Assigned returns the values of some assignments.
func Assigned(set []Assignment) (values []*expr.Expr) {
	for _, assignment := range set {
		values = append(values, assignment.Value)
	}
	return values
}

// SortExprs returns the expressions of some sort keys.
func SortExprs(keys []expr.SortKey) []*expr.Expr {
	exprs := make([]*expr.Expr, len(keys))
	for i, key := range keys {
		exprs[i] = key.Expr
	}
	return exprs
}

// A Description sums up a tree.
type Description struct {
	Defines, Reads map[int]bool
	Free           []int // the columns that it reads and does not define, in order
	Volatile       bool  // running it twice is not the same as running it once
	Locks          bool  // it has a FOR UPDATE
	HasEffects     bool  // it is volatile for another reason than that
	MaySet         bool  // outside its subqueries, it calls something that could change a setting
	Sets           bool  // that is set_config or a routine, and not just a call such as nextval
	NeedsTime      bool  // it calls one of timeFunctions
	ShowsSnapshot  bool  // it calls one of snapshotFunctions
	// Arbitrary says that its rows can depend on the order in which tables are read, as they do when
	// a LIMIT or a row_number meets ties. Parts of two runs then need not make up the result of any one.
	Arbitrary bool
}

// timeFunctions read no table, but are right only if the node's time is. They show the snapshot, or rely on a server's lease.
var timeFunctions = append([]string{"nextval", "pg_sequence_last_value"}, snapshotFunctions...)

var snapshotFunctions = []string{"pg_export_snapshot", "ledgerline.snapshot"}

// Describe walks a tree. It need not enter subqueries: what they read of the tree is in their arguments.
func Describe(root Node) Description {
	d := Description{Defines: map[int]bool{}, Reads: map[int]bool{}}
	d.add(root)
	d.Volatile = d.Locks || d.HasEffects
	for id := range d.Reads {
		if !d.Defines[id] {
			d.Free = append(d.Free, id)
		}
	}
	slices.Sort(d.Free)
	return d
}

func (d *Description) add(node Node) {
	inputs, exprs, defines := node.parts()
	for _, id := range defines {
		d.Defines[id] = true
	}
	for _, e := range exprs {
		for _, id := range e.Columns() {
			d.Reads[id] = true
		}
		d.HasEffects = d.HasEffects || e.Volatility() == expr.Volatile
		d.MaySet = d.MaySet || d.HasEffects && e.Contains(func(part *expr.Expr) bool {
			return part.Op == expr.Call && part.Func.Volatility == expr.Volatile && !part.Func.ReadsSetting()
		})
		d.Sets = d.Sets || d.MaySet && e.Contains(func(part *expr.Expr) bool {
			return part.Op == expr.Call && (part.Func.Name == "set_config" || part.Func.Routine != 0 && part.Func.Volatility == expr.Volatile)
		})
		d.NeedsTime = d.NeedsTime || e.Contains(func(part *expr.Expr) bool {
			return part.Op == expr.Call && slices.Contains(timeFunctions, part.Func.Name)
		})
		d.ShowsSnapshot = d.ShowsSnapshot || d.NeedsTime && e.Contains(func(part *expr.Expr) bool {
			return part.Op == expr.Call && slices.Contains(snapshotFunctions, part.Func.Name)
		})
	}
	switch node := node.(type) {
	case *Lock:
		d.Locks = true
	case *Insert, *Modify:
		d.HasEffects = true
	case *Function:
		if slices.ContainsFunc(node.Calls, func(call Call) bool { return call.Volatile }) {
			d.HasEffects, d.MaySet = true, true
		}
	case *Limit, *Distinct, *Window:
		d.Arbitrary = true
	case *Aggregate:
		d.Arbitrary = d.Arbitrary || !every(node.Aggregates, func(call expr.Aggregate) bool { return call.Mergeable() })
	case *CTEScan:
		d.Arbitrary = d.Arbitrary || node.CTE.arbitrary
	}
	for _, input := range inputs {
		d.add(input)
	}
}

// MayFail reports whether a tree computes anything that could fail for some row of its tables.
func MayFail(node Node) bool {
	inputs, exprs, _ := node.parts()
	if scan, ok := node.(*CTEScan); ok && scan.CTE.Inline {
		inputs = []Node{scan.CTE.Node}
	}
	return slices.ContainsFunc(exprs, (*expr.Expr).MayFail) || slices.ContainsFunc(inputs, MayFail)
}

func filtered(input Node, condition *expr.Expr) Node {
	if condition == nil {
		return input
	}
	return &Filter{input, condition}
}

// oneRow returns the input of a query without FROM.
func oneRow() Node { return &Values{Rows: [][]*expr.Expr{nil}} }
