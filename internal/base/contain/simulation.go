//go:build simulation

package contain

// stopsAlways makes every panic fail its seed, since the simulation does not read the nodes' logs.
const stopsAlways = true
