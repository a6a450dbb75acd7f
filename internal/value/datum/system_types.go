package datum

import (
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
)

// This file has the types that only the system catalogs use.

// InternalChar is the one-byte type "char". The others are PostgreSQL's aliases of oid, which
// are written as the name of the object that they identify.
const (
	InternalChar Kind = 48 + iota
	RegClass
	RegType
	RegProc
	RegProcedure
	RegNamespace
	RegRole

	// These identify transactions, and are used only since wire.V7.
	XID
	XID8
)

// IsReg reports whether k is one of the aliases of oid.
func (k Kind) IsReg() bool { return RegClass <= k && k <= RegRole }

// IsSystem reports whether t is one of the types of this file, which no table may store.
func (t Type) IsSystem() bool { return t.Kind >= Record || t.ZeroBased() }

// parseXID takes only decimal digits. PostgreSQL 15 reads any text, by the rules of C's strtoul.
func parseXID(k Kind, text string) (int64, error) {
	n, err := strconv.ParseUint(text, 10, min(8*int(kinds[k].size), 63))
	if err != nil || len(text) > 1 && text[0] == '0' {
		return 0, pgerr.Unsupported("%.40q as a value of type %s", text, k)
	}
	return int64(n), nil
}

const oidBytes = 4

// NewReg returns a regclass or another alias of oid. The value carries the object's name, so that
// it can be printed without the catalog. It begins with the OID, and so it sorts by that.
//
// A value that a client has sent lacks either the name or the OID, until the binder's cast has looked it up.
func NewReg(oid uint32, name string) Datum {
	return TakeBytes(append(binary.BigEndian.AppendUint32(make([]byte, 0, oidBytes+len(name)), oid), name...))
}

// Reg is the inverse of NewReg.
func (d Datum) Reg() (oid uint32, name string) {
	return uint32(bigEndian(asBytes(d.s[:oidBytes]))), d.s[oidBytes:]
}

// ParseReg reads the text of an alias of oid: a number, a name, or a hyphen for no object.
func ParseReg(text string) Datum {
	if oid, err := strconv.ParseUint(text, 10, 32); err == nil || text == "-" {
		return NewReg(uint32(oid), "")
	}
	return NewReg(0, text)
}

func appendReg(dst []byte, d Datum) []byte {
	switch oid, name := d.Reg(); {
	case name != "":
		return append(dst, name...)
	case oid == 0:
		return append(dst, '-')
	default:
		return strconv.AppendUint(dst, uint64(oid), 10)
	}
}

// These modifiers mark the arrays of smallint or oid whose first index is 0. A vector is written
// as a list with spaces. Casting one to a plain array keeps its indexes, as in PostgreSQL.
const (
	vectorMod    = -1
	zeroBasedMod = -2
	uncertainMod = -3
)

// UncertainArray is the type of an expression whose arrays may begin at 0 or at 1. Nothing that would tell may be done with it.
var UncertainArray = Type{Kind: Text, Array: true, Mod: uncertainMod}

// The vector types, in which pg_index lists the columns of an index.
var (
	Int2Vector = Type{Kind: Int2, Array: true, Mod: vectorMod}
	OIDVector  = Type{Kind: OID, Array: true, Mod: vectorMod}
)

var vectors = map[Type]struct {
	name string
	oid  uint32
}{Int2Vector: {"int2vector", 22}, OIDVector: {"oidvector", 30}}

// VectorNamed finds int2vector or oidvector by name.
func VectorNamed(name string) (Type, bool) {
	for t, vector := range vectors {
		if vector.name == name {
			return t, true
		}
	}
	return Type{}, false
}

// IsVector reports whether t is int2vector or oidvector.
func (t Type) IsVector() bool { return t.Mod == vectorMod && t.ZeroBased() }

// ZeroBased reports whether t is a type of arrays whose first index is 0.
func (t Type) ZeroBased() bool {
	return t.Mod < 0 && (t.Kind == Int2 || t.Kind == OID || t.Kind == Text)
}

// AsZeroBasedArray returns the type of a vector that has been cast to an array.
func (t Type) AsZeroBasedArray() Type { return Type{Kind: t.Kind, Array: true, Mod: zeroBasedMod} }

// FirstIndex returns the subscript of the first element of an array of type t.
func (t Type) FirstIndex() int {
	if t.ZeroBased() {
		return 0
	}
	return 1
}

func parseVector(elem Type, text string) (Datum, error) {
	return parseArray(elem, "{"+strings.Join(strings.Fields(text), ",")+"}", nil, time.Time{})
}

func appendZeroBased(dst []byte, t Type, array Datum) []byte {
	if !t.IsVector() {
		if array.n > 0 {
			dst = append(strconv.AppendInt(append(dst, "[0:"...), array.n-1, 10), "]="...)
		}
		return appendArray(dst, t.Elem(), array, nil)
	}
	for i := range array.n {
		if i > 0 {
			dst = append(dst, ' ')
		}
		dst = strconv.AppendInt(dst, array.takeElement().n, 10)
	}
	return dst
}
