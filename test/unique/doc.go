// Package unique tests, on real processes, that an index which is not readable
// neither refuses nor delays a write, and that only a committed row fails a build.
package unique
