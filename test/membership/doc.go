// Package membership tests, on real processes, how nodes found, join and come
// back to a cluster, and how the control plane and the clock outlast them.
package membership
