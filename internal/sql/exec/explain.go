package exec

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base/stage"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A step is a node as EXPLAIN shows it.
type step struct {
	title    string // "" for a node that is not shown, such as a projection
	details  []property
	identity []property     // what JSON has in place of the title, if that is more than a type of node
	estimate *plan.Estimate // nil for a label
	actual   *actual        // nil unless it has run under EXPLAIN ANALYZE
	slots    []string       // how to print a reference to each slot of its rows
	inputs   []*step
	label    bool // it is no node, but says what its input is
}

// A property is something that EXPLAIN says of a step.
type property struct {
	name  string
	items []string
}

// An explainer describes the plan of an Execution.
type explainer struct {
	*Execution
	node    *plan.Explain
	qualify bool         // columns are shown with their tables
	shown   map[int]bool // the subplans that have been described
	pending []int        // those that the current step has mentioned
	err     error        // why it has stopped printing expressions
}

func (x *Execution) explain(node *plan.Explain) (operator, error) {
	began := time.Now()
	if node.Analyze {
		x.share().counts = map[plan.Node]*actual{}
		if err := x.each(node.Input, func([]datum.Datum) error { return nil }); err != nil {
			return nil, err
		}
	}
	work := x.Statement.Work()
	// Without these, folding leaves the subqueries and the parameters that operators set as they are.
	x.Env.Subqueries, x.Env.Params = nil, x.Env.Params[:len(x.plan.Parameters)]
	e := &explainer{Execution: x, node: node, qualify: len(x.plan.Uses) > 1, shown: map[int]bool{}}
	top, err := e.describe(node.Input)
	if err := cmp.Or(err, e.err); err != nil {
		return nil, err
	}
	r := &report{options: node, top: top, work: work, began: began, waits: stage.AccountOf(x.Env.Context)}
	if err := x.Env.Reserve(r.printingBytes(top, 0)); err != nil {
		return nil, err
	}
	if node.Analyze {
		x.share().report = r
	}
	return r.print()
}

// stepBytes is about what a step takes.
const stepBytes = 1 << 10

func (x *explainer) describe(node plan.Node) (s *step, err error) {
	s = &step{}
	for _, node := range node.Inputs() {
		input, err := x.describe(node)
		if err != nil {
			return nil, err
		}
		s.inputs = append(s.inputs, input)
	}
	if len(s.inputs) > 0 {
		s.slots = s.inputs[0].slots
	}
	if err := cmp.Or(x.Env.Reserve(stepBytes), x.describeNode(s, node)); err != nil {
		return nil, err
	}
	s.estimate, s.actual = node.Estimated(), x.share().counts[node]
	pending := x.pending
	x.pending = nil
	for _, index := range pending {
		sub, err := x.describe(x.plan.Subplans[index].Root)
		if err != nil {
			return nil, err
		}
		s.inputs = append(s.inputs, &step{title: fmt.Sprint("SubPlan ", index+1), inputs: []*step{sub}, label: true})
	}
	return s, nil
}

func (x *explainer) describeNode(s *step, node plan.Node) error {
	switch node := node.(type) {
	case *plan.Scan:
		return x.describeScan(s, node)
	case *plan.Values:
		x.describeValues(s, node)
	case *plan.Function:
		describeFunction(s, node)
	case *plan.CTEScan:
		s.title, s.slots = "CTE Scan on "+expr.QuoteIdentifier(node.Of.Name), namesOf(expr.QuoteIdentifier(node.Of.Name)+".", node.Of.Columns)
		s.identify("CTE Scan", "CTE Name", node.Of.Name)
	case *plan.Filter:
		s.title = "Filter"
		s.detail("Filter", x.show(s.slots, node.Condition)...)
	case *plan.Project:
		s.slots = x.show(s.slots, node.Exprs...)
	case *plan.Join:
		x.describeJoin(s, node)
	case *plan.Hedge:
		if first := s.inputs[0].shown(); x.share().counts[node.Fallback] != nil {
			first.inputs = append(first.inputs, &step{title: "Fell back on", inputs: s.inputs[1:], label: true})
		}
		s.inputs = s.inputs[:1:1]
	case *plan.Aggregate:
		x.describeAggregate(s, node)
	case *plan.Window:
		s.title, s.slots = "WindowAgg", slices.Clip(s.slots)
		for _, call := range node.Definition.Calls {
			s.slots = append(s.slots, call.Name+"() OVER (?)")
		}
	case *plan.Distinct:
		s.title = "Unique"
	case *plan.Sort:
		s.title = "Sort"
		s.detail("Sort Key", x.showOrder(s.slots, node.Keys)...)
		if node.Presorted > 0 {
			s.title = "Incremental Sort"
			s.detail("Presorted Key", x.showOrder(s.slots, node.Keys[:node.Presorted])...)
		}
	case *plan.Limit:
		s.title = "Limit"
	case *plan.Append:
		s.title, s.slots = "Append", s.slots[:node.Width]
	case *plan.Recursion:
		s.title = "Recursive Union"
	case *plan.With:
		main := s.inputs[0].shown()
		for i, cte := range node.CTEs {
			main.inputs = append(main.inputs, &step{title: "CTE " + expr.QuoteIdentifier(cte.Of.Name), inputs: s.inputs[i+1 : i+2], label: true})
		}
		s.inputs = s.inputs[:1:1]
	case *plan.Lock:
		s.title = "LockRows"
		if node.List != nil {
			s.slots = x.show(s.slots, node.List...)
		}
	case *plan.Insert:
		describeInsert(s, node)
	case *plan.Modify:
		x.describeModify(s, node.Scan.Table, node.Set)
		s.detail("Filter", x.show(s.slots, node.Condition)...)
	case *plan.ModifyJoined:
		x.describeModify(s, node.Input.Targets[0].Table, node.Set)
	}
	return nil
}

// shown returns the first step from s down that has a line.
func (s *step) shown() *step {
	for s.title == "" && len(s.inputs) > 0 {
		s = s.inputs[0]
	}
	return s
}

func (x *explainer) describeValues(s *step, node *plan.Values) {
	s.title = "Values Scan"
	for i := range node.Lists[0] {
		s.slots = append(s.slots, fmt.Sprint("column", i+1))
	}
	if len(node.Lists) == 1 {
		s.title = "Result"
	}
}

func describeFunction(s *step, node *plan.Function) {
	s.title = "Function Scan on " + node.Calls[0].Name
	s.identify("Function Scan", "Function Name", node.Calls[0].Name)
	for _, call := range node.Calls {
		s.slots = append(s.slots, namesOf("", call.Columns)...)
	}
	if node.Ordinality {
		s.slots = append(s.slots, "ordinality")
	}
}

func namesOf(prefix string, columns []plan.Column) (names []string) {
	for _, column := range columns {
		names = append(names, prefix+column.Name)
	}
	return names
}

func (x *explainer) describeModify(s *step, t *catalog.Table, set []logical.Assignment) {
	if len(set) == 0 {
		s.modifies("Delete", t)
	} else {
		s.modifies("Update", t)
	}
	for _, assignment := range set {
		x.noteSubplans(assignment.Value)
	}
}

func (s *step) modifies(operation string, t *catalog.Table) {
	s.title = operation + " on " + expr.QuoteIdentifier(t.Name)
	s.identify("ModifyTable", "Operation", operation, "Relation Name", t.Name)
}

var joinKinds = [...]string{
	logical.InnerJoin: "", logical.LeftJoin: " Left", logical.FullJoin: " Full", logical.RightJoin: " Right",
	logical.SemiJoin: " Semi", logical.AntiJoin: " Anti",
}

// describeJoin leaves out the plan that a join turns to when its probes cost too much, unless it did.
func (x *explainer) describeJoin(s *step, node *plan.Join) {
	method, label := "Hash", "Hash Cond"
	switch {
	case node.Batched:
		method, label = "Lookup", "Lookup Cond"
	case node.Probe != nil || len(node.Keys) == 0:
		method, label = "Nested Loop", "Join Cond"
	}
	s.title = method + joinKinds[node.Kind] + " Join"
	s.identify(strings.Replace(method+" Join", "Loop Join", "Loop", 1), "Join Type", cmp.Or(strings.TrimSpace(joinKinds[node.Kind]), "Inner"))
	outer, inner := s.inputs[0].slots[:node.OuterWidth], s.inputs[1].slots[:node.InnerWidth]
	s.slots = slices.Concat(outer, inner)
	for _, key := range node.Keys {
		equalities := x.show(outer, key.Outer...)
		for i, e := range x.show(inner, key.Inner...) {
			equalities[i] = "(" + equalities[i] + " = " + e + ")"
		}
		s.detail(label, equalities...)
		label = "Or"
	}
	s.detail("Join Filter", x.show(s.slots, node.Condition)...)
	if len(s.inputs) == 3 {
		s.inputs[2] = &step{title: "Switched to a hash join with", inputs: []*step{s.inputs[2]}, label: true}
		if x.share().counts[node.Inner] == nil {
			s.inputs = s.inputs[:2]
		}
	}
}

func (s *step) detail(label string, items ...string) {
	if len(items) > 0 {
		s.details = append(s.details, property{label, items})
	}
}

// identify gives the step's type of node, and then pairs of a property's name and its value, as PostgreSQL's JSON has them.
func (s *step) identify(nodeType string, pairs ...string) {
	s.identity = []property{{"Node Type", []string{nodeType}}}
	for pair := range slices.Chunk(pairs, 2) {
		s.identity = append(s.identity, property{pair[0], pair[1:]})
	}
}

func (x *explainer) describeScan(s *step, node *plan.Scan) (err error) {
	// Which shards are asked is not known if the keys come from a join or a subquery.
	keysKnown := node.IsFull() && node.Search == nil || !node.Where.Contains(func(e *expr.Expr) bool {
		return e.Op == expr.Subquery || e.Op == expr.Param && e.Index >= len(x.Env.Params)
	})
	request := table.Scan{Table: node.Table, Index: node.Index, Columns: node.Columns, Filter: node.Filter}
	if keysKnown {
		scanner, err := x.newScanner(node, 0)
		if err != nil {
			return err
		}
		request = scanner.request
	}
	request.Whole = node.Whole || node.Locks
	request.Limit = int64(min(node.Limit, math.MaxInt32))
	access, err := x.Statement.Explain(x.Env.Context, &request)
	if err != nil {
		return err
	}
	conditions := node.Conditions
	switch index := expr.QuoteIdentifier(node.Index.Name); {
	case node.Search != nil && (access.Searches || !keysKnown):
		s.title, conditions = searchTitle(node.Search, access), slices.Concat(conditions, node.Search.Conditions)
		if keysKnown {
			request.Filter = request.Search.Rest
		}
	case node.Index.Primary && node.IsFull() && !node.Ordered:
		s.title = "Seq Scan"
	case access.IndexOnly && !node.Index.Primary:
		s.title = "Index Only Scan using " + index
	default:
		s.title = "Index Scan using " + index
	}
	if nodeType, _, indexed := strings.Cut(s.title, " using "); indexed {
		s.identify(nodeType, "Index Name", node.Indexes()[0].Name, "Relation Name", node.Table.Name, "Alias", node.Alias)
	} else {
		s.identify(nodeType, "Relation Name", node.Table.Name, "Alias", node.Alias)
	}
	s.title += " on " + expr.QuoteIdentifier(node.Table.Name)
	if node.Alias != node.Table.Name {
		s.title += " " + expr.QuoteIdentifier(node.Alias)
	}
	s.slots = columnNames(node.Table)
	s.detail("Index Cond", x.show(s.slots, expr.NewAnd(conditions...))...)
	s.detail("Filter", x.show(s.slots, request.Filter)...)
	if node.Reverse {
		s.detail("Direction", "backward")
	}
	if keysKnown {
		describeShards(s, node, access, x.Shards)
	}
	if node.Fallback != nil {
		s.inputs[0] = &step{title: "Fell back on", inputs: []*step{s.inputs[0]}, label: true}
		if x.share().counts[node.Fallback] == nil {
			s.inputs = nil
		}
	}
	for slot := 0; slot < len(s.slots) && x.qualify; slot++ {
		s.slots[slot] = expr.QuoteIdentifier(node.Alias) + "." + s.slots[slot]
	}
	return nil
}

func searchTitle(search *plan.Search, access table.Access) string {
	names := make([]string, len(search.Indexes))
	for i, index := range search.Indexes {
		names[i] = expr.QuoteIdentifier(index.Name)
	}
	if access.IndexOnly {
		return "Inverted Index Only Scan using " + strings.Join(names, ", ")
	}
	return "Inverted Index Scan using " + strings.Join(names, ", ")
}

// describeShards also suggests routing by range, for a short ordered scan that asks many shards.
func describeShards(s *step, node *plan.Scan, access table.Access, all int) {
	text := fmt.Sprintf("%d of %d", access.Shards, all)
	if access.AtFirst {
		text += " at first"
	}
	s.detail("Shards", text)
	index := node.Index
	short := node.Ordered && node.Limit > 0 && node.Limit <= catalog.BucketEntries
	if short && access.Shards > table.MaxWindowShards && index.CanRange() && !index.Ranged() && !index.Local && !node.FixesFirstKey() {
		s.detail("Hint", fmt.Sprintf("%s would make this ask %d shards", index.RangeOption(node.Table), table.MaxWindowShards))
	}
}

func columnNames(t *catalog.Table) []string {
	names := make([]string, len(t.Columns))
	for slot := range names {
		names[slot] = expr.QuoteIdentifier(t.ColumnName(slot))
	}
	return names
}

func (x *explainer) describeAggregate(s *step, node *plan.Aggregate) {
	title, strategy := "HashAggregate", "Hashed"
	if len(node.Keys) == 0 {
		title, strategy = "Aggregate", "Plain"
	} else if len(node.Presorted) > 0 {
		title, strategy = "GroupAggregate", "Sorted"
	}
	s.title = title
	s.identify("Aggregate", "Strategy", strategy)
	keys := x.show(s.slots, node.Keys...)
	s.detail("Group Key", keys...)
	if node.Pushed {
		s.detail("Partial", "on the shards")
	}
	for _, call := range node.Aggregates {
		_, _ = call.Map(func(e *expr.Expr) (*expr.Expr, error) {
			x.reserveText(s.slots, e)
			return e, nil
		})
		keys = append(keys, x.withSlots(s.slots, call.SQL))
	}
	s.slots = keys
}

func describeInsert(s *step, node *plan.Insert) {
	s.modifies("Insert", node.Table)
	s.slots = columnNames(node.Table)
	if node.Conflict == nil {
		return
	}
	if len(node.Conflict.Set) == 0 {
		s.detail("Conflict Resolution", "NOTHING")
	} else {
		s.detail("Conflict Resolution", "UPDATE")
	}
	var arbiters []string
	for _, index := range node.Conflict.Arbiters {
		arbiters = append(arbiters, index.Name)
	}
	s.detail("Conflict Arbiter Indexes", arbiters...)
}

// show prints the expressions that are not nil, with the values of their parameters.
func (x *explainer) show(slots []string, exprs ...*expr.Expr) (texts []string) {
	slots = slices.Concat(slots, x.plan.InnerParams)
	for _, e := range exprs {
		if folded, err := e.Fold(&x.Env); err == nil {
			e = folded
		}
		if e != nil {
			x.noteSubplans(e)
			e = e.Rewrite(func(part *expr.Expr) *expr.Expr {
				if part.Op != expr.Param || part.Index < len(x.Env.Params) {
					return nil
				}
				return expr.NewColumn(len(slots)-len(x.plan.InnerParams)+part.Index-len(x.Env.Params), part.Type)
			})
			x.reserveText(slots, e)
			texts = append(texts, x.withSlots(slots, e.SQL))
		}
	}
	return texts
}

// noteSubplans has the subplans in e shown under the current step, unless they are shown elsewhere.
func (x *explainer) noteSubplans(e *expr.Expr) {
	e.Walk(func(part *expr.Expr) bool {
		if part.Op == expr.Subquery && !x.shown[part.Index] {
			x.shown[part.Index], x.pending = true, append(x.pending, part.Index)
		}
		return true
	})
}

func (x *explainer) showOrder(slots []string, keys []expr.SortKey) (texts []string) {
	for _, key := range keys {
		texts = append(texts, x.show(slots, key.Expr)[0]+key.Order.String())
	}
	return texts
}

// reserveText charges the printing of e. A slot stands for the text of an
// expression, so the text can double with each subquery.
func (x *explainer) reserveText(slots []string, e *expr.Expr) {
	if e != nil && x.err == nil {
		x.err = x.Env.Reserve(e.PrintCost(func(slot int) int { return len(slots[slot]) }))
	}
}

// withSlots prints an expression whose slots stand for SQL text. The printer
// quotes what it takes for names, so it is given markers to be replaced.
func (x *explainer) withSlots(slots []string, print func(name func(slot int) string) string) string {
	if x.err != nil {
		return ""
	}
	var pairs []string
	text := print(func(slot int) string {
		marker := fmt.Sprint("\x00", slot)
		pairs = append(pairs, expr.QuoteIdentifier(marker), slots[slot])
		return marker
	})
	return strings.NewReplacer(pairs...).Replace(text)
}
