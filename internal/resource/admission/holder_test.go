package admission

import (
	"testing"
	"testing/synctest"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/quota"
)

func TestOnlyAwaitedHoldersOverdrawAndOnlySoFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			used, bytes int64
			awaited     bool
			refusal     pgerr.Code
		}{
			{50, 50, false, ""},
			{100, 1, false, pgerr.OutOfMemory},
			{100, 90, true, ""},
			{110, 15, true, ""},
			{110, 16, true, pgerr.OutOfMemory},
			{0, 101, true, pgerr.ProgramLimitExceeded},
		} {
			memory := quota.New(100)
			memory.Charge(c.used)
			var refusal pgerr.Code
			if err := ReserveForHolder(t.Context(), memory, "thing", c.bytes, func() bool { return c.awaited }); err != nil {
				refusal = pgerr.From(err).Code
			} else {
				memory.Release(c.bytes)
			}
			if refusal != c.refusal || memory.Used() != c.used {
				t.Errorf("%+v: got %q, and %d are left in use", c, refusal, memory.Used())
			}
		}
	})
}
