package datetime

import (
	"bytes"
	"strconv"
	"time"
)

// AppendDate appends a date in the ISO style.
func AppendDate(dst []byte, date int64) []byte {
	if !FiniteDate(date) {
		return appendInfinity(dst, date)
	}
	dst, era := appendDay(dst, date)
	return append(dst, era...)
}

// AppendTimestamp appends a timestamp without time zone.
func AppendTimestamp(dst []byte, timestamp int64) []byte {
	if !Finite(timestamp) {
		return appendInfinity(dst, timestamp)
	}
	dst, era := appendDayAndTime(dst, timestamp)
	return append(dst, era...)
}

// AppendInstant appends a timestamp with time zone, as it is in the given zone.
func AppendInstant(dst []byte, instant int64, zone *time.Location) []byte {
	if !Finite(instant) {
		return appendInfinity(dst, instant)
	}
	offset := Offset(instant, zone)
	dst, era := appendDayAndTime(dst, instant+offset)
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	dst = AppendTime(append(dst, sign), uint64(offset))
	for range 2 {
		dst = bytes.TrimSuffix(dst, []byte(":00"))
	}
	return append(dst, era...)
}

// AppendTime appends microseconds as hours, minutes and seconds.
func AppendTime(dst []byte, micros uint64) []byte {
	seconds := int64(micros / uint64(Second))
	dst = append(appendPadded(dst, seconds/3600, 2), ':')
	dst = append(appendPadded(dst, seconds/60%60, 2), ':')
	dst = appendPadded(dst, seconds%60, 2)
	if fraction := int64(micros % uint64(Second)); fraction != 0 {
		dst = bytes.TrimRight(appendPadded(append(dst, '.'), fraction, 6), "0")
	}
	return dst
}

// AppendInterval appends an interval in PostgreSQL's default style, which gives
// a positive field a sign if the one before it was negative.
func AppendInterval(dst []byte, v Interval) []byte {
	start, afterNegative := len(dst), false
	begin := func(n int64) (magnitude uint64) {
		if len(dst) > start {
			dst = append(dst, ' ')
		}
		if n < 0 {
			dst = append(dst, '-')
		} else if afterNegative {
			dst = append(dst, '+')
		}
		afterNegative = n < 0
		if afterNegative {
			return -uint64(n)
		}
		return uint64(n)
	}
	units := [...]string{" year", " mon", " day"}
	for i, n := range [...]int32{v.Months / 12, v.Months % 12, v.Days} {
		if n == 0 {
			continue
		}
		magnitude := begin(int64(n))
		dst = append(strconv.AppendUint(dst, magnitude, 10), units[i]...)
		if n != 1 {
			dst = append(dst, 's')
		}
	}
	if v.Micros != 0 || len(dst) == start {
		magnitude := begin(v.Micros)
		dst = AppendTime(dst, magnitude)
	}
	return dst
}

func appendDayAndTime(dst []byte, timestamp int64) (_ []byte, era string) {
	date, timeOfDay := Split(timestamp)
	dst, era = appendDay(dst, date)
	return AppendTime(append(dst, ' '), uint64(timeOfDay)), era
}

func appendDay(dst []byte, date int64) (_ []byte, era string) {
	year, month, day := DateToTime(date).Date()
	if year <= 0 {
		year, era = 1-year, " BC"
	}
	dst = append(appendPadded(dst, int64(year), 4), '-')
	dst = append(appendPadded(dst, int64(month), 2), '-')
	return appendPadded(dst, int64(day), 2), era
}

func appendPadded(dst []byte, n int64, width int) []byte {
	for limit := int64(10); width > 1; width, limit = width-1, limit*10 {
		if n < limit {
			dst = append(dst, '0')
		}
	}
	return strconv.AppendInt(dst, n, 10)
}

func appendInfinity(dst []byte, sign int64) []byte {
	if sign < 0 {
		dst = append(dst, '-')
	}
	return append(dst, "infinity"...)
}

// AppendISOInterval appends an interval in the format with designators of ISO 8601, such as P1Y2M3DT4H5M6.5S.
func AppendISOInterval(dst []byte, v Interval) []byte {
	if v == (Interval{}) {
		return append(dst, "PT0S"...)
	}
	field := func(n int64, designator byte) {
		if n != 0 {
			dst = append(strconv.AppendInt(dst, n, 10), designator)
		}
	}
	dst = append(dst, 'P')
	field(int64(v.Months/12), 'Y')
	field(int64(v.Months%12), 'M')
	field(int64(v.Days), 'D')
	if v.Micros != 0 {
		dst = append(dst, 'T')
	}
	field(v.Micros/Hour, 'H')
	field(v.Micros%Hour/Minute, 'M')
	if micros := v.Micros % Minute; micros != 0 {
		dst = append(strconv.AppendFloat(dst, float64(micros)/float64(Second), 'f', -1, 64), 'S')
	}
	return dst
}
