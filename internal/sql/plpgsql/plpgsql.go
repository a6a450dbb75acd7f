// Package plpgsql runs the bodies of routines: those in PL/pgSQL, and those in SQL, which are a special case.
//
// PostgreSQL's own parser makes a Program of a body (parse.go). An interpreter walks it (run.go), and has its
// Host run every expression and SQL statement, with the variables that it names as parameters.
//
// Invariants:
//
//   - A Program is immutable and knows no schema, so sessions share it.
//   - A variable owns its value's memory, which is charged to the Host's Env.
//   - Every step of a program is counted there too, so any loop can be cancelled.
package plpgsql

import (
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Host is the session in which a program runs.
type Host interface {
	Env() *expr.Env
	// Run runs a statement, and passes its rows to a visitor until that has had enough.
	Run(q *Query, variables *bind.Variables, args []datum.Datum, visit Visitor) (Outcome, error)
	// Type resolves the name of a type, which may be that of a table.
	Type(name string) (Type, error)
	// CheckCurrent comes when a value has lost something to fit a type. It fails if that may be a table's or a column's, from before another widened it.
	CheckCurrent(t Type) error
	// Try runs a part of the program. If that fails in a way that can be handled, it undoes its effects, and returns the error as caught.
	Try(part func() error) (caught *pgerr.Error, _ error)
	Notice(severity string, notice *pgerr.Error)
	NewCursorName() string
}

// A Role says what a Query is to the routine that runs it.
type Role uint8

// The roles.
const (
	Plain         Role = iota
	FetchesAhead       // a loop's query, whose rows are computed in batches
	NonAtomicCall      // a CALL or a DO that inherits Call.IsNonAtomic
)

// A Visitor takes a row, which is valid only during the call.
type Visitor func(columns []expr.Field, row []datum.Datum) (more bool, _ error)

// An Outcome is what a statement has done.
type Outcome struct {
	Columns []expr.Field // nil if it returns no rows
	Rows    int64        // that it has written, or else returned
	Counted bool         // it is a query or a write
	Wrote   bool         // it is a write
}

// A Type is that of a value or of a row. A row without fields is a record, which takes those of whatever is assigned to it.
type Type struct {
	Scalar datum.Type
	IsRow  bool
	Fields []expr.Field

	Collation string // of a variable that is no row
}

// A Value is a datum, or the fields of a row. A row that is nil is NULL.
type Value struct {
	Type
	Datum datum.Datum
	Row   []datum.Datum
}

// Scalar returns a value of a kind.
func Scalar(kind datum.Kind, d datum.Datum) Value {
	return Value{Type: Type{Scalar: kind.Type()}, Datum: d}
}

// An Argument is a variable that a call begins with.
type Argument struct {
	Name     string
	Number   int  // unless it is 0, it is also called $1, $2 and so on
	IsOutput bool // it is a part of the result
	Type     Type
	Value    Value // which is converted to Type
}

// A Call is one run of a program.
type Call struct {
	Arguments []Argument
	Result    Type
	IsSet     bool
	Collation string // of its arguments, and of the variables that have no other
	// IsNonAtomic says that PostgreSQL would let the routine commit, and so has its loops fetch one row at a time.
	IsNonAtomic bool
	// Emit takes the result, or each row of a set. A row that is NULL as a whole is nil.
	Emit func(row []datum.Datum) error
}

// Holds reports whether a stored condition is true of some arguments, which have their types already.
func Holds(host Host, condition *catalog.Source, given []Argument) (truth bool, _ error) {
	args := arguments{Variables: bind.Variables{Pins: bind.PinTo(condition.Uses)}}
	for _, arg := range given {
		args.add("", arg.Name, arg.Value)
	}
	_, err := host.Run(&Query{Text: "SELECT " + condition.Text}, &args.Variables, args.values, func(_ []expr.Field, row []datum.Datum) (bool, error) {
		truth = row[0].Bool()
		return true, nil
	})
	return truth && err == nil, err
}
