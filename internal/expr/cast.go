package expr

import (
	"math"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/datum"
	"ledgerline/internal/datum/datetime"
	"ledgerline/internal/datum/decimal"
	"ledgerline/internal/pgerr"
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
	case to.IsString():
		return Assignment
	case from.IsString():
		return Explicit
	case !scalar || numberRank[from.Kind] == 0 || numberRank[to.Kind] == 0:
		return Impossible
	case numberRank[from.Kind] < numberRank[to.Kind]:
		return Implicit
	}
	return Assignment
}

// castIsStable reports whether a cast depends on the session's settings in
// PostgreSQL, where those include the style of dates.
func castIsStable(from, to datum.Type) bool {
	temporal := func(t datum.Type) bool { return datum.Date <= t.Kind && t.Kind <= datum.Interval }
	return (from.Kind == datum.TimestampTZ) != (to.Kind == datum.TimestampTZ) || temporal(from) != temporal(to)
}

// convert casts d, which is not NULL, to a type without a modifier.
func convert(d datum.Datum, from, to datum.Type, zone *time.Location) (datum.Datum, error) {
	switch {
	case from.Base() == to:
		return d, nil
	case from.Array && to.Array:
		return datum.MapArray(d, func(element datum.Datum) (datum.Datum, error) {
			return convert(element, from.Elem(), to.Elem(), zone)
		})
	case to.Is(datum.Text) || to.Is(datum.Varchar):
		return datum.NewText(asText(d, from, zone)), nil
	case to.IsString():
		return datum.ParseText(to, asText(d, from, zone), zone)
	case from.IsString() || from.Is(datum.Unknown):
		return datum.ParseText(to, d.Text(), zone)
	}
	switch to.Kind {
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

// asText differs from the text format for booleans, and in dropping padding.
func asText(d datum.Datum, from datum.Type, zone *time.Location) string {
	switch {
	case from.Is(datum.Char):
		return strings.TrimRight(d.Text(), " ")
	case from.IsString():
		return d.Text()
	case from.Is(datum.Bool):
		return strconv.FormatBool(d.Bool())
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
		return 0, pgerr.New(pgerr.FeatureNotSupported, "cannot convert %s to %s", d.Numeric(), to.Type())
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
