package admission

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestEachPollLetsAFewGoOnInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		polls, resumed := make(chan struct{}), make(chan int, 5)
		q := idleQueue{awaitPoll: func() { <-polls }, perPoll: 2}
		for i := range cap(resumed) {
			go func() {
				q.wait()
				resumed <- i
			}()
			synctest.Wait()
		}
		for _, want := range [][]int{{0, 1}, {2, 3}, {4}} {
			polls <- struct{}{}
			synctest.Wait()
			var got []int
			for len(resumed) > 0 {
				got = append(got, <-resumed)
			}
			slices.Sort(got)
			if !slices.Equal(got, want) {
				t.Fatalf("%v went on, not %v", got, want)
			}
		}
	})
}

// The wait is counted in slices, so the machine's speed does not matter. With runtime.Gosched it is thousands.
func TestAMessageOvertakesLongWorkOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	var received atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer out.Close()
	reader.Go(func() {
		defer in.Close()
		for {
			if _, err := in.Read(make([]byte, 1)); err != nil {
				return
			}
			received.Store(true)
		}
	})
	cores, waits := newScheduler(), make([]int, 101)
	for i := range waits {
		cores.awaitIdle() // the reader parks
		if _, err := out.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; !received.Swap(false); waits[i]++ {
			cores.awaitIdle()
		}
	}
	slices.Sort(waits)
	if waits[len(waits)/2] > 2 {
		t.Errorf("messages waited for so many slices: %v", waits)
	}
}
