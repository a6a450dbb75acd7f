package plan

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A SequenceSession is what expr.Env.Session must be for a plan that uses a sequence.
type SequenceSession interface {
	// Draw returns a sequence's next value. If visible is set, currval and lastval then return it.
	Draw(env *expr.Env, sequence *catalog.Sequence, visible bool) (int64, error)
	LastValue(env *expr.Env, sequence *catalog.Sequence) (value int64, called bool, err error)
}

// Next implements logical.Catalog.
func (in *Input) Next(column *catalog.Column) *expr.Expr {
	sequence, visible := column.Sequence, !column.Hidden
	next := &expr.Func{Name: "nextval", Result: datum.Int8.Type(), Volatility: expr.Volatile}
	next.Eval = func(env *expr.Env, _ expr.Args) (datum.Datum, error) {
		value, err := env.Session.(SequenceSession).Draw(env, sequence, visible)
		return datum.NewInt(value), err
	}
	return expr.NewCall(next)
}

// FindSequence finds the sequence whose name a function was given.
func FindSequence(schema *catalog.Schema, path catalog.Path, text string) (found catalog.NamedSequence, err error) {
	parts, err := syntax.SplitName(text)
	if err == nil && len(parts) > 1 {
		_, err = Options{Path: path}.Namespace(schema, parts[len(parts)-2])
	}
	if err != nil {
		return found, err
	}
	return SequenceNamed(schema, schema.FindParts(path, parts))
}

// SequenceNamed is FindSequence for a name that has been resolved.
func SequenceNamed(schema *catalog.Schema, name catalog.Name) (catalog.NamedSequence, error) {
	found, ok := schema.Sequence(name)
	switch {
	case ok:
		return found, nil
	case schema.Has(name):
		return found, pgerr.New(pgerr.WrongObjectType, "%q is not a sequence", name)
	}
	return found, pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", name)
}

var sequenceColumns = []Column{{Name: "last_value", Type: datum.Int8.Type()}, {Name: "log_cnt", Type: datum.Int8.Type()}, {Name: "is_called", Type: datum.Bool.Type()}}

// sequenceSource returns a sequence as a relation of one row.
func sequenceSource(found catalog.NamedSequence) *Source {
	return &Source{Name: found.Name, Columns: sequenceColumns, Rows: func(env *expr.Env, _ []datum.Datum) ([][]datum.Datum, error) {
		value, called, err := env.Session.(SequenceSession).LastValue(env, found.Sequence)
		return [][]datum.Datum{{datum.NewInt(value), datum.NewInt(0), datum.NewBool(called)}}, err
	}}
}

// ListedRows returns how many rows an INSERT lists after VALUES, or 0.
func (p *Plan) ListedRows() int64 {
	root := p.Root
	if project, ok := root.(*Project); ok {
		root = project.Input
	}
	if insert, ok := root.(*Insert); ok {
		if values, ok := insert.Input.(*Values); ok {
			return int64(len(values.Lists))
		}
	}
	return 0
}
