package datum

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgnames"
	"ledgerline/internal/base/wire"
)

// A Kind is a scalar type without its modifier. The numbers are stored in the
// catalog, so new kinds go at the end.
type Kind uint8

// The kinds. Unknown is the type of a quoted literal or a parameter until its
// context gives it another. Char is char(n), which PostgreSQL calls bpchar.
const (
	Unknown Kind = iota
	Bool
	Int2
	Int4
	Int8
	OID
	Float4
	Float8
	Numeric
	Text
	Varchar
	Char
	Name
	Bytea
	UUID
	Date
	Time
	Timestamp
	TimestampTZ
	Interval
	Void

	// These are used only since wire.V3.
	JSON
	JSONB
	Inet
	Cidr
	Enum // any enum: Type.Enum says which

	// These are used only since wire.V6.
	TSVector
	TSQuery
	RegConfig // unlike the other aliases of oid, it can be stored
	Bit
	VarBit
)

var kinds = [...]struct {
	name, sqlName string
	oid, arrayOID uint32
	size          int16
}{
	Unknown:     {"unknown", "unknown", 705, 0, -2},
	Bool:        {"bool", "boolean", 16, 1000, 1},
	Int2:        {"int2", "smallint", 21, 1005, 2},
	Int4:        {"int4", "integer", 23, 1007, 4},
	Int8:        {"int8", "bigint", 20, 1016, 8},
	OID:         {"oid", "oid", 26, 1028, 4},
	Float4:      {"float4", "real", 700, 1021, 4},
	Float8:      {"float8", "double precision", 701, 1022, 8},
	Numeric:     {"numeric", "numeric", 1700, 1231, -1},
	Text:        {"text", "text", 25, 1009, -1},
	Varchar:     {"varchar", "character varying", 1043, 1015, -1},
	Char:        {"bpchar", "character", 1042, 1014, -1},
	Name:        {"name", "name", 19, 1003, 64},
	Bytea:       {"bytea", "bytea", 17, 1001, -1},
	UUID:        {"uuid", "uuid", 2950, 2951, 16},
	Date:        {"date", "date", 1082, 1182, 4},
	Time:        {"time", "time without time zone", 1083, 1183, 8},
	Timestamp:   {"timestamp", "timestamp without time zone", 1114, 1115, 8},
	TimestampTZ: {"timestamptz", "timestamp with time zone", 1184, 1185, 8},
	Interval:    {"interval", "interval", 1186, 1187, 16},
	Void:        {"void", "void", 2278, 0, 4},
	JSON:        {"json", "json", 114, 199, -1},
	JSONB:       {"jsonb", "jsonb", 3802, 3807, -1},
	Inet:        {"inet", "inet", 869, 1041, -1},
	Cidr:        {"cidr", "cidr", 650, 651, -1},
	Enum:        {"anyenum", "anyenum", 3500, 0, 4},
	TSVector:    {"tsvector", "tsvector", 3614, 3643, -1},
	TSQuery:     {"tsquery", "tsquery", 3615, 3645, -1},
	RegConfig:   {"regconfig", "regconfig", 3734, 3735, 4},
	Bit:         {"bit", "bit", 1560, 1561, -1},
	VarBit:      {"varbit", "bit varying", 1562, 1563, -1},

	InternalChar: {"char", `"char"`, 18, 1002, 1},
	RegClass:     {"regclass", "regclass", 2205, 2210, 4},
	RegType:      {"regtype", "regtype", 2206, 2211, 4},
	RegProc:      {"regproc", "regproc", 24, 1008, 4},
	RegProcedure: {"regprocedure", "regprocedure", 2202, 2207, 4},
	RegNamespace: {"regnamespace", "regnamespace", 4089, 4090, 4},
	RegRole:      {"regrole", "regrole", 4096, 4097, 4},
	XID:          {"xid", "xid", 28, 1011, 4},
	XID8:         {"xid8", "xid8", 5069, 271, 8},

	Record: {oid: 25, arrayOID: 1009, size: -1}, // a client is told that it is text
}

// KindNamed finds a kind by its name in pg_type, such as "int4".
func KindNamed(name string) (Kind, bool) {
	for k := range kinds {
		if kinds[k].name == name && name != "" {
			return Kind(k), true
		}
	}
	return Unknown, false
}

var serialName = regexp.MustCompile(`^((small|big)?serial|serial[248])$`)

// isBuiltIn reports whether a name without a schema means a built-in type, in the definition of a column.
func isBuiltIn(name string) bool {
	_, isKind := KindNamed(name)
	_, isVector := VectorNamed(name)
	return isKind || isVector || serialName.MatchString(name)
}

// Kinds returns every kind.
func Kinds() (all []Kind) {
	for k := range kinds {
		if kinds[k].name != "" {
			all = append(all, Kind(k))
		}
	}
	return all
}

// String returns k's name in pg_type.
func (k Kind) String() string { return kinds[k].name }

// Type returns the type of kind k with no modifier.
func (k Kind) Type() Type { return Type{Kind: k} }

// ArrayType returns the type of arrays of k.
func (k Kind) ArrayType() Type { return Type{Kind: k, Array: true} }

// A Type is the SQL type of a column or an expression.
type Type struct {
	Kind  Kind
	Array bool      // a one-dimensional array of Kind
	Mod   int32     // the modifier, as set by WithModifier; zero if there is none. For a Record, its table
	Enum  *EnumType `json:",omitzero"` // set if Kind is Enum
}

// TypeOfOID finds a type by PostgreSQL's number for it. Zero means Unknown.
func TypeOfOID(oid uint32) (Type, bool) {
	for k := range kinds {
		if oid == kinds[k].oid || oid == kinds[k].arrayOID { // Text comes before Record
			return Type{Kind: Kind(k), Array: oid != 0 && oid == kinds[k].arrayOID}, true
		}
	}
	return Type{}, false
}

// OID returns PostgreSQL's number for t.
func (t Type) OID() uint32 {
	switch {
	case t.IsVector():
		return vectors[t].oid
	case t.Enum != nil && t.Array:
		return t.Enum.ID + 1
	case t.Enum != nil:
		return t.Enum.ID
	case t.Array:
		return kinds[t.Kind].arrayOID
	}
	return kinds[t.Kind].oid
}

// Size returns t's typlen: its size in bytes, or a negative number if it varies.
func (t Type) Size() int16 {
	if t.Array {
		return -1
	}
	return kinds[t.Kind].size
}

// Base returns t without its modifier.
func (t Type) Base() Type {
	if t.Kind != Record {
		t.Mod = 0
	}
	return t
}

// Elem returns the type of an array's elements.
func (t Type) Elem() Type {
	if t.ZeroBased() {
		return t.Kind.Type()
	}
	return Type{Kind: t.Kind, Mod: t.Mod, Enum: t.Enum}
}

// ArrayOf returns the type of arrays of t, without its modifier.
func (t Type) ArrayOf() Type {
	t.Array = true
	return t.Base()
}

// Since returns the cluster version from which values of t may be stored or sent to another node.
func (t Type) Since() wire.Version {
	if t.Kind == XID || t.Kind == XID8 {
		return wire.V7
	}
	if TSVector <= t.Kind && t.Kind <= VarBit {
		return wire.V6
	}
	if t.Kind >= JSON || t.ZeroBased() || t.Kind == Interval && t.Mod != 0 {
		return wire.V3
	}
	return wire.First
}

// Same is ==, except that it takes two versions of an enum for one type, as a client does.
func (t Type) Same(other Type) bool { return t.OID() == other.OID() && t.Mod == other.Mod }

// Is reports whether t is a scalar of kind k.
func (t Type) Is(k Kind) bool { return t.Kind == k && !t.Array }

// IsInteger reports whether t is smallint, integer or bigint.
func (t Type) IsInteger() bool { return t.Is(Int2) || t.Is(Int4) || t.Is(Int8) }

// IsString reports whether t is text, varchar, char, name or "char".
func (t Type) IsString() bool {
	return t.Is(Text) || t.Is(Varchar) || t.Is(Char) || t.Is(Name) || t.Is(InternalChar)
}

// CatalogName spells t as package pgnames does.
func (t Type) CatalogName() string {
	name := t.Kind.String()
	switch {
	case t.IsVector(), t.Kind == Record:
		return t.String()
	case t.Enum != nil:
		name = pgnames.EnumPrefix + strconv.Itoa(int(t.Enum.ID))
	}
	if t.Array {
		name += "[]"
	}
	return name
}

// String returns t's name in SQL, such as "character varying(10)".
func (t Type) String() string {
	name := kinds[t.Kind].sqlName
	switch {
	case t.Enum != nil:
		name = t.Enum.Name
		if isBuiltIn(strings.Trim(name, `"`)) {
			name = "public." + name
		}
	case t.IsVector():
		return vectors[t].name
	case t.Kind == Record:
		name = "record"
	case t.Mod == 0 || t.ZeroBased():
	case t.Kind == Numeric:
		precision, scale := t.precisionAndScale()
		name += fmt.Sprintf("(%d,%d)", precision, scale)
	case t.Kind == Varchar || t.Kind == Char || t.Elem().IsBits():
		name += "(" + strconv.Itoa(int(t.Mod)) + ")"
	default:
		first, _, _ := strings.Cut(name, " ")
		name = fmt.Sprintf("%s(%d)%s", first, t.Mod-1, name[len(first):])
	}
	if t.Array {
		name += "[]"
	}
	return name
}

// Wire implements wire.Message.
func (t *Type) Wire(c *wire.Codec) {
	wire.Uint(c, &t.Kind)
	c.Bool(&t.Array)
	wire.Int(c, &t.Mod)
	if int(t.Kind) >= len(kinds) || kinds[t.Kind].name == "" {
		*t = Type{}
		c.Fail()
	}
	if t.Kind == Enum && c.Since(wire.V3, true) {
		if t.Enum == nil {
			t.Enum = new(EnumType)
		}
		wire.Uint(c, &t.Enum.ID)
	} else if t.Kind == Enum {
		*t = Type{}
		c.Fail()
	}
}
