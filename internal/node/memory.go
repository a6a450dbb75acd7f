package node

import (
	"fmt"
	"os"
)

const (
	minMemory = 128_000_000
	// By default a node takes a quarter of the machine, within these bounds.
	// The rest is left to the page cache, which holds blocks compressed.
	minDefaultMemory = 512 << 20
	maxDefaultMemory = 16 << 30
	// fixedMemory is resident whatever the node does: mostly its own code.
	fixedMemory = 56 << 20
)

// A budget divides a node's memory. Nothing is taken until it is needed.
type budget struct {
	store int64 // Pebble's cache and memtables, which are outside Go's heap
	heap  int64 // Go's soft limit

	// Parts of the heap. What they leave is for messages, for Raft's entries,
	// and for the garbage between collections.
	rows, backfill, writes, queries int64
}

func divide(memory int64) budget {
	percent := (memory - fixedMemory) / 100
	return budget{
		store:    30 * percent,
		heap:     62 * percent, // the last 8 cover what malloc and the collector overshoot
		rows:     5 * percent,
		backfill: 20 * percent,
		writes:   15 * percent,
		queries:  8 * percent,
	}
}

func defaultMemory() int64 {
	machine := readNumber("/proc/meminfo", "MemTotal: %d") << 10
	if container := readNumber("/sys/fs/cgroup/memory.max", "%d"); container > 0 {
		machine = min(machine, container)
	}
	return min(max(machine/4, minDefaultMemory), maxDefaultMemory)
}

// readNumber returns 0 if the file does not exist or does not begin as expected.
func readNumber(path, format string) (n int64) {
	text, _ := os.ReadFile(path)
	fmt.Sscanf(string(text), format, &n)
	return n
}
