package expr

import (
	"math"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

func TestANumberThatCannotBeLaidOutIsRefused(t *testing.T) {
	for _, f := range []float64{math.NaN(), math.Inf(1), 1e15} {
		for _, template := range []string{"0.00", "FM0.00"} {
			e := call("to_char(float8,text)", NewConst(datum.NewFloat(f), datum.Float8.Type()), text(template))
			if d, err := e.Eval(nil, nil); !pgerr.Is(err, pgerr.FeatureNotSupported) {
				t.Errorf("%v as %s gave %q, %v", f, template, d.Text(), err)
			}
		}
	}
}
