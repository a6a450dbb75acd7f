package pgcatalog

import (
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

//go:embed tables.txt
var tableDeclarations string

// A table is one declaration in tables.txt.
type table struct {
	name     string
	oid      uint32
	columns  []plan.Column // the last is tableoid, unless oid is 0
	defaults row
}

var tables = sync.OnceValue(func() (all []*table) {
	paragraphs := strings.Split(tableDeclarations, "\n\n")
	for _, paragraph := range paragraphs[1:] { // the first is a comment
		heading, list, _ := strings.Cut(paragraph, ":")
		name, number, _ := strings.Cut(heading, " ")
		oid, _ := strconv.Atoi(number)
		t := &table{name: name, oid: uint32(oid)}
		t.columns, t.defaults = declaredColumns(list + choose(oid == 0, "", ", tableoid oid="+number))
		all = append(all, t)
	}
	return all
})

var columnDeclaration = regexp.MustCompile(`(\w+) ([\w\[\]]+)(\?|=[^,\s]+)?`)

func declaredColumns(list string) (columns []plan.Column, defaults row) {
	for _, match := range columnDeclaration.FindAllStringSubmatch(list, -1) {
		t := declaredType(match[2])
		columns, defaults = append(columns, plan.Column{Name: match[1], Type: t}), append(defaults, declaredDefault(t, match[3]))
	}
	return columns, defaults
}

func declaredType(name string) datum.Type {
	if vector, ok := datum.VectorNamed(name); ok {
		return vector
	}
	scalar, isArray := strings.CutSuffix(name, "[]")
	kind, ok := datum.KindNamed(scalar)
	if !ok {
		panic("pgcatalog: a declaration has the unknown type " + name)
	}
	return datum.Type{Kind: kind, Array: isArray}
}

func declaredDefault(t datum.Type, suffix string) datum.Datum {
	text, given := strings.CutPrefix(suffix, "=")
	switch {
	case suffix == "?":
		return datum.Null
	case t.Array:
		return datum.NewArray(nil)
	case !given && !t.IsString():
		text = "0"
	}
	value, err := datum.ParseText(t, text, nil)
	if err != nil {
		panic(err)
	}
	return value
}

// A writer gathers the rows of a table, or passes them on.
type writer struct {
	table *table
	env   *expr.Env
	rows  []row
	count int // of the rows so far
	err   error

	bytes, maxBytes int // of the rows that it has gathered; 0 for no limit

	yield  func(row) bool // if set, it gets the rows that have the values in the keys, and none is kept
	keys   []int
	values row
}

// rowWork is what it costs to make a row, in the units of expr.Meter.
const rowWork = 1000

// columns returns a function that adds a row, given the values of the named columns. See valueOf for their types.
func (w *writer) columns(names string) func(values ...any) {
	var positions []int
	for name := range strings.FieldsSeq(names) {
		positions = append(positions, slices.IndexFunc(w.table.columns, func(c plan.Column) bool { return c.Name == name }))
	}
	return func(values ...any) {
		if w.err == nil {
			w.err = w.env.Step(rowWork)
		}
		if w.err == nil && w.yield == nil {
			w.err = w.reserveRow()
		}
		if w.err != nil {
			return
		}
		added := slices.Clone(w.table.defaults)
		for i, position := range positions {
			added[position] = valueOf(values[i])
		}
		w.count++
		if w.yield != nil {
			w.pass(added)
		} else {
			w.rows = append(w.rows, added)
		}
	}
}

func (w *writer) reserveRow() error {
	bytes := len(w.table.defaults) * datum.Null.Size()
	if w.maxBytes > 0 && w.bytes+bytes > w.maxBytes {
		return errEnough
	}
	err := w.env.Reserve(bytes)
	if w.maxBytes > 0 && pgerr.Is(err, pgerr.OutOfMemory) { // others have taken it meanwhile
		return errEnough
	}
	w.bytes += bytes
	return err
}

// valueOf converts a Go value. A nil slice is NULL.
func valueOf(value any) datum.Datum {
	switch v := value.(type) {
	case nil:
		return datum.Null
	case datum.Datum:
		return v
	case bool:
		return datum.NewBool(v)
	case string:
		return datum.NewText(v)
	case int:
		return datum.NewInt(int64(v))
	case int64:
		return datum.NewInt(v)
	case uint32:
		return datum.NewInt(int64(v))
	case []int:
		return arrayOf(v)
	case []uint32:
		return arrayOf(v)
	case []string:
		return arrayOf(v)
	}
	panic(fmt.Sprintf("pgcatalog: no SQL value for a %T", value))
}

func arrayOf[T any](items []T) datum.Datum {
	if items == nil {
		return datum.Null
	}
	elements := make(row, len(items))
	for i, item := range items {
		elements[i] = valueOf(item)
	}
	return datum.NewArray(elements)
}

// orNull returns nil for the zero value.
func orNull[T comparable](value T) any {
	var zero T
	if value == zero {
		return nil
	}
	return value
}

// choose is the conditional operator.
func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}
