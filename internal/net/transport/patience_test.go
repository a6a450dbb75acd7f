package transport

import "testing"

func TestOnlyALargeMessageAndAStallTogetherAllowALongerSilence(t *testing.T) {
	var p patience
	want := func(when string, ticks int) {
		t.Helper()
		if got := p.extraTicks(); got != ticks {
			t.Errorf("%s: %d extra ticks, want %d", when, got, ticks)
		}
	}
	pass := func(ticks int) {
		for range ticks {
			p.tick(tickInterval)
		}
	}
	p.noteMessage(largeMessageBytes - 1)
	p.noteStall()
	want("a stall among small messages", 0)
	pass(patienceTicks)
	p.noteMessage(30 << 20)
	p.noteMessage(10 << 20)
	want("large messages without a stall", 0)
	pass(10)
	p.tick(deadTicks * tickInterval)
	want("then a stall of this node", 60)
	pass(patienceTicks - 11)
	want("the messages are forgotten", 0)
}
