package expr

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

// A Coercion says where a cast is applied without being asked for. A cast is
// allowed wherever its own coercion is no greater than that of the place.
type Coercion uint8

// The coercions of pg_cast.
const (
	Implicit   Coercion = iota // anywhere
	Assignment                 // to a value that is stored in a column
	Explicit                   // nowhere
	Impossible                 // there is no such cast
)

// numberRank orders the kinds of number. Each converts implicitly to the later.
var numberRank = map[datum.Kind]int{datum.Int2: 1, datum.Int4: 2, datum.Int8: 3, datum.Numeric: 4, datum.Float4: 5, datum.Float8: 6}

// casts lists those that are not between numbers, nor to or from a string.
var casts = map[[2]datum.Kind]Coercion{
	{datum.Int2, datum.OID}:              Implicit,
	{datum.Int4, datum.OID}:              Implicit,
	{datum.Int8, datum.OID}:              Implicit,
	{datum.OID, datum.Int4}:              Assignment,
	{datum.OID, datum.Int8}:              Assignment,
	{datum.Int4, datum.Bool}:             Explicit,
	{datum.Bool, datum.Int4}:             Explicit,
	{datum.Date, datum.Timestamp}:        Implicit,
	{datum.Date, datum.TimestampTZ}:      Implicit,
	{datum.Timestamp, datum.TimestampTZ}: Implicit,
	{datum.Timestamp, datum.Date}:        Assignment,
	{datum.Timestamp, datum.Time}:        Assignment,
	{datum.TimestampTZ, datum.Timestamp}: Assignment,
	{datum.TimestampTZ, datum.Date}:      Assignment,
	{datum.TimestampTZ, datum.Time}:      Assignment,
	{datum.Time, datum.Interval}:         Implicit,
	{datum.Interval, datum.Time}:         Assignment,
	{datum.Name, datum.Varchar}:          Assignment,
	{datum.Name, datum.Char}:             Assignment,
	{datum.JSON, datum.JSONB}:            Assignment,
	{datum.JSONB, datum.JSON}:            Assignment,
	{datum.JSONB, datum.Bool}:            Explicit,
	{datum.Bit, datum.VarBit}:            Implicit,
	{datum.VarBit, datum.Bit}:            Implicit,
	{datum.Bit, datum.Int4}:              Explicit,
	{datum.Bit, datum.Int8}:              Explicit,
	{datum.Int4, datum.Bit}:              Explicit,
	{datum.Int8, datum.Bit}:              Explicit,
	{datum.Cidr, datum.Inet}:             Implicit,
	{datum.Inet, datum.Cidr}:             Assignment,
}

// CoercionOf returns the coercion of the cast between two types.
func CoercionOf(from, to datum.Type) Coercion {
	if from.Array && to.Array {
		from, to = from.Elem(), to.Elem()
	}
	coercion, listed := casts[[2]datum.Kind{from.Kind, to.Kind}]
	switch scalar := !from.Array && !to.Array; {
	case scalar && listed:
		return coercion
	case from.Base() == to.Base() || from.Is(datum.Unknown) || from.IsString() && to.IsString():
		return Implicit
	case scalar && (from.Kind.IsReg() || to.Kind.IsReg()):
		return regCoercion(from, to)
	case to.IsString():
		return Assignment
	case from.IsString(), scalar && from.Kind == datum.JSONB && numberRank[to.Kind] > 0:
		return Explicit
	case !scalar || numberRank[from.Kind] == 0 || numberRank[to.Kind] == 0:
		return Impossible
	case numberRank[from.Kind] < numberRank[to.Kind]:
		return Implicit
	}
	return Assignment
}

// regCoercion is CoercionOf for a cast to or from an alias of oid.
func regCoercion(from, to datum.Type) Coercion {
	switch {
	case from.Is(datum.OID), to.Is(datum.OID), from.IsInteger(), from.IsString() && to.Is(datum.RegClass):
		return Implicit
	case to.IsString(), to.Is(datum.Int4), to.Is(datum.Int8):
		return Assignment
	case from.IsString(), from.Is(datum.RegProc) && to.Is(datum.RegProcedure), from.Is(datum.RegProcedure) && to.Is(datum.RegProc):
		return Explicit
	}
	return Impossible
}

// castIsStable reports whether a cast depends on the session's settings in
// PostgreSQL, where those include the style of dates; or on the labels of an enum, which can be renamed.
func castIsStable(from, to datum.Type) bool {
	temporal := func(t datum.Type) bool { return datum.Date <= t.Kind && t.Kind <= datum.Interval }
	return (from.Kind == datum.TimestampTZ) != (to.Kind == datum.TimestampTZ) || temporal(from) != temporal(to) ||
		(from.Kind == datum.Enum) != (to.Kind == datum.Enum)
}

// cast converts d, which is not NULL, for the Cast e or for an element of it.
func (e *Expr) cast(env *Env, d datum.Datum, from, to datum.Type) (_ datum.Datum, err error) {
	env.step(nodeWork + d.Work())
	if to.Array {
		return e.castToArray(env, d, from, to)
	}
	switch {
	case from.Base() == to.Base():
	case from.IsBits() && to.IsInteger(), from.IsInteger() && to.IsBits():
		return castBits(env, d, to)
	case to.IsString() && !from.IsString():
		env.reserve(2 * datum.MaxTextBytes(from, d))
	case to.Is(datum.Text) || to.Is(datum.Varchar):
	case to.IsString() || to.Is(datum.Bytea):
		env.reserve(2 * len(d.Text()))
	default:
		env.reserve(8 * len(d.Text())) // a long text ends in an error that quotes it
	}
	given := d
	if from.IsString() && datum.Date <= to.Kind && to.Kind <= datum.TimestampTZ {
		d, err = datum.ParseTextAt(to.Base(), d.Text(), cmp.Or(e.zone, env.Zone), env.TransactionTime)
	} else if e.former && e.hasFormerCast() {
		d, err = convertFormerly(d, from, to.Base())
	} else {
		d, err = convert(d, from, to.Base(), cmp.Or(e.zone, env.Zone))
	}
	if err == datetime.ErrTimestampRange && e.compared {
		return beyondTimestamps(given), nil
	}
	if err != nil || d.IsNull() {
		return datum.Null, err
	}
	if to.Is(datum.Char) {
		env.reserve(2 * int(to.Mod)) // the padding
	}
	env.step(d.Work())
	return to.Fit(d, e.Explicit)
}

// castToArray converts one element at a time, since each may grow a great deal.
func (e *Expr) castToArray(env *Env, d datum.Datum, from, to datum.Type) (_ datum.Datum, err error) {
	if from.Base() == to || to.ZeroBased() && from.Base() == to.Base() {
		return d, nil
	}
	if !from.Array && to.IsVector() {
		env.reserve(8 * len(d.Text()))
		return datum.ParseText(to, d.Text(), nil)
	}
	if !from.Array {
		env.reserve(4 * len(d.Text()))
		from = datum.Text.ArrayType()
		if d, err = datum.ParseText(from, d.Text(), nil); err != nil {
			return datum.Null, err
		}
	}
	var array arrayBuilder
	for element := range d.Elements() {
		mark := env.held
		if !element.IsNull() {
			element, err = e.cast(env, element, from.Elem(), to.Elem())
		}
		temporary := env.held - mark
		if err == nil {
			err = array.add(env, element)
		}
		if err != nil {
			return datum.Null, err
		}
		env.Release(temporary)
	}
	return array.result(), nil
}

// convert casts d, which is not NULL, to a scalar type without a modifier.
func convert(d datum.Datum, from, to datum.Type, zone *time.Location) (datum.Datum, error) {
	switch {
	case from.Is(to.Kind):
		return d, nil
	case to.Is(datum.Text) || to.Is(datum.Varchar):
		return datum.NewText(asText(d, from, zone)), nil
	case to.IsString():
		return datum.ParseText(to, asText(d, from, zone), zone)
	case from.IsString() || from.Is(datum.Unknown):
		return datum.ParseText(to, d.Text(), zone)
	case from.Kind.IsReg():
		oid, _ := d.Reg()
		return convert(datum.NewInt(int64(oid)), datum.OID.Type(), to, zone)
	case to.Kind.IsReg():
		oid, err := toInt(d, from.Kind, datum.OID)
		return datum.NewReg(uint32(oid), ""), err
	case from.Is(datum.JSONB):
		return fromJSONB(d.Text(), to)
	}
	switch to.Kind {
	case datum.JSONB:
		return datum.NormalizeJSON(d.Text())
	case datum.Inet, datum.Bit, datum.VarBit:
		return d, nil
	case datum.Cidr:
		return datum.NewNetwork(d.Network().Masked()), nil
	case datum.Bool:
		return datum.NewBool(d.Int() != 0), nil
	case datum.Int2, datum.Int4, datum.Int8, datum.OID:
		return result(toInt(d, from.Kind, to.Kind))
	case datum.Float4, datum.Float8:
		return toFloat(d, from.Kind, to.Kind)
	case datum.Numeric:
		return datum.NewNumeric(toDecimal(d, from.Kind)), nil
	}
	return toTemporal(d, from.Kind, to.Kind, zone)
}

// asText differs from the text format for booleans, in always showing an inet's mask, and in dropping padding.
func asText(d datum.Datum, from datum.Type, zone *time.Location) string {
	switch {
	case from.Is(datum.Char):
		return strings.TrimRight(d.Text(), " ")
	case from.IsString():
		return d.Text()
	case from.Is(datum.Bool):
		return strconv.FormatBool(d.Bool())
	case from.Is(datum.Inet):
		from = datum.Cidr.Type()
	}
	return string(datum.AppendText(nil, from, d, zone))
}

func toInt(d datum.Datum, from, to datum.Kind) (int64, error) {
	n, fits := d.Int(), true
	switch {
	case from == datum.Float4 || from == datum.Float8:
		f := math.RoundToEven(d.Float())
		n, fits = int64(f), f >= math.MinInt64 && f < math.MaxInt64
	case from == datum.Numeric && !d.Numeric().Finite():
		return 0, pgerr.New(pgerr.FeatureNotSupported, "cannot convert %s to %s", d.Numeric(), to.Type()).AsInPostgres()
	case from == datum.Numeric:
		n, fits = d.Numeric().Int64()
	case from == datum.OID && to == datum.Int4:
		n = int64(int32(n))
	case to == datum.OID && from != datum.Int8:
		n = int64(uint32(n))
	}
	return checkInt(to, n, fits)
}

func toFloat(d datum.Datum, from, to datum.Kind) (datum.Datum, error) {
	switch {
	case from == datum.Numeric:
		return datum.ParseText(to.Type(), d.Numeric().String(), nil)
	case from == datum.Float4 || from == datum.Float8:
		return result(checkFloat(to, d.Float(), math.IsInf(d.Float(), 0), d.Float() == 0))
	case to == datum.Float4:
		return datum.NewFloat(float64(float32(d.Int()))), nil
	}
	return datum.NewFloat(float64(d.Int())), nil
}

// toDecimal keeps only the digits of a float that are sure to be meant.
func toDecimal(d datum.Datum, from datum.Kind) decimal.Decimal {
	switch from {
	case datum.Numeric:
		return d.Numeric()
	case datum.Float4:
		return decimal.FromFloat(d.Float(), 6)
	case datum.Float8:
		return decimal.FromFloat(d.Float(), 15)
	}
	return decimal.FromInt(d.Int())
}

// toTemporal converts dates and timestamps by way of the local timestamp.
func toTemporal(d datum.Datum, from, to datum.Kind, zone *time.Location) (datum.Datum, error) {
	local, err := d.Int(), error(nil)
	switch from {
	case datum.Time:
		return datum.NewInterval(datetime.Interval{Micros: d.Int()}), nil
	case datum.Interval:
		local = d.Interval().Micros % datetime.Day
	case datum.Date:
		local, err = datetime.Join(d.Int(), 0)
	case datum.TimestampTZ:
		local, err = datetime.ToLocal(d.Int(), zone)
	}
	date, timeOfDay := datetime.Split(local)
	switch {
	case err != nil || to == datum.Time && !datetime.Finite(local):
		return datum.Null, err
	case to == datum.Date:
		return datum.NewInt(date), nil
	case to == datum.Time:
		return datum.NewInt(timeOfDay), nil
	case to == datum.TimestampTZ:
		return result(datetime.FromLocal(local, zone))
	}
	return datum.NewInt(local), nil
}
