//go:build !linux

package utilization

func processorSeconds() (taken, idle float64) { return 0, 0 }
