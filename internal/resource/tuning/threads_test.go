package tuning

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestASmallHeapGetsFewThreads(t *testing.T) {
	t.Setenv("LEDGERLINE_TUNING", "off")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct{ cores, heapMB, want int }{{32, 116, 7}, {32, 40, 4}, {2, 40, 2}, {32, 4000, 32}} {
		runtime.GOMAXPROCS(c.cores)
		Apply(t.Context(), int64(c.heapMB)<<20, nil)
		if got := runtime.GOMAXPROCS(0); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
