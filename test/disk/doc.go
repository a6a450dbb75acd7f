// Package disk tests, on real processes, what nodes do about disks that are
// full, hung or corrupt.
//
// Two tests fail a few system calls of a start. This fails each in turn, on a lone node:
//
//	go test ./test/disk -run LoneNodeOutlastsAnyFailedCall -timeout 2h -v -calls 1000
package disk
