//go:build !simulation

package contain

const stopsAlways = false
