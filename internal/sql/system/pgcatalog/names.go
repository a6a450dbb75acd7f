package pgcatalog

import (
	"cmp"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file converts between the names of objects and their OIDs, for regclass and the other aliases of oid.

// candidates returns what a name may stand for, in the order of the search path.
func (s *snapshot) candidates(parts []string) ([]qualifiedName, error) {
	if len(parts) == 3 && parts[0] == plan.Database {
		parts = parts[1:]
	}
	switch {
	case len(parts) > 2:
		return nil, pgerr.Unsupported("a reference to another database, as in %s,", strings.Join(parts, "."))
	case len(parts) == 2 && namespaceOID(parts[0]) == 0:
		return nil, missingSchema(parts[0])
	case len(parts) == 2:
		return []qualifiedName{{namespaceOID(parts[0]), parts[1]}}, nil
	case s.seesPublic:
		return []qualifiedName{{catalogNamespace, parts[0]}, {publicNamespace, parts[0]}}, nil
	}
	return []qualifiedName{{catalogNamespace, parts[0]}}, nil
}

func missingSchema(name string) error {
	return pgerr.New(pgerr.InvalidSchemaName, "schema %q does not exist", name)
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
	return nil, pgerr.New(pgerr.UndefinedTable, "relation %q does not exist", strings.Join(parts, "."))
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
			hidden := t.Array && t.namespace == publicNamespace && s.schema.Enum(t.name) != nil // PostgreSQL would have renamed the array
			if candidate == (qualifiedName{t.namespace, t.name}) && !hidden {
				return choose(len(name.ArrayBounds) > 0 && !t.Array, t.array, t.oid), nil
			}
		}
	}
	return 0, pgerr.New(pgerr.UndefinedObject, "type %q does not exist", bind.BuiltinName(name.Names))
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
	case datum.RegProcedure:
		text, _, _ = strings.Cut(text, "(")
	}
	parts, err := syntax.SplitName(text)
	if err != nil {
		return 0, err
	}
	name := parts[len(parts)-1]
	switch {
	case kind == datum.RegProc || kind == datum.RegProcedure:
		if p := procedures().byName[name]; p != nil && (len(parts) == 1 || parts[0] == "pg_catalog") {
			return p.oid, nil
		}
		return 0, pgerr.New(pgerr.UndefinedFunction, "function %q does not exist", text)
	case len(parts) > 1:
		return 0, syntax.ErrInvalidName
	case kind == datum.RegNamespace && namespaceOID(name) == 0:
		return 0, missingSchema(name)
	case kind == datum.RegNamespace:
		return namespaceOID(name), nil
	case s.roleNamed(name) == nil:
		return 0, missingRole(name)
	}
	return roleOID(s.roleNamed(name)), nil
}

func missingRole(name string) error {
	return pgerr.New(pgerr.UndefinedObject, "role %q does not exist", name)
}

// nameOfOID is the inverse of oidNamed. It returns "" if there is no such object.
func (s *snapshot) nameOfOID(kind datum.Kind, oid uint32) string {
	switch {
	case kind == datum.RegClass && s.byOID[oid] != nil:
		return s.nameOf(s.byOID[oid])
	case kind == datum.RegType && s.typesByOID[oid] != nil:
		return s.formatType(oid, nil)
	case kind == datum.RegNamespace:
		return namespaces[oid]
	case kind == datum.RegRole && s.roleName(oid) != "":
		return expr.QuoteIdentifier(s.roleName(oid))
	case (kind == datum.RegProc || kind == datum.RegProcedure) && procedures().byOID[oid] != nil:
		return procedures().byOID[oid].name
	}
	return ""
}

// complete returns a value of an alias of oid with both its OID and its name. A stored value keeps its name
// if the user cannot see its object, or that has a new OID.
func (s *snapshot) complete(kind datum.Kind, value datum.Datum) (_ datum.Datum, err error) {
	if value.IsNull() {
		return value, nil
	}
	oid, name := value.Reg()
	if oid == 0 && name != "" {
		oid, err = s.oidNamed(kind, name)
		name = ""
	}
	return datum.NewReg(oid, cmp.Or(s.nameOfOID(kind, oid), name)), err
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
		if err != nil && err != syntax.ErrInvalidName && !pgerr.Is(err, pgerr.SyntaxError) || value == datum.NewReg(0, "") && err == nil {
			return nil, nil
		}
		return value, err
	}
}
