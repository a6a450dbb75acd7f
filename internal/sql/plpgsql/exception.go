package plpgsql

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// guarded runs a block that has handlers.
func (f *frame) guarded(s *statement) (to jump, _ error) {
	caught, err := f.host.Try(func() (err error) {
		to, err = f.runAll(s.body)
		return err
	})
	at := slices.IndexFunc(s.branches, func(handler *statement) bool { return caught != nil && handler.handles(caught.Code, err) })
	if at < 0 {
		return to, err
	}
	defer func(outer placedError) { f.handled = outer }(f.handled)
	f.handled = placedError{pgerr.From(f.withContext(caught)), err}
	f.failed = nil
	text := Type{Scalar: datum.Text.Type()}
	f.declare(s.Label, "sqlstate", text).Datum = datum.NewText(string(caught.Code))
	if err := f.set(f.declare(s.Label, "sqlerrm", text), Scalar(datum.Text, datum.NewText(caught.Message))); err != nil {
		return nil, err
	}
	return f.runAll(s.branches[at].body)
}

func (s *statement) handles(code pgerr.Code, err error) bool {
	return slices.ContainsFunc(s.Conditions, func(node wrapped[statement]) bool {
		_, condition := node.open()
		if condition.Condname == "others" {
			return code != pgerr.QueryCanceled && code != pgerr.AssertFailure && !isOurLimit(err)
		}
		codes := codesOf(condition.Condname)
		return slices.Contains(codes, code) || slices.Contains(codes, code[:2]+"000")
	})
}

// isOurLimit reports whether PostgreSQL might well have succeeded where err has come. A handler for OTHERS
// would then skip work that its author counts on, so only one that names the condition gets the error.
func isOurLimit(err error) bool { return !errors.Is(err, ErrRaised) && pgerr.From(err).IsOurLimit() }

// A placedError is an error with its context. Callers that know the original by its identity still find it.
type placedError struct {
	shown    *pgerr.Error
	original error
}

func (e placedError) Error() string   { return e.shown.Message }
func (e placedError) Unwrap() []error { return []error{e.shown, e.original} }

// maxContextBytes keeps a deep recursion from listing every call.
const maxContextBytes = 2000

// withContext says where in the program an error has come from.
func (f *frame) withContext(err error) error {
	failure, isShown := errors.AsType[*pgerr.Error](err)
	if !isShown || f.failed == nil || len(failure.Where) > maxContextBytes {
		return err
	}
	place := fmt.Sprintf("PL/pgSQL function %s line %d", f.program.name, f.failed.Lineno)
	if f.program.isSQL {
		place = fmt.Sprintf("SQL function %q", f.program.name)
	}
	shown := *failure
	shown.Position, shown.Where = 0, strings.TrimPrefix(shown.Where+"\n"+place, "\n")
	return placedError{&shown, err}
}

// severities has the levels of RAISE below EXCEPTION, by the parser's numbers.
var severities = map[int]string{14: "DEBUG", 15: "LOG", 17: "INFO", 18: "NOTICE", 19: "WARNING"}

func (f *frame) raise(s *statement) error {
	if s.Condname == "" && s.format == nil && len(s.Options) == 0 {
		if f.handled.shown == nil {
			return pgerr.New(pgerr.NoActiveHandler, "RAISE without parameters cannot be used outside an exception handler")
		}
		return f.handled
	}
	raised, err := f.describe(s)
	if err != nil {
		return err
	}
	condition, severity := string(raised.Code), severities[s.Level]
	switch codes := codesOf(condition); {
	case len(codes) > 0:
		raised.Code = codes[0]
	case condition != "":
		return pgerr.New(pgerr.UndefinedObject, "unrecognized exception condition %q", condition)
	case severity == "":
		raised.Code = pgerr.RaiseException
	case severity == "WARNING":
		raised.Code = pgerr.Warning
	default:
		raised.Code = pgerr.SuccessfulCompletion
	}
	if s.format == nil {
		raised.Message = cmp.Or(raised.Message, condition, string(raised.Code))
	}
	if severity == "" {
		return placedError{raised, ErrRaised}
	}
	f.host.Notice(severity, raised)
	return nil
}

// ErrRaised is in each error that a program has made up. Its code says nothing of the transaction.
var ErrRaised = errors.New("plpgsql: raised")

// describe computes the message and the options of a RAISE. The code is still the name of a condition.
func (f *frame) describe(s *statement) (*pgerr.Error, error) {
	raised := &pgerr.Error{Code: pgerr.Code(s.Condname)}
	if s.format != nil {
		var message strings.Builder
		for rest, params := *s.format, s.Params; rest != ""; {
			text, after, found := strings.Cut(rest, "%")
			message.WriteString(text)
			rest = after
			if strings.HasPrefix(rest, "%") {
				message.WriteByte('%')
				rest = rest[1:]
			} else if found {
				value, err := f.printed(params[0])
				if err != nil {
					return nil, err
				}
				message.WriteString(value)
				params = params[1:]
			}
		}
		raised.Message = message.String()
	}
	fields := []*string{(*string)(&raised.Code), &raised.Message, &raised.Detail, &raised.Hint, &raised.Column, &raised.Constraint, nil, &raised.Table, nil}
	for _, node := range s.Options {
		_, option := node.open()
		value, err := f.required(option.Expr, datum.Text, "RAISE statement option")
		switch field := fields[option.Kind]; {
		case err != nil:
			return nil, err
		case field == nil:
			return nil, pgerr.Unsupported("RAISE with DATATYPE or SCHEMA")
		case *field != "":
			return nil, pgerr.New(pgerr.SyntaxError, "RAISE option already specified")
		default:
			*field = value.Text()
		}
	}
	return raised, nil
}

// printed returns the value of an expression as a client would see it.
func (f *frame) printed(q *Query) (string, error) {
	switch value, err := f.value(q); {
	case err != nil || value.isNull():
		return "<NULL>", err
	case value.Scalar == datum.UncertainArray:
		return "", bind.ErrShifted
	case value.IsRow:
		return expr.FormatRecord(f.env, value.Fields, value.Row).Text(), nil
	default:
		if err := f.env.Reserve(datum.MaxTextBytes(value.Scalar, value.Datum)); err != nil {
			return "", err
		}
		return string(datum.AppendText(nil, value.Scalar, value.Datum, f.env.Zone)), nil
	}
}

func (f *frame) assert(s *statement) error {
	if holds, err := f.holds(s.Cond); holds || err != nil {
		return err
	}
	var message datum.Datum
	if s.Expr != nil {
		var err error
		if message, err = f.valueAs(s.Expr, datum.Text); err != nil {
			return err
		}
	}
	return pgerr.New(pgerr.AssertFailure, "%s", cmp.Or(message.Text(), "assertion failed"))
}

// diagnostics runs GET DIAGNOSTICS.
func (f *frame) diagnostics(s *statement) error {
	if s.IsStacked && f.handled.shown == nil {
		return pgerr.New(pgerr.NoActiveHandler, "GET STACKED DIAGNOSTICS cannot be used outside an exception handler")
	}
	e := cmp.Or(f.handled.shown, new(pgerr.Error))
	texts := map[string]string{
		"RETURNED_SQLSTATE": string(e.Code), "MESSAGE_TEXT": e.Message, "PG_EXCEPTION_DETAIL": e.Detail, "PG_EXCEPTION_HINT": e.Hint,
		"PG_EXCEPTION_CONTEXT": e.Where, "TABLE_NAME": e.Table, "COLUMN_NAME": e.Column, "CONSTRAINT_NAME": e.Constraint,
	}
	for _, node := range s.Items {
		_, item := node.open()
		text, isText := texts[item.Kind]
		value := Scalar(datum.Text, datum.NewText(text))
		if item.Kind == "ROW_COUNT" {
			value = Scalar(datum.Int8, datum.NewInt(f.rowCount))
		} else if !isText {
			return pgerr.Unsupported("the item %s of GET DIAGNOSTICS", item.Kind)
		}
		if err := f.assign(item.names, value); err != nil {
			return err
		}
	}
	return nil
}
