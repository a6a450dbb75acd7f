//go:build !linux

package spool

func punchHole(descriptor uintptr, at, length int64) {}
