// Package format tests that stored and transmitted bytes change only on purpose,
// and that a cluster moves safely from one format version to the next.
//
//	go test ./test/format -rewrite                                   updates the golden files
//	go test ./test/format -run WriteARelease -write-release COMMIT   stores a directory and a backup of a release
//
// Use the second once for each release, and add that to testcluster.Releases. See package wire
// for how to change a format.
package format
