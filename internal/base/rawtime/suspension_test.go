package rawtime

import (
	"testing"
	"time"

	"ledgerline/internal/base/machine"
)

func TestOnlyAClockThatRunsAheadCountsAsASuspension(t *testing.T) {
	const second = int64(time.Second)
	var now machine.Clocks
	w := (*watch)(nil).after(now, true)
	for _, step := range []struct {
		name                  string
		monotonic, boot, wall int64
		preempted             int64 // within the reading, before and after the other clocks
		counts                uint64
	}{
		{name: "a pause of the process", monotonic: 60 * second, boot: 60 * second, wall: 60 * second},
		{name: "a slow reading", monotonic: second, boot: second, wall: second, preempted: second / 4},
		{name: "the reading after it", monotonic: second, boot: second, wall: second},
		{name: "a suspension", boot: second / 100, wall: second / 100, counts: 1},
		{name: "the reading after it", monotonic: 1, boot: 1, wall: 1},
		{name: "a step back", monotonic: second, boot: second, wall: -60 * second},
		{name: "a frozen machine whose wall clock is then set", wall: second, counts: 1},
		{name: "a suspension that a step back hides", boot: second, counts: 1},
	} {
		now = machine.Clocks{Before: now.Before + step.monotonic, Boot: now.Boot + step.boot, Wall: now.Wall + step.wall}
		reading, before := now, w.count
		reading.Before, reading.After = now.Before-step.preempted, now.Before+step.preempted
		w = w.after(reading, true)
		if w.count-before != step.counts {
			t.Errorf("%s counts %d times", step.name, w.count-before)
		}
	}
}
