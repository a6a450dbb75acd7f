// Package security tries each way into a secure cluster from outside: SQL, HTTP, the transport
// between nodes, and etcd. It then checks what a user with few privileges can do and see.
package security
