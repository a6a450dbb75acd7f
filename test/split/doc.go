// Package split tests online shard splits on real processes. The simulation and the checker have the variant "splits" too.
package split
