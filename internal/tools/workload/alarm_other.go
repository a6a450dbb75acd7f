//go:build !linux

package workload

import "time"

// An alarm wakes a goroutine on time. With kqueue, Go's own timers do.
type alarm struct{}

func newAlarm() (*alarm, error) { return new(alarm), nil }

func (*alarm) Close() error { return nil }

func (*alarm) sleep(duration time.Duration) { time.Sleep(duration) }
