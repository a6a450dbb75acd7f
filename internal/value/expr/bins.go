package expr

import (
	"cmp"
	"math"
	"math/big"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/datum/datetime"
	"ledgerline/internal/value/datum/decimal"
)

// binFunctions put a value into one of some bins of equal width.
var binFunctions = []builtin{
	{"date_bin(interval, timestamp, timestamp) timestamp v7", partial3(dateBin)},
	{"date_bin(interval, timestamptz, timestamptz) timestamptz v7", partial3(dateBin)},
	{"width_bucket(float8, float8, float8, int4) int4 v7", widthBucket(floatBucket)},
	{"width_bucket(numeric, numeric, numeric, int4) int4 v7", widthBucket(numericBucket)},
}

func dateBin(stride datetime.Interval, at, origin int64) (int64, error) {
	width := new(big.Int).Mul(big.NewInt(int64(stride.Days)), big.NewInt(datetime.Day))
	width.Add(width, big.NewInt(stride.Micros))
	distance := new(big.Int).Sub(big.NewInt(at), big.NewInt(origin))
	switch {
	case !datetime.Finite(at):
		return at, nil
	case !datetime.Finite(origin):
		return 0, pgerr.New(pgerr.DatetimeFieldOverflow, "origin out of range")
	case stride.Months != 0:
		return 0, pgerr.New(pgerr.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years").AsInPostgres()
	case !width.IsInt64() || !distance.IsInt64():
		return 0, pgerr.New(pgerr.DatetimeFieldOverflow, "interval out of range")
	case width.Sign() <= 0:
		return 0, pgerr.New(pgerr.DatetimeFieldOverflow, "stride must be greater than zero")
	}
	start := at - distance.Mod(distance, width).Int64()
	if start > at { // it has wrapped round
		return 0, datetime.ErrTimestampRange
	}
	return datetime.Check(start)
}

// widthBucket is given what finds the bucket, counted from 0, of a value that lies from the first bound to before the second.
func widthBucket(within func(value, from, to datum.Datum, count int64) (int64, error)) evalFunc {
	const invalidArgument pgerr.Code = "2201G"
	return func(_ *Env, a Args) (datum.Datum, error) {
		value, from, to, count := a.At(0), a.At(1), a.At(2), a.At(3).Int()
		asFloat := func(d datum.Datum) float64 {
			if !a.Type(0).Is(datum.Numeric) {
				return d.Float()
			} else if d.Numeric().Finite() {
				return 0
			}
			special, _ := toFloat(d, datum.Numeric, datum.Float8)
			return special.Float()
		}
		direction := datum.Compare(to, from)
		switch {
		case count <= 0:
			return datum.Null, pgerr.New(invalidArgument, "count must be greater than zero")
		case math.IsNaN(asFloat(value)) || math.IsNaN(0*asFloat(from)*asFloat(to)):
			return datum.Null, pgerr.New(invalidArgument, "the operand cannot be NaN, and the bounds must be finite")
		case direction == 0:
			return datum.Null, pgerr.New(invalidArgument, "lower bound cannot equal upper bound")
		case datum.Compare(value, from)*direction < 0:
			return datum.NewInt(0), nil
		case datum.Compare(value, to)*direction >= 0:
			return result(checkInt(datum.Int4, count+1, true))
		}
		bucket, err := within(value, from, to, count)
		return datum.NewInt(bucket + 1), err
	}
}

// floatBucket rounds as PostgreSQL 15 does, which multiplies before it divides.
func floatBucket(value, from, to datum.Datum, count int64) (int64, error) {
	bucket := float64(count) * (value.Float() - from.Float()) / (to.Float() - from.Float())
	return checkInt(datum.Int4, int64(bucket+1)-1, bucket < math.MaxInt32)
}

func numericBucket(value, from, to datum.Datum, count int64) (int64, error) {
	offset, offsetErr := decimal.Sub(value.Numeric(), from.Numeric())
	width, widthErr := decimal.Sub(to.Numeric(), from.Numeric())
	scaled, err := decimal.Mul(offset, decimal.FromInt(count))
	if err := cmp.Or(offsetErr, widthErr, err); err != nil {
		return 0, err
	}
	bucket, err := decimal.Quotient(scaled, width)
	n, _ := bucket.Int64() // it is below count
	return n, err
}
