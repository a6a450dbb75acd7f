package expr

import (
	"math"
	"strings"

	"ledgerline/internal/value/datum"
)

// The state of an aggregate of pairs (y, x) is, besides the count, an array of their moments: the sums of x and of y, and
// the sums of the products of their distances from the means. It merges as a variance does (variance.go).

func (a *Aggregate) regresses() bool {
	return a.Name == "corr" || strings.HasPrefix(a.Name, "covar_") || strings.HasPrefix(a.Name, "regr_")
}

type moments struct{ x, y, xx, yy, xy float64 }

func (m *moments) fields() []*float64 { return []*float64{&m.x, &m.y, &m.xx, &m.yy, &m.xy} }

func (m moments) encode() datum.Datum {
	values := make([]datum.Datum, 0, 5)
	for _, field := range m.fields() {
		values = append(values, datum.NewFloat(*field))
	}
	return datum.NewArray(values)
}

func decodeMoments(state datum.Datum) (m moments) {
	fields := m.fields()
	for value := range state.Elements() {
		*fields[0], fields = value.Float(), fields[1:]
	}
	return m
}

// momentsOf returns the state of one pair. A product is NaN unless its factors are finite.
func momentsOf(y, x float64) datum.Datum {
	return moments{x, y, math.Abs(0 * x), math.Abs(0 * y), math.Abs(0 * x * y)}.encode()
}

// combineMoments takes two states, of m and of n pairs.
func combineMoments(m float64, leftState datum.Datum, n float64, rightState datum.Datum) (datum.Datum, error) {
	left, right := decodeMoments(leftState), decodeMoments(rightState)
	all := moments{x: left.x + right.x, y: left.y + right.y}
	dx, dy, scale := right.x*(m+n)-all.x*n, right.y*(m+n)-all.y*n, 1/(m*n*(m+n))
	all.xx, all.yy, all.xy = left.xx+right.xx+dx*dx*scale, left.yy+right.yy+dy*dy*scale, left.xy+right.xy+dx*dy*scale
	_, err := checkFloat(datum.Float8, all.xx+all.yy, false, true)
	return all.encode(), err
}

func regression(name string, count float64, state datum.Datum) datum.Datum {
	if count == 0 {
		return datum.Null
	}
	m := decodeMoments(state)
	value, defined := 0.0, true
	switch name {
	case "regr_avgx":
		value = m.x / count
	case "regr_avgy":
		value = m.y / count
	case "regr_sxx":
		value = m.xx
	case "regr_syy":
		value = m.yy
	case "regr_sxy":
		value = m.xy
	case "covar_pop":
		value = m.xy / count
	case "covar_samp":
		value, defined = m.xy/(count-1), count > 1
	case "corr":
		value, defined = m.xy/math.Sqrt(m.xx*m.yy), m.xx != 0 && m.yy != 0
	case "regr_slope":
		value, defined = m.xy/m.xx, m.xx != 0
	case "regr_intercept":
		value, defined = (m.y-m.x*m.xy/m.xx)/count, m.xx != 0
	case "regr_r2":
		value, defined = 1, m.xx != 0
		if m.yy != 0 {
			value = m.xy * m.xy / (m.xx * m.yy)
		}
	}
	if !defined {
		return datum.Null
	}
	return datum.NewFloat(value)
}
