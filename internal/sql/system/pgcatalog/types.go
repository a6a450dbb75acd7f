package pgcatalog

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"ledgerline/internal/value/datum"
)

// A sqlType is a row of pg_type.
type sqlType struct {
	datum.Type
	oid, namespace, owner uint32
	name, comment         string
	kind, category        string // typtype and typcategory
	length                int
	element, array        uint32
	collation             uint32
	functions             string // what the names of its input and output functions begin with
}

// categories lists the types by typcategory. Any other is in U. A star marks the preferred ones.
var categories = map[string]string{
	"B": "bool*", "D": "date time timestamp timestamptz*", "I": "cidr inet*", "P": "void record", "S": "text* varchar bpchar name",
	"N": "int2 int4 int8 oid* float4 float8* numeric regclass regtype regproc regprocedure regnamespace regrole regconfig",
	"T": "interval*", "X": "unknown", "Z": "char",
}

func categoryOf(name string) (category string, preferred bool) {
	for category, list := range categories {
		for member := range strings.FieldsSeq(list) {
			if strings.TrimSuffix(member, "*") == name {
				return category, member != name
			}
		}
	}
	return "U", false
}

// withUnderscore lists the types whose functions are named as date_in is, and not as boolin.
var withUnderscore = strings.Fields("date time timestamp timestamptz interval numeric uuid void json jsonb inet cidr record")

var builtInTypes = sync.OnceValue(func() (types []*sqlType) {
	for _, kind := range datum.Kinds() {
		if kind == datum.Enum {
			continue
		}
		t := &sqlType{
			Type: kind.Type(), oid: kind.Type().OID(), namespace: catalogNamespace, owner: AdministratorOID, name: kind.String(), kind: "b",
			length: int(kind.Type().Size()), array: kind.ArrayType().OID(),
		}
		t.category, _ = categoryOf(t.name)
		t.functions = t.name + choose(slices.Contains(withUnderscore, t.name), "_", "")
		switch {
		case t.category == "P" || t.category == "X":
			t.kind = "p"
		case t.category == "S":
			t.collation = choose[uint32](kind == datum.Name, cCollation, defaultCollation)
		}
		types = append(types, t)
		if t.array != 0 {
			types = append(types, t.arrayType())
		}
	}
	for _, vector := range []datum.Type{datum.Int2Vector, datum.OIDVector} {
		types = append(types, &sqlType{
			Type: vector, oid: vector.OID(), namespace: catalogNamespace, owner: AdministratorOID, name: vector.String(), kind: "b", category: "A",
			length: -1, element: vector.Elem().OID(), functions: vector.String(),
		})
	}
	return types
})

func (t *sqlType) arrayType() *sqlType {
	array := &sqlType{
		Type: t.Type, oid: t.array, namespace: t.namespace, owner: t.owner, name: "_" + t.name, kind: "b", category: "A",
		length: -1, element: t.oid, collation: t.collation, functions: "array_",
	}
	array.Array = true
	return array
}

func (t *sqlType) byValue() bool { return t.length > 0 && t.length <= 8 }

func (t *sqlType) alignment() string {
	switch {
	case t.Kind.Type().Size() == 8 || t.Kind == datum.Interval:
		return "d"
	case t.length == 2:
		return "s"
	case t.length == 4 || t.length == -1:
		return "i"
	}
	return "c"
}

func (t *sqlType) storage() string {
	switch {
	case t.length != -1 || t.IsVector():
		return "p"
	case t.Is(datum.Numeric) || t.category == "I":
		return "m"
	}
	return "x"
}

func (s *snapshot) fillTypes(w *writer) {
	add := w.columns(`oid typname typnamespace typowner typlen typbyval typtype typcategory typispreferred typdelim typsubscript typelem typarray
		typinput typoutput typreceive typsend typalign typstorage typtypmod typcollation typrelid`)
	for _, t := range s.types {
		_, preferred := categoryOf(t.name)
		subscript := choose(t.Array, regproc(arraySubscript), datum.NewReg(0, ""))
		add(t.oid, t.name, t.namespace, t.owner, t.length, t.byValue(), t.kind, t.category, preferred && t.namespace == catalogNamespace, ",", subscript, t.element, t.array,
			regproc(t.functions+"in"), regproc(t.functions+"out"), regproc(t.functions+"recv"), regproc(t.functions+"send"),
			t.alignment(), t.storage(), -1, t.collation, choose(t.kind == "c", t.oid, 0))
	}
}

// formatType is format_type. A typmod of -1 says that there is no modifier, and a nil one that it is not known.
func (s *snapshot) formatType(oid uint32, typmod *int) string {
	t := s.typesByOID[oid]
	switch {
	case t == nil:
		return cmp.Or(s.routineTypeName(oid), choose(oid == 0, "-", "???"))
	case t.Array && !t.IsVector():
		return s.formatType(t.element, typmod) + "[]"
	case t.namespace != catalogNamespace:
		return s.qualify(t.namespace, t.name)
	case typmod == nil:
		return t.Type.String()
	case *typmod < 0 && t.Kind == datum.Char:
		return t.name // "character" would mean character(1)
	}
	return t.WithTypmod(int32(*typmod)).String()
}

// An operatorClass is a row of pg_opclass.
type operatorClass struct {
	oid       uint32
	name      string
	input     uint32
	isDefault bool
}

const anyArrayOID, anyEnumOID = 2277, 3500

var operatorClasses = sync.OnceValue(func() []operatorClass {
	text, char := datum.Text.Type().OID(), datum.Char.Type().OID()
	classes := []operatorClass{
		{10000, "array_ops", anyArrayOID, true}, {10069, "enum_ops", anyEnumOID, true},
		{4217, "text_pattern_ops", text, false}, {4218, "varchar_pattern_ops", text, false}, {4219, "bpchar_pattern_ops", char, false},
	}
	const first = 10100
	for _, t := range builtInTypes() {
		if !t.Array && t.kind == "b" && !t.Kind.IsReg() && t.Kind != datum.Varchar && t.Kind != datum.RegConfig {
			classes = append(classes, operatorClass{first + uint32(t.Kind), t.name + "_ops", t.oid, true})
		}
	}
	return classes
})

// operatorClassOf returns the OID of the named operator class, or else of the type's default one.
func operatorClassOf(t *sqlType, name string) uint32 {
	input := t.oid
	switch {
	case t.Array:
		input = anyArrayOID
	case t.kind == "e":
		input = anyEnumOID
	case t.Kind == datum.Varchar:
		input = datum.Text.Type().OID()
	}
	for _, class := range operatorClasses() {
		if class.name == name || name == "" && class.isDefault && class.input == input {
			return class.oid
		}
	}
	return 0
}

func (s *snapshot) fillOperatorClasses(w *writer) {
	add := w.columns("oid opcname opcintype opcdefault opcmethod")
	for _, class := range operatorClasses() {
		add(class.oid, class.name, class.input, class.isDefault, btreeMethod)
	}
	for _, class := range s.ginClasses() {
		add(class.oid, class.name, class.input, class.isDefault, ginMethod)
	}
}
