package catalog

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"net/url"
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Routine is one overload of a function or a procedure. Its object's Name is its Key. The body
// is text, and its names mean what they mean when it runs, unless it is Bound. Routines exist since wire.V6.
type Routine struct {
	Name      string
	Params    []Param `json:",omitempty"`
	Result    RoutineType
	Set       bool `json:",omitzero"` // it returns any number of rows
	Procedure bool `json:",omitzero"`

	Language, Body string
	// A Bound body was written as RETURN. It is a Source, which uses BodyUses.
	Bound    bool      `json:",omitzero"`
	BodyUses []TableID `json:",omitempty"`
	// Inline is the expression that an immutable function returns, if it does nothing else.
	Inline string `json:",omitzero"`
	// Overloaded counts the new routines that may have taken over a call in Inline, and the changes of a parameter's default.
	Overloaded uint32 `json:",omitzero"`

	Volatility expr.Volatility
	Strict     bool     `json:",omitzero"`
	Definer    bool     `json:",omitzero"`  // it runs with its owner's privileges
	Settings   []string `json:",omitempty"` // as name=value; they hold during a call

	// Unless it is Private, anybody may call it. Otherwise its owner and these roles may.
	Private   bool     `json:",omitzero"`
	Executors []uint32 `json:",omitempty"`

	// These only inform PostgreSQL's planner, and are kept for a dump.
	Leakproof  bool    `json:",omitzero"`
	Parallel   string  `json:",omitzero"`
	Cost, Rows float64 `json:",omitzero"`
}

// The languages.
const (
	SQL     = "sql"
	PLpgSQL = "plpgsql"
)

// A Param is a parameter of a routine, or a column of its RETURNS TABLE.
type Param struct {
	Name    string `json:",omitzero"`
	Mode    ParamMode
	Type    RoutineType
	Default *Source `json:",omitempty"`
}

// A ParamMode is a letter of pg_proc.proargmodes.
type ParamMode string

// The modes.
const (
	In          ParamMode = "i"
	Out         ParamMode = "o"
	InOut       ParamMode = "b"
	Variadic    ParamMode = "v"
	TableColumn ParamMode = "t"
)

// IsInput reports whether a caller gives the parameter a value.
func (p Param) IsInput() bool { return p.Mode != Out && p.Mode != TableColumn }

// IsOutput reports whether the parameter is a part of the result.
func (p Param) IsOutput() bool { return p.Mode != In && p.Mode != Variadic }

// A Source is an expression that is kept as text, with the enums and the routines that it names. Those are qualified.
type Source struct {
	Text string
	Uses []TableID `json:",omitempty"`
}

// A RoutineType is what a routine takes or returns. One of its fields is set.
type RoutineType struct {
	Scalar *datum.Type `json:",omitempty"`
	Row    TableID     `json:",omitzero"` // of a table or a view
	Rows   TableID     `json:",omitzero"` // an array of a composite type, which only an input can have; since wire.V7
	Pseudo string      `json:",omitzero"` // a key of PseudoTypes
}

// The pseudo-types.
const (
	RecordType  = "record"
	TriggerType = "trigger"
	AnyElement  = "anyelement"
	AnyArray    = "anyarray"
)

// PseudoTypes has their OIDs.
var PseudoTypes = map[string]uint32{RecordType: 2249, TriggerType: 2279, AnyElement: 2283, AnyArray: 2277}

// FirstRowArrayOID is added to the id of a composite type, for the OID of its arrays.
const FirstRowArrayOID = 13 << 27

// OID identifies the type.
func (t RoutineType) OID() uint32 {
	if t.Scalar != nil {
		return t.Scalar.OID()
	} else if t.Rows != 0 {
		return FirstRowArrayOID + uint32(t.Rows)
	}
	return max(uint32(t.Row), PseudoTypes[t.Pseudo])
}

// ValueType returns the type that an expression has for t. A row is text, in the format of a record.
func (s *Schema) ValueType(t RoutineType) datum.Type {
	switch {
	case t.Scalar != nil:
		return s.Link(*t.Scalar)
	case t.Rows != 0:
		return datum.RowType(uint32(t.Rows)).ArrayOf()
	case t.Pseudo == AnyElement:
		return expr.AnyElement
	case t.Pseudo == AnyArray:
		return expr.AnyArray
	}
	return datum.Text.Type()
}

// Inputs returns the parameters that tell the routine from its overloads.
func (r *Routine) Inputs() []Param {
	return slices.DeleteFunc(slices.Clone(r.Params), func(p Param) bool { return !p.IsInput() })
}

// Outputs returns the parameters that make up its result.
func (r *Routine) Outputs() []Param {
	return slices.DeleteFunc(slices.Clone(r.Params), func(p Param) bool { return !p.IsOutput() })
}

// Key returns a name that differs between overloads, and outlasts the renaming of a type.
func (r *Routine) Key() string {
	var oids []uint32
	for _, p := range r.Inputs() {
		oids = append(oids, p.Type.OID())
	}
	return fmt.Sprint("function ", r.Name, oids)
}

// Overloads returns the routines of a name, in every namespace, by id.
func (s *Schema) Overloads(name string) (overloads []*Table) {
	for _, id := range s.routines[name] {
		overloads = append(overloads, s.tables[id])
	}
	return overloads
}

// Routines returns every routine, by id.
func (s *Schema) Routines() []*Table {
	return slices.DeleteFunc(s.Objects(), func(t *Table) bool { return t.Routine == nil })
}

// listRoutine adds an object to its overloads or removes it, if it is a routine. Other versions share the lists.
func (s *Schema) listRoutine(t *Table, present bool) {
	if t.Routine == nil {
		return
	}
	ids := slices.DeleteFunc(slices.Clone(s.routines[t.Routine.Name]), func(id TableID) bool { return id == t.ID })
	if present {
		ids = append(ids, t.ID)
		slices.Sort(ids)
	}
	s.routines[t.Routine.Name] = ids
	if len(ids) == 0 {
		delete(s.routines, t.Routine.Name)
	}
}

// MayExecute reports whether a role may call a routine.
func (s *Schema) MayExecute(role *Role, t *Table) bool {
	return !t.Routine.Private || s.Owns(role, t) || slices.ContainsFunc(t.Routine.Executors, func(id uint32) bool { return s.IsMember(role, id) })
}

// CheckExecute returns an error unless a role may call a routine.
func (s *Schema) CheckExecute(role *Role, t *Table) error {
	if s.MayExecute(role, t) {
		return nil
	}
	return pgerr.New(pgerr.InsufficientPrivilege, "permission denied for %s %s", strings.ToLower(t.Keyword()), t.Routine.Name)
}

// CheckCalls is CheckExecute for the routines of a new check or index.
func (s *Schema) CheckCalls(role *Role, calls []TableID) (err error) {
	for _, id := range calls {
		err = cmp.Or(err, s.CheckExecute(role, s.tables[id]))
	}
	return err
}

// CopiesComputed returns the routines whose copies are computed for a statement that inserts into t, or assigns some columns.
func (s *Schema) CopiesComputed(t *Table, inserts bool, assigns []int) (routines []*Table) {
	var ids []TableID
	for _, check := range t.Checks {
		if inserts || len(assigns) > 0 {
			ids = append(ids, CallsOf(check.Expr)...)
		}
	}
	isAssigned := func(slot int) bool { return slices.Contains(assigns, slot) }
	for _, ix := range t.Indexes {
		if calls := ix.Calls(); calls != nil && (inserts || slices.ContainsFunc(ix.Columns(), isAssigned)) {
			ids = append(ids, calls...)
		}
	}
	for _, id := range ids {
		if routine := s.tables[id]; routine != nil { // a large change is installed over several versions
			routines = append(routines, routine)
		}
	}
	return routines
}

// Uses returns the ids of the objects that a routine's signature needs.
func (r *Routine) Uses() (ids []TableID) {
	for _, p := range append([]Param{{Type: r.Result}}, r.Params...) {
		if row := cmp.Or(p.Type.Row, p.Type.Rows); row != 0 {
			ids = append(ids, row)
		} else if t := p.Type.Scalar; t != nil && t.Enum != nil {
			ids = append(ids, TableID(t.Enum.ID))
		}
		if p.Default != nil {
			ids = append(ids, p.Default.Uses...)
		}
	}
	return ids
}

// CallsOf returns the routines that a stored expression calls, or has a copy of.
func CallsOf(e *expr.Expr) (ids []TableID) {
	e.Walk(func(node *expr.Expr) bool {
		if id, _ := node.Routine(); id != 0 {
			ids = append(ids, TableID(id))
		}
		return true
	})
	return ids
}

// Calls returns the routines that an index has a copy of.
func (ix *Index) Calls() []TableID {
	ids := CallsOf(ix.Predicate)
	for _, key := range ix.Keys {
		ids = append(ids, CallsOf(key.Expr)...)
	}
	return ids
}

// RoutineUses returns the routines that an object, which may be nil, depends on; and what its triggers or its signature do.
func (t *Table) RoutineUses() (ids []TableID) {
	if t == nil {
		return nil
	}
	t.visitExprs(func(e **expr.Expr) { ids = append(ids, CallsOf(*e)...) })
	for _, trigger := range t.Triggers {
		ids = append(ids, trigger.Uses()...)
	}
	if view := t.Query(); view != nil {
		ids = append(ids, view.Routines...)
	}
	if t.Routine != nil {
		ids = slices.Concat(ids, t.Routine.Uses(), t.Routine.BodyUses)
	}
	if t.Alteration != nil {
		ids = append(ids, t.Alteration.Target.RoutineUses()...)
	}
	return ids
}

// A Namer writes the name of an object as some session must. local is the part after its namespace.
type Namer func(t *Table, local string) string

// FullNamer is the Namer that suits any session.
func (s *Schema) FullNamer(t *Table, local string) string { return s.Qualified(t.Sibling(local)) }

// Respell replaces the last part of some spelling of an object's name.
func Respell(spelled string, t *Table, local string) string {
	return strings.TrimSuffix(spelled, expr.QuoteIdentifier(t.Name)) + expr.QuoteIdentifier(local)
}

// BareNamer is the Namer for messages.
func BareNamer(_ *Table, local string) string { return expr.QuoteIdentifier(local) }

// TypeName returns the name of a type.
func (s *Schema) TypeName(t RoutineType, name Namer) string {
	id, suffix := t.Row, ""
	switch {
	case t.Pseudo != "":
		return t.Pseudo
	case t.Rows != 0:
		id, suffix = t.Rows, "[]"
	case t.Scalar != nil && t.Scalar.Enum == nil:
		return t.Scalar.String()
	case t.Scalar != nil && t.Scalar.Array:
		suffix = "[]"
		fallthrough
	case t.Scalar != nil:
		id = TableID(t.Scalar.Enum.ID)
	}
	if object := s.tables[id]; object != nil {
		return name(object, object.Name) + suffix
	}
	return "???" // a large change is installed over several versions
}

// Arguments prints a routine's parameters as CREATE FUNCTION takes them.
func (s *Schema) Arguments(r *Routine, name Namer, defaults bool) string {
	modes := map[ParamMode]string{Out: "OUT ", InOut: "INOUT ", Variadic: "VARIADIC "}
	if r.Procedure {
		modes[In] = "IN "
	}
	var list []string
	for _, p := range r.Params {
		text := modes[p.Mode]
		if p.Name != "" {
			text += expr.QuoteIdentifier(p.Name) + " "
		}
		text += s.TypeName(p.Type, name)
		if defaults && p.Default != nil {
			text += " DEFAULT " + p.Default.Text
		}
		if p.Mode != TableColumn {
			list = append(list, text)
		}
	}
	return strings.Join(list, ", ")
}

// Returns prints what follows RETURNS.
func (s *Schema) Returns(r *Routine, name Namer) string {
	var columns []string
	for _, p := range r.Params {
		if p.Mode == TableColumn {
			columns = append(columns, expr.QuoteIdentifier(p.Name)+" "+s.TypeName(p.Type, name))
		}
	}
	switch {
	case columns != nil:
		return "TABLE(" + strings.Join(columns, ", ") + ")"
	case r.Set:
		return "SETOF " + s.TypeName(r.Result, name)
	}
	return s.TypeName(r.Result, name)
}

// Signature names one overload, as DROP FUNCTION does.
func (s *Schema) Signature(t *Table, name Namer) string {
	var types []string
	for _, p := range t.Routine.Inputs() {
		types = append(types, s.TypeName(p.Type, name))
	}
	return name(t, t.Routine.Name) + "(" + strings.Join(types, ",") + ")"
}

// Mark names a routine in Path.Unseen. It is no part of any list of other marks.
func (s *Schema) Mark(t *Table) string {
	return "<" + url.PathEscape(s.Signature(t, s.FullNamer)) + ">"
}

// RoutineDefinition returns the statement that makes a routine again.
func (s *Schema) RoutineDefinition(t *Table, name Namer) string {
	quote := "$" + strings.ToLower(t.Keyword())
	for strings.Contains(t.Routine.Body, quote) {
		quote += "x"
	}
	return s.routineHead(t, name) + "AS " + quote + "$" + t.Routine.Body + quote + "$\n"
}

// BoundDefinition is RoutineDefinition with a Bound body as RETURN, which needs all that the body uses.
func (s *Schema) BoundDefinition(t *Table, name Namer) string {
	return s.routineHead(t, name) + "RETURN " + strings.TrimPrefix(t.Routine.Body, "SELECT ")
}

func (s *Schema) routineHead(t *Table, name Namer) string {
	r := t.Routine
	text := fmt.Sprintf("CREATE OR REPLACE %s %s(%s)\n", t.Keyword(), name(t, r.Name), s.Arguments(r, name, true))
	if !r.Procedure {
		text += " RETURNS " + s.Returns(r, name) + "\n"
	}
	text += " LANGUAGE " + r.Language + "\n"
	for _, option := range []struct {
		has  bool
		text string
	}{
		{r.Volatility == expr.Immutable, "IMMUTABLE"}, {r.Volatility == expr.Stable, "STABLE"}, {r.Parallel != "", "PARALLEL " + strings.ToUpper(r.Parallel)},
		{r.Strict, "STRICT"}, {r.Definer, "SECURITY DEFINER"}, {r.Leakproof, "LEAKPROOF"},
		{r.Cost != 0, fmt.Sprint("COST ", r.Cost)}, {r.Rows != 0, fmt.Sprint("ROWS ", r.Rows)},
	} {
		if option.has {
			text += " " + option.text
		}
	}
	text = strings.TrimSuffix(text, "\n") + "\n"
	for _, setting := range r.Settings {
		name, value, _ := strings.Cut(setting, "=")
		if name != "search_path" || value == `""` { // that is a list of names already
			value = expr.QuoteLiteral(strings.TrimPrefix(value, `""`))
		}
		text += " SET " + expr.QuoteIdentifier(name) + " TO " + value + "\n"
	}
	return text
}

// Label names an object in a message.
func (t *Table) Label() string {
	if t.Routine != nil {
		return "function " + t.Routine.Name
	}
	return t.Name
}

// Edition changes with the values of a function that can be inlined.
func (r *Routine) Edition() uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, r.Strict, r.Inline)) + r.Overloaded
}

// staleCopy returns the name of a function whose body an expression has a copy of, and which has been changed or dropped since; or "".
func (s *Schema) staleCopy(e *expr.Expr) (stale string) {
	e.Walk(func(node *expr.Expr) bool {
		if id, name := node.Routine(); id != 0 {
			if t := s.tables[TableID(id)]; t == nil || t.Routine.Edition() != node.Edition() || !strings.HasSuffix(name, expr.QuoteIdentifier(t.Routine.Name)) {
				stale = name
			}
		}
		return true
	})
	return stale
}

func (s *Schema) staleCopyIn(ix *Index) string {
	stale := s.staleCopy(ix.Predicate)
	for _, key := range ix.Keys {
		stale = cmp.Or(stale, s.staleCopy(key.Expr))
	}
	return stale
}

// CheckCopiesIn refuses a new index that was bound before one of its functions changed.
func (s *Schema) CheckCopiesIn(ix *Index) error {
	if stale := s.staleCopyIn(ix); stale != "" {
		return ErrConflict(stale)
	} else if s.Reserved(ix.Calls(), nil) {
		return ErrBusy
	}
	return nil
}

// StaleCopy returns a table that has an index or a check with a copy of a function which has changed, and that function's name.
func (s *Schema) StaleCopy() (*Table, string) {
	for _, t := range s.tables {
		indexes, checks := t.Indexes, t.Checks
		if a := t.Alteration; a != nil {
			indexes, checks = slices.Concat(indexes, a.Target.Indexes), slices.Concat(checks, a.Target.Checks)
		}
		var stale string
		for _, ix := range indexes {
			stale = cmp.Or(stale, s.staleCopyIn(ix))
		}
		for _, check := range checks {
			stale = cmp.Or(stale, s.staleCopy(check.Expr))
		}
		if stale != "" {
			return t, stale
		}
	}
	return nil, ""
}

// CheckDefinesNone refuses to drop a role, which may be nil, whose privileges a routine runs with. Its objects would pass to the administrator.
func (s *Schema) CheckDefinesNone(role *Role) error {
	for _, t := range s.Routines() {
		if role != nil && t.Routine.Definer && t.Owner != 0 && t.Owner == role.ID {
			return pgerr.New(pgerr.DependentObjectsStillExist, "role %q cannot be dropped because %s runs with its privileges", role.Name, t.Label())
		}
	}
	return nil
}

// CompositeDefinition returns the statement that makes a composite type again.
func (s *Schema) CompositeDefinition(t *Table) string {
	name := s.Qualified(t.FullName())
	return "CREATE TYPE " + name + " AS" + strings.TrimPrefix(t.Definition(s), "CREATE TABLE "+name)
}
