//go:build !linux

package pace

func offerCore() {}
