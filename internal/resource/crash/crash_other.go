//go:build !linux

package crash

// RestartAfterEtcd does nothing on this system.
func RestartAfterEtcd() error { return nil }
