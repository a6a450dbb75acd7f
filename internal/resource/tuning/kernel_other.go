//go:build !linux

package tuning

func inheritHugeMalloc(int64) {}
func useHugePages(int64)      {}
func shortenTimeSlices()      {}
func raiseTimerSlack() bool   { return false }
