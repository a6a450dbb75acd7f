//go:build !linux

package tuning

func useHugePages(int64)    {}
func shortenTimeSlices()    {}
func raiseTimerSlack() bool { return false }
