package datetime

import (
	"cmp"
	"math"
	"strconv"
	"strings"
)

// An isoHalf is the date or the time in an interval of ISO 8601. Each has three forms: with designators (1Y2M3D),
// with separators (0001-02-03), and without either (00010203).
type isoHalf struct {
	designators string
	units       []Field // of the designators. The other forms have the first three.
	separator   class
	width       int   // of the form without separators
	fractionOf  int64 // the microseconds of which that form's fraction is one
}

var (
	isoDate = &isoHalf{"YMDW", []Field{Year, Month, Days, Week}, dash, 8, Day}
	isoTime = &isoHalf{"HMS", []Field{Hours, Minutes, Seconds}, colon, 6, 1}
)

func (sum *intervalSum) readISO(s scanner) error {
	if len(s) < 2 || s[0] != 'P' {
		return errSyntax
	}
	half, designated := isoDate, false
	for s = s[1:]; s != ""; {
		if s[0] == 'T' {
			half, designated, s = isoTime, false, s[1:]
			continue
		}
		start := s
		whole, fraction, err := s.isoNumber()
		if err != nil {
			return err
		}
		switch {
		case s != "" && strings.IndexByte(half.designators, s[0]) >= 0:
			err = sum.add(half.units[strings.IndexByte(half.designators, s[0])], whole, fraction)
			designated, s = true, s[1:]
		case designated, !half.endsAt(s) && !s.at(half.separator):
			return errSyntax
		case half.endsAt(s) && start.integerWidth() == half.width:
			err = cmp.Or(sum.add(half.units[0], whole/10000, 0), sum.add(half.units[1], whole/100%100, 0), sum.add(half.units[2], whole%100, 0))
			if !sum.spill(fraction, half.fractionOf) {
				err = errIntervalField
			}
		default:
			s, err = sum.readSeparated(half, start)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (half *isoHalf) endsAt(s scanner) bool { return s == "" || half == isoDate && s[0] == 'T' }

// readSeparated reads up to three numbers with separators, and returns what follows the half.
func (sum *intervalSum) readSeparated(half *isoHalf, s scanner) (scanner, error) {
	for _, unit := range half.units[:3] {
		whole, fraction, err := s.isoNumber()
		if err == nil {
			err = sum.add(unit, whole, fraction)
		}
		if err != nil || half.endsAt(s) {
			return s, err
		}
		if !s.accept(half.separator) {
			break
		}
	}
	return s, errSyntax
}

func (s scanner) integerWidth() int {
	s.accept(dash)
	return len(s.take(digit))
}

// maxISONumber is below the first integer that a float cannot hold.
const maxISONumber = 1e15

// isoNumber reads a number that may have a minus sign, a fraction and an exponent.
func (s *scanner) isoNumber() (whole int64, fraction float64, _ error) {
	start := *s
	s.accept(dash)
	s.take(digit)
	if s.accept(dot) {
		s.take(digit)
	}
	if exponent := *s; exponent != "" && exponent[0]|0x20 == 'e' {
		exponent = exponent[1:]
		exponent.accept(plus | dash)
		if exponent.take(digit) != "" {
			*s = exponent
		}
	}
	number, err := strconv.ParseFloat(string(start[:len(start)-len(*s)]), 64)
	if err != nil {
		return 0, 0, errSyntax
	}
	if math.Abs(number) > maxISONumber {
		return 0, 0, errIntervalField
	}
	integer, fraction := math.Modf(number)
	return int64(integer), fraction, nil
}
