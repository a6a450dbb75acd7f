//go:build !linux

package clock

import "ledgerline/internal/control"

// sleep needs no help here: kqueue takes its timeouts in nanoseconds.
var sleep = control.Sleep
