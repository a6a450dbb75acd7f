// Package build says what this binary was built from.
package build

import (
	"runtime"
	"runtime/debug"
)

// Info describes the binary.
type Info struct {
	// Version is the one that the go command stamps: the checkout's tag, or else its commit's time and
	// hash. It is "(devel)" for a build outside a repository.
	Version string
	Go      string
}

// Read returns this binary's Info.
func Read() Info {
	info := Info{Version: "(devel)", Go: runtime.Version()}
	if stamped, ok := debug.ReadBuildInfo(); ok && stamped.Main.Version != "" {
		info.Version = stamped.Main.Version
	}
	return info
}
