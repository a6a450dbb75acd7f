package clock

import (
	"strconv"

	"ledgerline/internal/base/machine"
)

// scheduledNodes returns the size of cluster that a node schedules its rounds for.
//
// With LEDGERLINE_ROUNDS_AS_FOR=400 in their environment, a few machines ration their rounds and use relays as 400 would.
// That only slows them, so it is for benchmarks that stand in for a larger cluster. See journal 4901.
func scheduledNodes(actual int) int {
	pretended, _ := strconv.Atoi(machine.Current().Getenv("LEDGERLINE_ROUNDS_AS_FOR"))
	return max(actual, pretended)
}
