package testcluster

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/tools/tier"
	"ledgerline/internal/tools/turn"
)

// queue lets one test of this process wait in line at a time, so that packages get equal shares. Otherwise
// one whose tests run in sequence would wait behind hundreds of tests each time, until "go test" timed it out.
var queue sync.Mutex

// holders has the names of the tests that hold a turn.
var holders sync.Map

// CoresVariable names how many cores each turn of this process has been measured to keep busy.
const CoresVariable = "LEDGERLINE_TURN_CORES"

// AwaitTurn waits until the machine has room for that many nodes, and holds it until
// the test ends. Start calls it; so should a test that starts nodes in some other way.
//
// A test's later clusters, and those of its subtests, share its turn. To wait
// for another could deadlock, and would count against the first one's limit.
func AwaitTurn(t testing.TB, nodes int) {
	t.Helper()
	if hasTurn(t.Name()) {
		return
	}
	began := time.Now()
	queue.Lock()
	defer queue.Unlock()
	cores, err := strconv.ParseFloat(cmp.Or(os.Getenv(CoresVariable), "0"), 64)
	check(t, err)
	t.Attr(tier.QueuedAttribute, strconv.Itoa(nodes))
	held, err := turn.Await(turn.Work{Nodes: nodes, Race: underRaceDetector(), Cores: cores})
	check(t, err)
	t.Cleanup(held.End)
	holders.Store(t.Name(), true)
	t.Cleanup(func() { holders.Delete(t.Name()) })
	t.Attr(tier.TurnAttribute, time.Since(began).String())
	limitTurn(t)
}

// hasTurn says whether the named test, or one that it is a part of, holds a turn.
func hasTurn(name string) bool {
	for holder := range holders.Range {
		if strings.HasPrefix(name+"/", holder.(string)+"/") {
			return true
		}
	}
	return false
}

// TimeoutVariable names a limit on how long a test may hold its turn. It takes the place of the
// timeout of "go test", which also counts the time that a package waits for turns.
const TimeoutVariable = "LEDGERLINE_TURN_TIMEOUT"

// limitTurn ends the process, as "go test" would, if the test outlasts that limit.
func limitTurn(t testing.TB) {
	value := os.Getenv(TimeoutVariable)
	if value == "" {
		return
	}
	limit, err := time.ParseDuration(value)
	check(t, err)
	alarm := time.AfterFunc(limit, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s timed out after %v", t.Name(), limit))
	})
	t.Cleanup(func() { alarm.Stop() })
}
