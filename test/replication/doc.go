// Package replication tests, on real processes, that shards outlive their nodes
// and their disks.
package replication
