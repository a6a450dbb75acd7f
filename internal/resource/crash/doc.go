// Package crash starts a node's process again after a crash inside the embedded etcd.
//
// etcd maps its database file into memory, so a bad page can cause a panic or a fault in any of its
// goroutines. Go can recover from that only in the same goroutine, and etcd has no hook there. But the
// runtime can be told to copy its report of a crash to a file, and then to raise SIGABRT. A handler
// in C reads that report, and executes the program again if the failed goroutine was in etcd.
// Any other crash ends the process with status 2, as usual.
package crash
