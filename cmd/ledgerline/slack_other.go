//go:build !linux

package main

func slackenTimers() bool { return false }
