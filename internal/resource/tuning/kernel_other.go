//go:build !linux

package tuning

import "time"

func inheritHugeMalloc(int64)            {}
func useHugePages(int64)                 {}
func shortenTimeSlices()                 {}
func raiseTimerSlack(time.Duration) bool { return false }
