// Package disk tests, on real processes, what nodes do about disks that are
// full, hung or corrupt.
package disk
