package exec

import (
	"fmt"
	"strings"
	"time"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/sql/plan"
)

// A step is a node as EXPLAIN shows it.
type step struct {
	title   string // "" for a node that is not shown, such as a projection
	details []string
	slots   []string // how to print a reference to each slot of its rows
	inputs  []*step
}

func (x *Execution) explain(node *plan.Explain) (operator, error) {
	began := time.Now()
	if node.Analyze {
		x.counts = map[plan.Node]*int64{}
		x.Autocommit = false // no write in one call: making the lines can still fail
		if err := x.each(node.Input, func([]datum.Datum) error { return nil }); err != nil {
			return nil, err
		}
	}
	took := time.Since(began)
	top, err := x.describe(node.Input)
	if err != nil {
		return nil, err
	}
	lines := top.appendLines(nil, "", "")
	if node.Analyze {
		lines = append(lines, fmt.Sprintf("Execution Time: %.3f ms", took.Seconds()*1000))
	}
	rows := make([][]datum.Datum, len(lines))
	for i, line := range lines {
		rows[i] = []datum.Datum{datum.NewText(line)}
	}
	return listed(rows), nil
}

func (x *Execution) describe(node plan.Node) (s *step, err error) {
	s = &step{}
	for _, node := range plan.Inputs(node) {
		input, err := x.describe(node)
		if err != nil {
			return nil, err
		}
		s.inputs, s.slots = append(s.inputs, input), append(s.slots, input.slots...)
	}
	switch node := node.(type) {
	case *plan.Scan:
		err = x.describeScan(s, node)
	case *plan.Values:
		s.title = "Values Scan"
		for i := range node.Rows[0] {
			s.slots = append(s.slots, fmt.Sprint("column", i+1))
		}
		if len(node.Rows) == 1 {
			s.title = "Result"
		}
	case *plan.Series:
		s.title, s.slots = "Function Scan on generate_series", []string{"generate_series"}
	case *plan.Call:
		s.title = "Function Scan on " + node.Source.Name
		for _, column := range node.Source.Columns {
			s.slots = append(s.slots, column.Name)
		}
	case *plan.Filter:
		s.title = "Filter"
		s.detail("Filter", x.show(s.slots, node.Condition)...)
	case *plan.Project:
		s.slots = x.show(s.slots, node.Exprs...)
	case *plan.Aggregate:
		x.describeAggregate(s, node)
	case *plan.Distinct:
		s.title = "Unique"
	case *plan.Sort:
		s.title = "Sort"
		s.detail("Sort Key", x.showOrder(s.slots, node.Keys)...)
	case *plan.Lock:
		s.title = "LockRows"
	case *plan.Limit:
		s.title = "Limit"
	case *plan.Insert:
		describeInsert(s, node)
	case *plan.Modify:
		if s.title = "Update on "; len(node.Set) == 0 {
			s.title = "Delete on "
		}
		s.title += expr.QuoteIdentifier(node.Scan.Table.Name)
		s.detail("Filter", x.show(s.slots, node.Condition)...)
	}
	if count := x.counts[node]; count != nil && s.title != "" {
		s.title += fmt.Sprintf(" (actual rows=%d)", *count)
	}
	return s, err
}

// appendLines prints s and its inputs. arrow is empty for the topmost step that is shown.
func (s *step) appendLines(lines []string, indent, arrow string) []string {
	if s.title != "" {
		lines = append(lines, indent+arrow+s.title)
		indent, arrow = indent+strings.Repeat(" ", len(arrow)+2), "->  "
		for _, detail := range s.details {
			lines = append(lines, indent+detail)
		}
	}
	for _, input := range s.inputs {
		lines = input.appendLines(lines, indent, arrow)
	}
	return lines
}

func (s *step) detail(label string, items ...string) {
	if len(items) > 0 {
		s.details = append(s.details, label+": "+strings.Join(items, ", "))
	}
}

func (x *Execution) describeScan(s *step, node *plan.Scan) error {
	scanner, err := x.newScanner(node, 0)
	if err != nil {
		return err
	}
	scanner.request.Whole = node.Whole || node.Locks
	access := x.Statement.Explain(&scanner.request)
	switch index := expr.QuoteIdentifier(node.Index.Name); {
	case node.Index.Primary && node.IsFull() && !node.Ordered:
		s.title = "Seq Scan"
	case access.IndexOnly && !node.Index.Primary:
		s.title = "Index Only Scan using " + index
	default:
		s.title = "Index Scan using " + index
	}
	s.title += " on " + expr.QuoteIdentifier(node.Table.Name)
	s.slots = columnNames(node.Table)
	s.detail("Index Cond", x.show(s.slots, expr.NewAnd(node.Conditions...))...)
	s.detail("Filter", x.show(s.slots, scanner.request.Filter)...)
	if node.Reverse {
		s.detail("Direction", "backward")
	}
	s.detail("Shards", fmt.Sprintf("%d of %d", access.Shards, x.Shards))
	return nil
}

func columnNames(t *catalog.Table) []string {
	names := make([]string, len(t.Columns))
	for slot := range names {
		names[slot] = expr.QuoteIdentifier(t.ColumnName(slot))
	}
	return names
}

func (x *Execution) describeAggregate(s *step, node *plan.Aggregate) {
	if s.title = "HashAggregate"; len(node.Keys) == 0 {
		s.title = "Aggregate"
	}
	keys := x.show(s.slots, node.Keys...)
	s.detail("Group Key", keys...)
	if node.Pushed {
		s.detail("Partial", "on the shards")
	}
	for _, call := range node.Aggregates {
		keys = append(keys, withSlots(s.slots, call.SQL))
	}
	s.slots = keys
}

func describeInsert(s *step, node *plan.Insert) {
	s.title, s.slots = "Insert on "+expr.QuoteIdentifier(node.Table.Name), columnNames(node.Table)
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
func (x *Execution) show(slots []string, exprs ...*expr.Expr) (texts []string) {
	for _, e := range exprs {
		if folded, err := e.Fold(&x.Env); err == nil {
			e = folded
		}
		if e != nil {
			texts = append(texts, withSlots(slots, e.SQL))
		}
	}
	return texts
}

func (x *Execution) showOrder(slots []string, keys []plan.SortKey) (texts []string) {
	for _, key := range keys {
		text := x.show(slots, key.Expr)[0]
		if key.Order.Desc {
			text += " DESC"
		}
		if key.Order.NullsFirst != key.Order.Desc {
			text += map[bool]string{true: " NULLS FIRST", false: " NULLS LAST"}[key.Order.NullsFirst]
		}
		texts = append(texts, text)
	}
	return texts
}

// withSlots prints an expression whose slots stand for SQL text. The printer
// quotes what it takes for names, so it is given markers to be replaced.
func withSlots(slots []string, print func(name func(slot int) string) string) string {
	var pairs []string
	text := print(func(slot int) string {
		marker := fmt.Sprint("\x00", slot)
		pairs = append(pairs, expr.QuoteIdentifier(marker), slots[slot])
		return marker
	})
	return strings.NewReplacer(pairs...).Replace(text)
}
