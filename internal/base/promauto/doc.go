// Package promauto stands in for Prometheus's package of the same name, whose metrics belong to the
// process. Those made here belong to the node: in an ordinary build that is the same thing, and in
// a simulation each node has values of its own (see package machine).
package promauto
