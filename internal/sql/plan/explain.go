package plan

import (
	"reflect"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
)

// ExplainColumns returns the columns of an EXPLAIN.
func ExplainColumns(s *pg.ExplainStmt) ([]Column, error) {
	explain, err := explainOptions(s)
	if err != nil {
		return nil, err
	}
	return explain.columns(), nil
}

func (n *Explain) columns() []Column {
	if n.JSON {
		return []Column{{Name: "QUERY PLAN", Type: datum.JSON.Type()}}
	}
	return []Column{{Name: "QUERY PLAN", Type: datum.Text.Type()}}
}

// Analyzes reports whether the plan is that of an EXPLAIN ANALYZE.
func (p *Plan) Analyzes() bool {
	explain, ok := p.Root.(*Explain)
	return ok && explain.Analyze
}

func explainOptions(s *pg.ExplainStmt) (*Explain, error) {
	explain := &Explain{Costs: true, Timing: true, Summary: true}
	for _, node := range s.Options {
		option := node.GetDefElem()
		var err error
		switch option.Defname {
		case "analyze":
			explain.Analyze, err = BoolOption(option)
		case "costs":
			explain.Costs, err = BoolOption(option)
		case "timing":
			explain.Timing, err = BoolOption(option)
		case "summary":
			explain.Summary, err = BoolOption(option)
		case "verbose", "buffers", "settings", "wal":
			_, err = BoolOption(option) // they are accepted, and change nothing
		case "format":
			format := TextOption(option)
			explain.JSON = format == "json"
			if !explain.JSON && format != "text" {
				err = pgerr.Unsupported("EXPLAIN (FORMAT %s)", strings.ToUpper(format))
			}
		default:
			err = pgerr.New(pgerr.SyntaxError, "unrecognized EXPLAIN option %q", option.Defname)
		}
		if err != nil {
			return nil, bind.At(err, option.Location)
		}
	}
	return explain, nil
}

func (p *planner) explain(s *pg.ExplainStmt) (Node, error) {
	explain, err := explainOptions(s)
	if err != nil {
		return nil, err
	}
	p.estimatesRows = explain.Costs
	explain.Input, err = p.statement(s.Query)
	if !explain.Analyze {
		p.plan.Writes = ""
	}
	p.plan.Command, p.plan.Columns, p.plan.Origins = "EXPLAIN", explain.columns(), nil
	return explain, err
}

// Explaining is for the plan of an EXPLAIN. It returns that, if it runs the statement in the
// same way as another plan does, and otherwise an EXPLAIN of the other.
func (p *Plan) Explaining(other *Plan) *Plan {
	explain := *p.Root.(*Explain)
	sameSubplan := func(a, b *Subplan) bool { return a == b || a != nil && b != nil && sameShape(a.Root, b.Root) }
	if sameShape(explain.Input, other.Root) && slices.EqualFunc(p.Subplans, other.Subplans, sameSubplan) {
		return p
	}
	shown := *other
	explain.Input, shown.Root = other.Root, &explain
	shown.Command, shown.Columns, shown.Origins, shown.Writes = p.Command, p.Columns, nil, p.Writes
	return &shown
}

func sameShape(a, b Node) bool {
	same := reflect.TypeOf(a) == reflect.TypeOf(b)
	if scan, ok := a.(*Scan); ok && same {
		other := b.(*Scan)
		same = scan.Indexes()[0].ID == other.Indexes()[0].ID && len(scan.Conditions) == len(other.Conditions) && scan.Ordered == other.Ordered
	}
	return same && slices.EqualFunc(a.Inputs(), b.Inputs(), sameShape)
}
