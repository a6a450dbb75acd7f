package testcluster

import (
	"testing"
	"time"
)

func TestATestThatHasATurnDoesNotQueueAgain(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()) // a budget of its own
	passesTheQueue := func(t *testing.T) {
		queue.Lock() // as another test does while it waits
		giveUp := time.AfterFunc(WaitTimeout, queue.Unlock)
		AwaitTurn(t, 1)
		if !giveUp.Stop() {
			t.Fatal("it has waited in line")
		}
		queue.Unlock()
	}
	t.Run("holder", func(t *testing.T) {
		AwaitTurn(t, 1)
		passesTheQueue(t)
		t.Run("subtest", passesTheQueue)
		if hasTurn(t.Name() + "2") {
			t.Error("a test with a longer name shares the turn")
		}
	})
	if hasTurn(t.Name() + "/holder") {
		t.Error("the turn has outlasted its test")
	}
}
