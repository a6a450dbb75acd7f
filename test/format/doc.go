// Package format tests that stored and transmitted bytes change only on purpose,
// and that a cluster moves safely from one format version to the next.
//
//	go test ./test/format -rewrite                  updates the golden files
//	go test ./test/format -rewrite -new-directory   also writes the newest version's data directory
//
// Use the second only in the commit that introduces a version. See package wire
// for how to change a format.
package format
