// Package plan turns the parse tree of a query or a write into a tree of Nodes.
//
// A Plan is immutable and generic: it holds expressions where the statement has
// parameters, and key ranges are worked out at each execution. So one plan
// serves every session of a node, for as long as the schema stands.
//
// There are no statistics. The choice of an index rests on the shape of the
// conditions (access.go), and can cost time but never change an answer:
//
//   - a condition leaves the filter only if the ranges, or the predicate of a
//     partial index, say exactly the same;
//   - a sort is left out only if the index gives that order, NULLs included.
package plan

import (
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/bind"
)

// A Column of a result.
type Column struct {
	Name string
	Type datum.Type
}

// A Plan says how to run one statement.
type Plan struct {
	Root       Node
	Columns    []Column // the first slots of Root's rows; nil if the statement returns none
	Parameters []datum.Type
	Command    string // as in the command tag
	Writes     string // what a read-only transaction must refuse, or ""
	Copy       *Copy  // set for COPY, which takes or gives its rows in a format of its own

	// Indexes are the secondary indexes that Root reads.
	Indexes []*catalog.Index
	// UsesTables is set unless all that it reads is system views, functions and values.
	UsesTables bool
	// Offline is set if a table is being truncated or dropped. The plan must not run.
	Offline bool
	// Sensitive is set if the values of the parameters could allow a better plan.
	Sensitive bool
}

// LocksRows is the Writes of a plan that only locks.
const LocksRows = "SELECT FOR UPDATE"

// Options are the settings of a session that shape a plan.
type Options struct {
	NoSeqScan, NoIndexScan, NoIndexOnlyScan bool
	NoPublic                                bool // search_path lacks the one schema that holds tables
	Zone                                    *time.Location
}

// System is what a node offers beside the tables.
type System struct {
	Functions map[string][]*expr.Func
	Views     map[string]*Source // by name, qualified unless in pg_catalog
	Sets      map[string]*Source // functions that return rows, likewise
	Sequences *catalog.Sequences
}

// Input is all that a plan depends on, beside its statement.
type Input struct {
	Options
	System     *System
	Schema     *catalog.Schema
	Usable     func(*catalog.Index) bool // at the statement's snapshot; nil allows all
	Parameters []datum.Type              // Unknown where they are to be inferred
	Values     []datum.Datum             // if set, the plan is good for these values only
}

type planner struct {
	Input
	binder bind.Binder
	plan   Plan
}

// Plannable reports whether Build takes the statement.
func Plannable(statement *pg.Node) bool {
	switch statement.Node.(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt,
		*pg.Node_CopyStmt, *pg.Node_ExplainStmt:
		return true
	}
	return false
}

// Build plans a statement. It does not change the tree.
func Build(statement *pg.Node, in Input) (*Plan, error) {
	p := &planner{Input: in}
	p.binder = bind.Binder{
		Params:    append([]datum.Type(nil), in.Parameters...),
		Zone:      in.Zone,
		Functions: in.System.Functions,
	}
	root, err := p.statement(statement)
	if err != nil {
		return nil, err
	}
	if err := p.binder.Finish(); err != nil {
		return nil, err
	}
	plan := p.plan // a copy, so that the cache does not keep the planner
	plan.Root, plan.Parameters = root, p.binder.Params
	return &plan, nil
}

func (p *planner) statement(statement *pg.Node) (Node, error) {
	switch s := statement.Node.(type) {
	case *pg.Node_SelectStmt:
		result, err := p.query(s.SelectStmt, nil)
		p.plan.Command, p.plan.Columns = "SELECT", result.columns
		return result.node, err
	case *pg.Node_InsertStmt:
		p.plan.Command, p.plan.Writes = "INSERT 0", "INSERT"
		return p.insert(s.InsertStmt)
	case *pg.Node_UpdateStmt:
		p.plan.Command, p.plan.Writes = "UPDATE", "UPDATE"
		return p.update(s.UpdateStmt)
	case *pg.Node_DeleteStmt:
		p.plan.Command, p.plan.Writes = "DELETE", "DELETE"
		return p.delete(s.DeleteStmt)
	case *pg.Node_CopyStmt:
		return p.copy(s.CopyStmt)
	case *pg.Node_ExplainStmt:
		return p.explain(s.ExplainStmt)
	}
	return nil, Unsupported(statement)
}

// Unsupported returns the error for a kind of statement that Ledgerline lacks.
// It makes the name from that of the parse node: CreateTrigStmt is CREATE TRIG.
func Unsupported(statement *pg.Node) error {
	message := statement.ProtoReflect()
	name := string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
	name = strings.ToUpper(strings.ReplaceAll(strings.TrimSuffix(name, "_stmt"), "_", " "))
	if better, ok := statementNames[name]; ok {
		name = better
	}
	return pgerr.Unsupported("%s", name)
}

var statementNames = map[string]string{
	"VIEW": "CREATE VIEW", "CREATE TRIG": "CREATE TRIGGER", "CREATE SEQ": "CREATE SEQUENCE",
	"ALTER SEQ": "ALTER SEQUENCE", "CREATEDB": "CREATE DATABASE", "DROPDB": "DROP DATABASE",
	"RENAME": "ALTER ... RENAME", "CREATE ENUM": "CREATE TYPE", "COMPOSITE TYPE": "CREATE TYPE",
	"RULE": "CREATE RULE", "LOCK": "LOCK TABLE", "CONSTRAINTS SET": "SET CONSTRAINTS",
	"CLOSE PORTAL": "CLOSE", "CREATE STATS": "CREATE STATISTICS", "DEFINE": "CREATE of this kind of object",
}

// ExplainColumns are the columns of EXPLAIN.
var ExplainColumns = []Column{{"QUERY PLAN", datum.Text.Type()}}

func (p *planner) explain(s *pg.ExplainStmt) (Node, error) {
	explain := &Explain{}
	for _, node := range s.Options {
		option := node.GetDefElem()
		var err error
		switch option.Defname {
		case "analyze":
			explain.Analyze, err = BoolOption(option)
		case "verbose", "costs", "buffers", "timing", "summary", "settings", "wal":
			_, err = BoolOption(option) // there is nothing more to show, or to hide
		case "format":
			if format := TextOption(option); format != "text" {
				err = pgerr.Unsupported("EXPLAIN (FORMAT %s)", strings.ToUpper(format))
			}
		default:
			err = pgerr.New(pgerr.SyntaxError, "unrecognized EXPLAIN option %q", option.Defname)
		}
		if err != nil {
			return nil, bind.At(err, option.Location)
		}
	}
	var err error
	explain.Input, err = p.statement(s.Query)
	if !explain.Analyze {
		p.plan.Writes = ""
	}
	p.plan.Command, p.plan.Columns = "EXPLAIN", ExplainColumns
	return explain, err
}
