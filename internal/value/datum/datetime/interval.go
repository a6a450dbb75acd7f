package datetime

import (
	"math"
	"time"
)

// An Interval keeps months, days and time apart, because how many of one make
// the next depends on the date to which it is added.
type Interval struct {
	Months, Days int32
	Micros       int64
}

// daysPerMonth is the convention for comparing and dividing intervals.
const daysPerMonth = 30

// MakeInterval returns an interval, or an error if a field does not fit.
func MakeInterval(months, days, micros int64) (Interval, error) {
	if months != int64(int32(months)) || days != int64(int32(days)) {
		return Interval{}, ErrIntervalRange
	}
	return Interval{int32(months), int32(days), micros}, nil
}

// Length returns v as whole days and the time left over, which is not
// negative. Intervals compare by their lengths.
func (v Interval) Length() (days, micros int64) {
	days, micros = int64(v.Months)*daysPerMonth+int64(v.Days)+v.Micros/Day, v.Micros%Day
	if micros < 0 {
		return days - 1, micros + Day
	}
	return days, micros
}

// Add returns v + w.
func (v Interval) Add(w Interval) (Interval, error) {
	micros, ok := addChecked(v.Micros, w.Micros)
	if !ok {
		return Interval{}, ErrIntervalRange
	}
	return MakeInterval(int64(v.Months)+int64(w.Months), int64(v.Days)+int64(w.Days), micros)
}

// Neg returns -v.
func (v Interval) Neg() (Interval, error) {
	if v.Micros == math.MinInt64 {
		return Interval{}, ErrIntervalRange
	}
	return MakeInterval(-int64(v.Months), -int64(v.Days), -v.Micros)
}

// Scale multiplies or divides each field by way of the given function.
// Fractions of months spill into days, and those of days into time.
func (v Interval) Scale(scale func(float64) float64) (Interval, error) {
	toMicro := func(f float64) float64 { return math.RoundToEven(f*1e6) / 1e6 }
	months, monthFraction := math.Modf(scale(float64(v.Months)))
	days, dayFraction := math.Modf(scale(float64(v.Days)))
	spiltDays, spiltFraction := math.Modf(toMicro(monthFraction * daysPerMonth))
	seconds := toMicro((dayFraction + spiltFraction) * float64(secondsPerDay))
	carry := math.Trunc(seconds / float64(secondsPerDay))
	// Each product is converted, so that no processor fuses it with the sum and rounds differently.
	seconds -= float64(carry * float64(secondsPerDay))
	micros := math.RoundToEven(float64(scale(float64(v.Micros))) + float64(seconds*1e6))
	if !(max(math.Abs(months), math.Abs(days), math.Abs(micros)) < math.MaxInt64) {
		return Interval{}, ErrIntervalRange
	}
	return MakeInterval(int64(months), int64(days+spiltDays+carry), int64(micros))
}

// AddInterval returns timestamp + v. It adds the months, the days and the time
// in turn, and each step lands on a time that exists in the zone.
func AddInterval(timestamp int64, v Interval, zone *time.Location) (_ int64, err error) {
	if !Finite(timestamp) {
		return timestamp, nil
	}
	if timestamp, err = moveDate(timestamp, int(v.Months), 0, zone); err != nil {
		return 0, err
	}
	if timestamp, err = moveDate(timestamp, 0, int64(v.Days), zone); err != nil {
		return 0, err
	}
	sum, ok := addChecked(timestamp, v.Micros)
	if !ok {
		return 0, ErrTimestampRange
	}
	return Check(sum)
}

// moveDate keeps the time on the clock. The end of a long month becomes the end
// of a shorter one.
func moveDate(timestamp int64, months int, days int64, zone *time.Location) (int64, error) {
	if months == 0 && days == 0 {
		return timestamp, nil
	}
	date, timeOfDay := Split(timestamp + Offset(timestamp, zone))
	year, month, day := DateToTime(date).Date()
	first, _ := MakeDate(year, int(month)+months, 1)
	next, _ := MakeDate(year, int(month)+months+1, 1)
	date = min(first+int64(day), next) - 1 + days
	if !FiniteDate(date) {
		return 0, ErrTimestampRange
	}
	local, err := Join(date, timeOfDay)
	if err != nil {
		return 0, err
	}
	return FromLocal(local, zone)
}

// Difference returns a - b in days and time.
func Difference(a, b int64) (Interval, error) {
	micros, ok := addChecked(a, -b)
	if !ok || !Finite(a) || !Finite(b) {
		return Interval{}, ErrIntervalRange
	}
	return Interval{Days: int32(micros / Day), Micros: micros % Day}, nil
}

// Age returns a - b in years, months, days and time, as a person would say it.
func Age(a, b int64) (Interval, error) {
	if !Finite(a) || !Finite(b) {
		return Interval{}, ErrTimestampRange
	}
	if a < b {
		v, _ := Age(b, a)
		return v.Neg()
	}
	later, earlier := ToTime(a), ToTime(b)
	_, timeA := Split(a)
	_, timeB := Split(b)
	months := 12*(later.Year()-earlier.Year()) + int(later.Month()-earlier.Month())
	days, micros := later.Day()-earlier.Day(), timeA-timeB
	if micros < 0 {
		days, micros = days-1, micros+Day
	}
	if days < 0 {
		months, days = months-1, days+time.Date(earlier.Year(), earlier.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day()
	}
	return Interval{int32(months), int32(days), micros}, nil
}

func addChecked(a, b int64) (int64, bool) {
	sum := a + b
	return sum, (sum > a) == (b > 0)
}
