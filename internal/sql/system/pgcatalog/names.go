package pgcatalog

import (
	"slices"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file converts between the names of objects and their OIDs, for regclass and the other aliases of oid.

// candidates returns what a name may stand for, in the order of the search path.
func (s *snapshot) candidates(parts []string) ([]qualifiedName, error) {
	if len(parts) == 3 && parts[0] == s.path.DatabaseName() {
		parts = parts[1:]
	}
	switch {
	case len(parts) > 2:
		return nil, pgerr.Unsupported("a reference to another database, as in %s,", strings.Join(parts, "."))
	case len(parts) == 2 && s.namespaceOID(parts[0]) == 0:
		return nil, missingSchema(parts[0])
	case len(parts) == 2:
		return []qualifiedName{{s.namespaceOID(parts[0]), parts[1]}}, nil
	}
	names := []qualifiedName{{catalogNamespace, parts[0]}}
	for namespace := range s.schema.Searched(s.path, "", "") {
		names = append(names, qualifiedName{namespaceOf(namespace), parts[0]})
	}
	return names, nil
}

func missingSchema(name string) error {
	return pgnames.Schema.Missing(name, pgerr.New(pgerr.InvalidSchemaName, "schema %q does not exist", name))
}

func (s *snapshot) relationNamed(text string) (*relation, error) {
	parts, err := syntax.SplitName(text)
	if err != nil {
		return nil, err
	}
	candidates, err := s.candidates(parts)
	if err != nil {
		return nil, err
	}
	for _, name := range candidates {
		if r := s.byName[name]; r != nil {
			return r, nil
		}
	}
	return nil, bind.MissingRelation(parts...)
}

func (s *snapshot) typeNamed(text string) (uint32, error) {
	name, err := syntax.ParseTypeName(text)
	if err != nil {
		return 0, err
	}
	candidates, err := s.candidates(syntax.Names(name.Names))
	if err != nil {
		return 0, err
	}
	for _, candidate := range candidates {
		for _, t := range s.types {
			if candidate == (qualifiedName{t.namespace, t.name}) && !s.isHiddenArray(t) {
				return choose(len(name.ArrayBounds) > 0 && !t.Array, t.array, t.oid), nil
			}
		}
	}
	if slices.ContainsFunc(candidates, s.hasRowType) || slices.ContainsFunc(candidates, s.hasRowArrayType) {
		return 0, errRowType
	}
	builtin := bind.BuiltinName(name.Names)
	return 0, pgnames.Type.Missing(builtin, pgerr.New(pgerr.UndefinedObject, "type %q does not exist", builtin))
}

var errRowType = pgerr.Unsupported("the type of a table's rows as a regtype")

// hasRowType reports whether a user's relation has a name, which in PostgreSQL is then also that of a type.
func (s *snapshot) hasRowType(name qualifiedName) bool {
	r := s.byName[name]
	return r != nil && r.table != nil && r.index == nil && r.sequence == nil
}

// hasRowArrayType reports whether a name is that of the array of such a type.
func (s *snapshot) hasRowArrayType(name qualifiedName) (isArray bool) {
	name.name, isArray = strings.CutPrefix(name.name, "_")
	return isArray && s.hasRowType(name)
}

// isHiddenArray reports whether an enum has the name of an array type. PostgreSQL would have renamed the array.
func (s *snapshot) isHiddenArray(t *sqlType) bool {
	return t.Array && slices.ContainsFunc(s.types, func(other *sqlType) bool {
		return !other.Array && other.namespace == t.namespace && other.name == t.name
	})
}

// oidNamed finds an object of the kind that an alias of oid identifies.
func (s *snapshot) oidNamed(kind datum.Kind, text string) (uint32, error) {
	switch kind {
	case datum.RegType:
		return s.typeNamed(text)
	case datum.RegClass:
		r, err := s.relationNamed(text)
		if err != nil {
			return 0, err
		}
		return r.oid, nil
	}
	whole := text
	if kind == datum.RegProcedure {
		text, _, _ = strings.Cut(text, "(")
	}
	parts, err := syntax.SplitName(text)
	if err != nil {
		return 0, err
	}
	name := parts[len(parts)-1]
	switch {
	case kind == datum.RegProc || kind == datum.RegProcedure:
		if p := procedures().byName[name]; p != nil && s.has(expr.ExtensionFunctions[name]) && (len(parts) == 1 || parts[0] == "pg_catalog") {
			return p.oid, nil
		}
		return s.routineNamed(parts, whole)
	case len(parts) > 1:
		return 0, syntax.ErrInvalidName
	case kind == datum.RegNamespace && s.namespaceOID(name) == 0:
		return 0, missingSchema(name)
	case kind == datum.RegNamespace:
		return s.namespaceOID(name), nil
	case s.roleNamed(name) == nil:
		return 0, missingRole(name)
	}
	return roleOID(s.roleNamed(name)), nil
}

func missingRole(name string) error {
	return pgnames.Role.Missing(name, pgerr.New(pgerr.UndefinedObject, "role %q does not exist", name))
}

// nameOfOID is the inverse of oidNamed. It returns "" if there is no such object.
func (s *snapshot) nameOfOID(kind datum.Kind, oid uint32) string {
	switch {
	case kind == datum.RegClass && s.byOID[oid] != nil:
		return s.nameOf(s.byOID[oid])
	case kind == datum.RegType && s.typesByOID[oid] != nil:
		return s.formatType(oid, nil)
	case kind == datum.RegNamespace:
		return choose(s.namespaceName(oid) == "", "", expr.QuoteIdentifier(s.namespaceName(oid)))
	case kind == datum.RegRole && s.roleName(oid) != "":
		return expr.QuoteIdentifier(s.roleName(oid))
	case (kind == datum.RegProc || kind == datum.RegProcedure) && procedures().byOID[oid] != nil:
		return procedures().byOID[oid].name
	case kind == datum.RegProc && s.routine(oid) != nil:
		return s.namer(s.routine(oid), s.routine(oid).Routine.Name)
	case kind == datum.RegProcedure && s.routine(oid) != nil:
		return s.schema.Signature(s.routine(oid), s.namer)
	}
	return ""
}

// complete returns a value of an alias of oid with both its OID and its name.
func (c call) complete(kind datum.Kind, value datum.Datum) (_ datum.Datum, err error) {
	if value.IsNull() {
		return value, nil
	}
	oid, given := value.Reg()
	if oid == 0 && given != "" {
		oid, err = c.oidNamed(kind, given)
		given = ""
	}
	name := c.nameOfOID(kind, oid)
	if name == "" && given != "" { // it is a stored value, whose reader may know the name of an object that it cannot see
		all := c.viewpoint
		all.user = access.User{Unverified: true}
		name = c.node.snapshotFrom(all).presentName(kind, oid, given)
	}
	return datum.NewReg(oid, name), err
}

// presentName is nameOfOID for a value that was stored with a name. An index or a sequence can get a new OID, and is then known by that name.
func (s *snapshot) presentName(kind datum.Kind, oid uint32, stored string) string {
	name := s.nameOfOID(kind, oid)
	if name == "" && kind == datum.RegClass {
		if r, err := s.relationNamed(stored); err == nil && (r.kind == indexKind || r.kind == sequenceKind) {
			return stored
		}
	}
	return name
}

// lookUpWork is what it may cost to complete a value, in the units of expr.Meter.
const lookUpWork = 20_000

// lookUp is bind.LookUpReg.
func lookUp(c call) (any, error) {
	t, value := c.Type(0), c.At(0)
	if !t.Array {
		return c.complete(t.Kind, value)
	}
	var elements row
	for element := range value.Elements() {
		element, err := c.complete(t.Kind, element)
		if err == nil {
			err = c.env.Step(lookUpWork)
		}
		if err == nil {
			err = c.env.Reserve(2 * element.Size())
		}
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return datum.NewArray(elements), nil
}

// toReg returns to_regclass or a function like it, which gives NULL for an object that does not exist.
func toReg(kind datum.Kind) func(call) (any, error) {
	return func(c call) (any, error) {
		value, err := c.complete(kind, datum.NewReg(0, c.text(0)))
		if err != nil && err != syntax.ErrInvalidName && err != errRowType && !pgerr.Is(err, pgerr.SyntaxError) || value == datum.NewReg(0, "") && err == nil {
			return nil, nil
		}
		return value, err
	}
}
