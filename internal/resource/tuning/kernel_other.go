//go:build !linux

package tuning

import "time"

func hugeBytes(int64) int64              { return 0 }
func inheritHugeMalloc(int64)            {}
func useHugePages(int64)                 {}
func shortenTimeSlices()                 {}
func raiseTimerSlack(time.Duration) bool { return false }
