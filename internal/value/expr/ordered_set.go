package expr

import (
	"math"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// IsOrderedSet reports whether an aggregate is called with WITHIN GROUP. Its first argument is then the value that it
// orders by, and its second the fraction, which is the same in every row.
func IsOrderedSet(name string) bool {
	return name == "percentile_cont" || name == "percentile_disc" || name == "mode"
}

// mode returns the first of the most frequent among some sorted inputs.
func mode(sorted []input) datum.Datum {
	best, longest, start := 0, 0, 0
	for i := range sorted {
		if sorted[i].sortKey != sorted[start].sortKey {
			start = i
		}
		if i-start > longest {
			best, longest = start, i-start
		}
	}
	return sorted[best].args[0]
}

func (a *Aggregate) percentiles(sorted []input) (datum.Datum, error) {
	fractions := sorted[0].args[1]
	if !a.Args[1].Type.Array || fractions.IsNull() {
		return a.percentile(sorted, fractions)
	}
	var values []datum.Datum
	for fraction := range fractions.Elements() {
		value, err := a.percentile(sorted, fraction)
		if err != nil {
			return datum.Null, err
		}
		values = append(values, value)
	}
	return datum.NewArray(values), nil
}

func (a *Aggregate) percentile(sorted []input, given datum.Datum) (datum.Datum, error) {
	fraction, count := given.Float(), float64(len(sorted))
	switch {
	case given.IsNull():
		return datum.Null, nil
	case !(0 <= fraction && fraction <= 1):
		return datum.Null, pgerr.New(pgerr.NumericValueOutOfRange, "percentile value %g is not between 0 and 1", fraction)
	case a.Name == "percentile_disc":
		return sorted[max(int(math.Ceil(fraction*count)), 1)-1].args[0], nil
	}
	below, share := math.Modf(fraction * (count - 1))
	low := sorted[int(below)].args[0]
	if share == 0 {
		return low, nil
	}
	high := sorted[int(below)+1].args[0]
	if a.Type.Kind == datum.Float8 {
		return datum.NewFloat(low.Float() + float64(share*(high.Float()-low.Float()))), nil
	}
	step, err := low.Interval().Neg()
	if err == nil {
		step, err = step.Add(high.Interval())
	}
	if err == nil {
		step, err = step.Scale(func(field float64) float64 { return field * share })
	}
	if err != nil {
		return datum.Null, err
	}
	return result(step.Add(low.Interval()))
}
