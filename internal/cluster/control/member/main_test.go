package member

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// maxParallel bounds the tests that run at once. Most of them keep a core busy with members of their own, whose
// timeouts run on the real clock. With one test for each core of a shared machine, they starve one another.
const maxParallel = 6

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallel))); err != nil {
		panic(err)
	}
	m.Run()
}
