// Package sqllogictest runs files of SQLite's sqllogictest corpus against a node.
// The corpus is not part of this repository:
//
//	go test ./test/sqllogictest -corpus DIR
package sqllogictest
