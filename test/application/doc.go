// Package application runs a small application that uses many features on the same tables, while those tables are
// migrated, the shards split and the nodes fail. "ledgerline torture" gives each feature tables of its own, and so
// does not see what one does to another.
//
// The default runs are short. These are longer:
//
//	go test ./test/application -v -run Faults -faults 30 -lease 3s -seed 7
//	go test ./test/application -v -run NoAnswer -migrations 900 -seed 7
package application
