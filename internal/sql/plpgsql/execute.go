package plpgsql

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file has the statements that run SQL for its rows or its effects.

// runSQL runs the SQL of a statement: fixed, dynamic, or that of a bound cursor.
func (f *frame) runSQL(s *statement, visit Visitor) (Outcome, error) {
	return f.runPrefixed(s, "", visit)
}

func (f *frame) runPrefixed(s *statement, prefix string, visit Visitor) (outcome Outcome, _ error) {
	role := f.roleOf(s)
	if s.Dynquery == nil {
		q, visible := s.Query, len(f.variables)
		if q == nil {
			cursor, _, err := f.lookUp([]string{s.cursor})
			if err != nil {
				return outcome, err
			}
			q, visible = cursor.declared.cursor, slices.IndexFunc(f.variables, func(v variable) bool { return v.slot == cursor.slot })
		}
		return f.queryOver(f.variables[:visible], &Query{Text: prefix + q.Text, Footprint: q.Footprint, Role: role, names: q.names}, visit)
	}
	text, err := f.required(s.Dynquery, datum.Text, "query string argument of EXECUTE")
	if err != nil {
		return outcome, err
	}
	var args arguments
	for i, param := range s.Params {
		value, err := f.value(param)
		if err != nil {
			return outcome, err
		}
		args.add("", "$"+strconv.Itoa(i+1), value)
	}
	parts, err := syntax.Split(nil, prefix+text.Text())
	for i := 0; i < len(parts) && err == nil; i++ {
		q := &Query{Text: parts[i].Text, Footprint: int(parts[i].Footprint()), Role: role}
		outcome, err = f.host.Run(q, &args.Variables, args.values, func(columns []expr.Field, row []datum.Datum) (bool, error) {
			if i < len(parts)-1 {
				return true, nil
			}
			return visit(columns, row)
		})
	}
	return outcome, err
}

// roleOf says how the host is to run a statement's SQL. A loop over a cursor never fetches ahead, since its body may use the cursor.
func (f *frame) roleOf(s *statement) Role {
	switch {
	case s.kind == "call" && f.IsNonAtomic && f.guards == 0:
		return NonAtomicCall
	case (s.kind == "fors" || s.kind == "dynfors") && !f.IsNonAtomic:
		return FetchesAhead
	}
	return Plain
}

// execute runs a statement whose one row, if it returns any, goes INTO some variables.
func (f *frame) execute(s *statement) error {
	var first []datum.Datum
	rows, isFixed := 0, s.Dynquery == nil
	outcome, err := f.runSQL(s, func(columns []expr.Field, row []datum.Datum) (bool, error) {
		rows++
		if rows == 1 {
			first = rowValue(columns, row).clone().Row
		}
		return !isFixed || s.Strict && rows == 1, nil
	})
	if err != nil {
		return err
	}
	f.rowCount = outcome.Rows
	if isFixed && outcome.Counted {
		f.found.Datum = datum.NewBool(outcome.Rows > 0)
	}
	switch {
	case s.kind == "call" && outcome.Columns != nil:
		return pgerr.Unsupported("CALL of a procedure with output parameters, in a function,")
	case len(s.targets) == 0 && isFixed && outcome.Columns != nil:
		return pgerr.New(pgerr.SyntaxError, "query has no destination for result data").WithHint("If you want to discard the results of a SELECT, use PERFORM instead.")
	case len(s.targets) == 0:
		return nil
	case outcome.Columns == nil:
		return pgerr.New(pgerr.SyntaxError, "INTO used with a command that cannot return data")
	case s.Strict && rows == 0:
		return pgerr.New(pgerr.NoDataFound, "query returned no rows")
	case outcome.Rows > 1 && (s.Strict || isFixed && outcome.Wrote):
		return pgerr.New(pgerr.TooManyRows, "query returned more than one row")
	}
	return f.assignRow(s.targets, outcome.Columns, first)
}

// assignRow gives a row to one variable, or its fields to several. With no row, each field is NULL.
func (f *frame) assignRow(targets [][]string, columns []expr.Field, row []datum.Datum) error {
	if row == nil {
		row = make([]datum.Datum, len(columns))
	}
	value := rowValue(columns, row)
	if v, field, err := f.lookUp(targets[0]); err == nil && v.IsRow && field == "" {
		return f.assign(targets[0], value)
	}
	for i, names := range targets {
		if err := f.assign(names, value.field(i)); err != nil {
			return err
		}
	}
	return nil
}

// useCursor runs OPEN, FETCH, MOVE or CLOSE. A cursor is one of the session's, and its variable has its name.
func (f *frame) useCursor(s *statement) error {
	cursor, _, err := f.lookUp([]string{s.cursor})
	if err == nil && cursor.isNull() && s.kind == "open" {
		err = f.set(cursor, Scalar(datum.Text, datum.NewText(f.host.NewCursorName())))
	}
	if err != nil {
		return err
	}
	switch name := quote(cursor.Datum.Text()); {
	case cursor.isNull():
		err = pgerr.New(pgerr.NullValueNotAllowed, "cursor variable %q is null", s.cursor)
	case s.kind == "open":
		const scrollOption = 2
		scroll := cursor.declared.scroll
		if s.CursorOptions&scrollOption != 0 {
			scroll = "SCROLL "
		}
		_, err = f.runPrefixed(s, "DECLARE "+name+" "+scroll+"CURSOR FOR ", nil)
	case s.kind == "close":
		_, err = f.query(&Query{Text: "CLOSE " + name}, nil)
	default:
		err = f.fetch(s, name)
	}
	return err
}

func (f *frame) fetch(s *statement, cursor string) (err error) {
	count := datum.NewInt(min(s.HowMany, math.MaxInt32))
	if s.Expr != nil {
		if count, err = f.required(s.Expr, datum.Int4, "relative or absolute cursor position"); err != nil {
			return err
		}
	}
	text := fmt.Sprintf("FETCH %s %d FROM %s", []string{"FORWARD", "BACKWARD", "ABSOLUTE", "RELATIVE"}[s.Direction], count.Int(), cursor)
	var last []datum.Datum
	outcome, err := f.query(&Query{Text: text}, func(columns []expr.Field, row []datum.Datum) (bool, error) {
		last = rowValue(columns, row).clone().Row
		return true, nil
	})
	if err == nil && !s.IsMove {
		err = f.assignRow(s.targets, outcome.Columns, last)
	}
	return f.count(outcome.Rows, err)
}
