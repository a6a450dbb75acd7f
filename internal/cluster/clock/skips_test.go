package clock

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
)

func TestSkippedTimeDoesNotCount(t *testing.T) {
	t.Parallel()
	plane := controltest.Start(t).Join(control.Config{})
	for _, s := range []skip{{from: 0, to: 50}, {from: 100, to: 900}, {from: 910, to: 2000}, {from: 2005, to: 2006}} {
		if _, err := plane.Txn(t.Context()).Then(s.record()...).Commit(); err != nil {
			t.Fatal(err)
		}
	}
	skips, err := LoadSkips(t.Context(), plane)
	if err != nil || len(skips) != 2 || skips.Since(0) != 1890 || skips.Since(skips[0].revision) != 1090 {
		t.Fatalf("got %v: %v", skips, err)
	}
	for by, want := range map[time.Duration]base.Timestamp{5: 2005, 15: 905, 25: 95} {
		if got := skips.Rewind(2010, by); got != want {
			t.Errorf("%d before 2010 is %d, want %d", by, got, want)
		}
	}
	if err := skips.Forget(t.Context(), plane, 905); err != nil {
		t.Fatal(err)
	}
	if left, err := LoadSkips(t.Context(), plane); len(left) != 1 || left[0] != skips[1] {
		t.Errorf("%v are left: %v", left, err)
	}
}
