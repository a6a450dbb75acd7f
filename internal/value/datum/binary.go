package datum

import (
	"encoding/binary"
	"math"
	"strconv"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
	"ledgerline/internal/value/datum/lexeme"
)

// ParseBinary reads a value of type t in PostgreSQL's binary format, and fits
// it to t's modifier as an assignment does.
func ParseBinary(t Type, data []byte) (Datum, error) {
	switch {
	case t.Array:
		return parseBinaryArray(t.Elem(), data)
	case t.Kind == InternalChar && string(data) == "\x00":
		return NewText(""), nil
	case t.IsString() || t.Kind == Unknown || t.Kind == Void || t.Kind == JSON || t.Kind == Enum:
		return ParseText(t, asString(data), nil)
	case t.Kind == JSONB && len(data) > 0 && data[0] == jsonbVersion:
		return ParseText(t, asString(data[1:]), nil)
	case t.Kind == Inet || t.Kind == Cidr:
		return parseBinaryNetwork(t.Kind, data)
	case t.Kind == JSONB, t.Size() > 0 && len(data) != int(t.Size()):
		return Null, binaryError(t)
	}
	d, err := parseBinaryScalar(t.Kind, data)
	if err != nil {
		return Null, err
	}
	return t.Fit(d, false)
}

func binaryError(t Type) error {
	return pgerr.New(pgerr.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t)
}

func parseBinaryScalar(k Kind, data []byte) (Datum, error) {
	switch k {
	case Bool:
		return NewBool(data[0] != 0), nil
	case OID:
		return NewInt(int64(bigEndian(data))), nil
	case XID, XID8:
		n, err := parseXID(k, strconv.FormatUint(bigEndian(data), 10))
		return NewInt(n), err
	case RegClass, RegType, RegProc, RegProcedure, RegNamespace, RegRole:
		return NewReg(uint32(bigEndian(data)), ""), nil
	case Float4:
		return NewFloat(float64(math.Float32frombits(uint32(bigEndian(data))))), nil
	case Float8:
		return NewFloat(math.Float64frombits(bigEndian(data))), nil
	case Numeric:
		d, err := decimal.ParseBinary(data)
		return NewNumeric(d), err
	case TSVector:
		return NewTSVector(lexeme.ParseBinaryVector(asString(data)))
	case TSQuery:
		return NewTSQuery(lexeme.ParseBinaryQuery(asString(data)))
	case RegConfig:
		return parseSearchConfig(strconv.FormatUint(bigEndian(data), 10))
	case Bit, VarBit:
		return parseBinaryBits(k, data)
	case Bytea, UUID:
		return NewBytes(data), nil
	case Interval:
		return NewInterval(datetime.Interval{Micros: signed(data[:8]), Days: int32(signed(data[8:12])), Months: int32(signed(data[12:]))}), nil
	}
	n := signed(data)
	var err error
	switch {
	case k == Date && datetime.FiniteDate(n):
		_, err = datetime.CheckDate(n)
	case (k == Timestamp || k == TimestampTZ) && datetime.Finite(n):
		_, err = datetime.Check(n)
	case k == Time && (n < 0 || n > datetime.Day):
		err = pgerr.New(pgerr.DatetimeFieldOverflow, "time out of range")
	}
	return NewInt(n), err
}

// signed reads a big-endian integer of up to eight bytes, in two's complement.
func signed(data []byte) int64 {
	unused := 64 - 8*len(data)
	return int64(bigEndian(data)) << unused >> unused
}

// AppendBinary appends d, which is not NULL, in PostgreSQL's binary format.
func AppendBinary(dst []byte, t Type, d Datum) []byte {
	switch {
	case t.Array:
		return appendBinaryArray(dst, t, d)
	case t.Kind == Void:
		return dst
	case t.Kind == JSONB:
		return append(append(dst, jsonbVersion), d.s...)
	case t.Kind == Inet || t.Kind == Cidr:
		return appendBinaryNetwork(dst, t.Kind, d.Network())
	case t.Kind == Enum:
		return append(dst, t.Enum.label(d)...)
	case t.Kind == RegConfig:
		return binary.BigEndian.AppendUint32(dst, searchConfigOID(d.s))
	case t.IsBits():
		return appendBinaryBits(dst, d.s)
	case t.Kind == Float4:
		return binary.BigEndian.AppendUint32(dst, math.Float32bits(float32(d.Float())))
	case d.form == formInt || d.form == formFloat:
		return appendSigned(dst, d.n, int(t.Size()))
	case t.Kind.IsReg():
		return append(dst, d.s[:oidBytes]...)
	case t.Kind == InternalChar && d.s == "":
		return append(dst, 0)
	case d.form == formNumeric:
		return d.Numeric().AppendBinary(dst)
	case d.form == formInterval:
		v := d.Interval()
		return appendSigned(appendSigned(appendSigned(dst, v.Micros, 8), int64(v.Days), 4), int64(v.Months), 4)
	}
	return append(dst, d.s...)
}

// appendSigned appends the low bytes of n, big-endian.
func appendSigned(dst []byte, n int64, size int) []byte {
	for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
		dst = append(dst, byte(n>>shift))
	}
	return dst
}
