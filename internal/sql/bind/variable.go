package bind

import (
	"encoding/binary"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Variables are the names that a statement of a routine may use besides those of columns. Each stands for parameters.
type Variables struct {
	List     []Variable // the innermost first
	Conflict Conflict
	Pins     Pins // of the statement
}

// A Conflict says what a name means that is both a variable's and a column's.
type Conflict uint8

// The choices of #variable_conflict.
const (
	Ambiguous Conflict = iota
	UseVariable
	UseColumn
)

// A Variable takes the next parameter of its statement. A row takes one that says whether it is NULL, and then one for each field.
type Variable struct {
	Label, Name string // the label is that of its block; a routine's arguments also have names such as $1
	Type        datum.Type
	IsRow       bool
	Fields      []expr.Field // nil for a record that has not been assigned
	Collation   string
	HasElements bool // known only in a statement with an array that IsShifted
}

// Types returns those of the parameters.
func (v *Variables) Types() (types []datum.Type) {
	for _, variable := range v.List {
		if variable.IsRow {
			types = append(types, boolType)
		} else {
			types = append(types, variable.Type)
		}
		for _, field := range variable.Fields {
			types = append(types, field.Type)
		}
	}
	return types
}

// AppendKey appends all that a plan depends on.
func (v *Variables) AppendKey(key []byte) []byte {
	key = append(key, byte(v.Conflict))
	if v.Pins.isStored {
		key = append(key, 1)
	}
	for _, id := range v.Pins.routines {
		key = binary.AppendUvarint(key, uint64(id))
	}
	key = append(append(append(key, 0), v.Pins.marks...), 0)
	for _, variable := range v.List {
		key = append(append(key, variable.Label...), 0, 0)
		if variable.HasElements {
			key[len(key)-1] = 1
		}
		key = appendField(key, expr.Field{Name: variable.Name, Type: variable.Type, Fields: variable.Fields, Collation: variable.Collation}) // only a row has no type
	}
	return key
}

func appendField(key []byte, f expr.Field) []byte {
	key = binary.AppendUvarint(append(append(key, f.Name...), 0), uint64(f.Type.OID()))
	key = binary.AppendUvarint(binary.AppendVarint(key, int64(f.Type.Mod)), uint64(len(f.Fields)))
	key = binary.AppendUvarint(append(append(key, f.Collation...), 0), uint64(f.Origin.Table))
	for _, field := range f.Fields {
		key = appendField(key, field)
	}
	return key
}

// A place is a variable and its first parameter, with what is left of the name that has found it.
type place struct {
	*Variable
	param int
	rest  []string
}

// find looks a dotted name up. v may be nil.
func (v *Variables) find(names []string) (found place, ok bool) {
	for i := 0; v != nil && i < len(v.List); i++ {
		found.Variable, found.rest = &v.List[i], names[1:]
		ok = found.Name == names[0]
		if !ok || len(names) > 1 && !found.IsRow {
			ok, found.rest = len(names) > 1 && found.Label == names[0] && found.Name == names[1], names[min(2, len(names)):]
		}
		if ok && (len(found.rest) == 0 || len(found.rest) == 1 && found.IsRow) {
			return found, true
		}
		found.param += 1 + len(found.Fields)
	}
	return place{}, false
}

// isWholeRow reports whether the name is that of a row, with or without a star.
func (p place) isWholeRow() bool { return p.IsRow && (len(p.rest) == 0 || p.rest[0] == "") }

func (b *Binder) fieldsAt(p place) (columns []Column) {
	for i, field := range p.Fields {
		columns = append(columns, Column{Name: field.Name, Type: field.Type, Collation: field.Collation, Origin: field.Origin, Merged: b.fieldAt(p, i)})
	}
	return columns
}

func (b *Binder) fieldAt(p place, i int) *expr.Expr {
	return b.withCollation(b.withFields(b.typedParam(p.param+1+i), p.Fields[i].Fields), p.Fields[i].Collation)
}

// withCollation notes that of a new node, if it is of strings.
func (b *Binder) withCollation(e *expr.Expr, name string) *expr.Expr {
	if name != "" && e.Type.Elem().IsString() {
		if b.collated == nil {
			b.collated = map[*expr.Expr]string{}
		}
		b.collated[e] = name
	}
	return e
}

func (b *Binder) variable(p place) (*expr.Expr, error) {
	switch {
	case !p.IsRow:
		return b.withCollation(b.typedParam(p.param), p.Collation), nil
	case p.isWholeRow():
		row := b.record(b.fieldsAt(p), b.typedParam(p.param))
		if b.collated != nil {
			b.collated[row] = "" // it is typed as text, but takes no collation from its fields
		}
		return row, nil
	case p.Fields == nil:
		return nil, ErrUnassigned(p.Name)
	}
	at := slices.IndexFunc(p.Fields, func(f expr.Field) bool { return f.Name == p.rest[0] })
	if at < 0 {
		return nil, missingField(ColumnsOf(p.Fields), p.rest[0], ErrNoField(p.Name, p.rest[0]))
	}
	b.Meaning.addPlaces(columnOf(p.Fields[at])) // a trigger's condition follows a rename
	return b.fieldAt(p, at), nil
}

// ErrUnassigned refuses a field of a record that has no structure yet.
func ErrUnassigned(record string) error {
	return pgerr.New(pgerr.NotInPrerequisiteState, "record %q is not assigned yet", record)
}

// ErrNoField refuses a field that a record lacks.
func ErrNoField(record, field string) error {
	return pgerr.New(pgerr.UndefinedColumn, "record %q has no field %q", record, field)
}

// columnOrVariable binds a name.
func (s clauseBinder) columnOrVariable(ref *pg.ColumnRef) (*expr.Expr, error) {
	column, err := s.column(ref)
	if s.Variables == nil {
		return column, err
	}
	names := syntax.Names(ref.Fields)
	found, isVariable := s.Variables.find(names)
	switch isColumn := !pgerr.Is(err, pgerr.UndefinedColumn) && !pgerr.Is(err, pgerr.UndefinedTable); {
	case !isVariable, isColumn && s.Variables.Conflict == UseColumn, expr.Interrupted(err):
		return column, err
	case isColumn && s.Variables.Conflict == Ambiguous:
		return nil, pgerr.New(pgerr.AmbiguousColumn, "column reference %q is ambiguous", strings.Join(names, ".")).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column.")
	}
	return s.variable(found)
}

// rowVariable returns the row that a node names as a whole, unless a relation or a column has that name.
func (s clauseBinder) rowVariable(ref *pg.ColumnRef) (place, bool) {
	if s.Variables == nil || ref == nil {
		return place{}, false
	}
	names := syntax.Names(ref.Fields)
	for scope := range s.scopes {
		if scope.Find(names[0]) >= 0 || len(names) == 1 && scope.HasColumn(names[0]) {
			return place{}, false
		}
	}
	found, ok := s.Variables.find(names)
	return found, ok && found.isWholeRow()
}

// compareWhole binds an equality of two row variables, or returns nil. Unlike rows that are spelled out, those count NULLs as equal.
func (s clauseBinder) compareWhole(n *pg.A_Expr) (*expr.Expr, error) {
	left, isLeft := s.rowVariable(n.Lexpr.GetColumnRef())
	right, isRight := s.rowVariable(n.Rexpr.GetColumnRef())
	if !isLeft || !isRight {
		_, compares := expr.ComparisonNamed(BuiltinName(n.Name)) // as IN does
		if isLeft != isRight && (compares || n.Rexpr.GetList() != nil) && n.Kind != pg.A_Expr_Kind_AEXPR_DISTINCT && n.Kind != pg.A_Expr_Kind_AEXPR_NOT_DISTINCT {
			return nil, pgerr.Unsupported("this comparison of a whole row").WithHint("Use IS DISTINCT FROM, or name its fields.")
		}
		return nil, nil
	}
	sides := [2][]*expr.Expr{}
	for i, side := range []place{left, right} {
		sides[i] = append(sides[i], s.typedParam(side.param))
		for at := range side.Fields {
			sides[i] = append(sides[i], s.fieldAt(side, at))
		}
		if err := s.RefuseRecords("a field of a row that is compared", sides[i]...); err != nil {
			return nil, err
		}
	}
	differ, err := s.CompareRows(expr.Distinct, sides[0], sides[1])
	switch symbol := BuiltinName(n.Name); {
	case err != nil, n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT:
		return differ, err
	case n.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		return expr.NewNot(differ), nil
	case n.Kind == pg.A_Expr_Kind_AEXPR_OP && (symbol == "=" || symbol == "<>"):
		return nullIf(expr.NewOr(sides[0][0], sides[1][0]), negateIf(symbol == "=", differ)), nil
	}
	return nil, pgerr.Unsupported("this operator on whole rows")
}

func nullIf(condition, value *expr.Expr) *expr.Expr {
	return &expr.Expr{Op: expr.Case, Type: value.Type, Args: []*expr.Expr{condition, expr.NewConst(datum.Null, value.Type), value}}
}

// Spread replaces each item such as NEW.* in a list by the row's fields.
func (b *Binder) Spread(list []*pg.Node, s Scope) (spread []*pg.Node) {
	if b.Variables == nil {
		return list
	}
	for _, n := range list {
		ref := n.GetColumnRef()
		if of := n.GetAIndirection().GetArg(); of.GetColumnRef() != nil || of.GetParamRef() != nil {
			if fields := (clauseBinder{Binder: b, scope: s}).spreadRecord(n); fields != nil {
				spread = append(spread, fields...)
				continue
			}
		}
		row, ok := clauseBinder{Binder: b, scope: s}.rowVariable(ref)
		if !ok || !isStar(ref) || len(row.Fields) == 0 {
			spread = append(spread, n)
			continue
		}
		for _, field := range row.Fields {
			spread = append(spread, pg.MakeColumnRefNode(append(slices.Clone(ref.Fields[:len(ref.Fields)-1]), pg.MakeStrNode(field.Name)), ref.Location))
		}
	}
	return spread
}
