package txn

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
)

func TestAFirstReadIsRepeatedOnlyForAnErrorThatMayComeFromItsRows(t *testing.T) {
	for err, repeated := range map[error]bool{
		pgerr.New(pgerr.DivisionByZero, "division by zero"): true,
		admission.TooLate("shard"):                          false,
	} {
		var check snapshotCheck
		(&readCall[Scan, Page]{err: err}).follow(&check)
		if check.stale != repeated {
			t.Errorf("after %v the statement runs again: %t", err, check.stale)
		}
	}
}
