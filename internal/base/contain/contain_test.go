package contain

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestTheInnermostFunctionThatIsNoLibraryDecides(t *testing.T) {
	for _, c := range []struct {
		functions []string
		shared    bool
	}{
		{[]string{"runtime.panicmem", module + "sql/exec.(*locker).next"}, false},
		{[]string{module + "base/invariant.Violated", module + "kv/shard.(*leader).lock", module + "sql.(*Session).Query"}, true},
		{[]string{module + "value/datum.AppendKey", module + "table/pushdown.(*reducer).Add", module + "kv/shard.(*machine).scan"}, false},
		{[]string{"github.com/cockroachdb/pebble.(*DB).Apply", module + "storage/store.(*Store).Write", module + "jobs/split.run"}, true},
		{[]string{module + "kv/txn.(*Txn).Scan.func1"}, false},
		{[]string{module + "kv/txn.(*Txn).retryAttempts", module + "kv/txn.(*Txn).Commit"}, true},
		{[]string{module + "sql/tablelock.(*Service).apply"}, true},
		{[]string{module + "sqlite.Open"}, true},
	} {
		if got := isShared(c.functions); got != c.shared {
			t.Errorf("%v: shared is %t", c.functions, got)
		}
	}
}

func TestAPanicInAGroupIsItsError(t *testing.T) {
	group, ctx := WithContext(t.Context())
	group.Go(func() error { <-ctx.Done(); return ctx.Err() })
	group.Go(func() error { panic("planted") })
	if err := fmt.Errorf("wrapped: %w", group.Wait()); Panic(err) == nil || Panic(errors.New("other")) != nil {
		t.Errorf("got %v", err)
	}
}

//go:noinline
func breakSharedState() { panic("planted") }

func TestAPanicInSharedStateStopsTheProcessWhoeverRecovers(t *testing.T) {
	const variable = "CONTAIN_TEST_CHILD"
	if os.Getenv(variable) != "" {
		scopes["base/contain.breakSharedState"] = shared
		defer func() { _ = recover() }() // as a server of HTTP does
		_ = Do(breakSharedState)
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), variable+"=1")
	output, err := child.CombinedOutput()
	if err == nil || !strings.HasPrefix(string(output), "panic: planted") || !strings.Contains(string(output), "breakSharedState") {
		t.Errorf("the process ended with %v, and printed %s", err, output)
	}
}
