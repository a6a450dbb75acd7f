package transport

import (
	"sync"
	"testing"
	"time"
)

func observeCalls(c *coalescer, pattern ...time.Duration) {
	for i := range 5000 {
		c.observeCall(pattern[i%len(pattern)])
	}
}

func TestWritesAreNotDelayedWhileManyCallsAreQuick(t *testing.T) {
	var c coalescer
	observeCalls(&c, time.Second)
	observeCalls(&c, quickCall, time.Second, time.Second)
	for range 100 {
		if c.await() {
			t.Fatalf("a write waited, with a typical call of %v", time.Duration(c.typicalCall.Load()))
		}
	}
}

func TestSlowCallsSpaceOutEachConnectionsWrites(t *testing.T) {
	const writes = 20
	var c coalescer
	observeCalls(&c, time.Second)
	if c.await() {
		t.Error("the first write after a pause waited")
	}
	var connections sync.WaitGroup
	for range 8 {
		connections.Go(func() {
			began := time.Now()
			for range writes {
				c.await()
			}
			if took := time.Since(began); took < (writes-2)*maxWriteInterval {
				t.Errorf("%d writes took only %v", writes, took)
			}
		})
	}
	connections.Wait()
}
