package machine

// #include <stdlib.h>
import "C"

import "unsafe"

// Malloc returns zeros outside Go's heap, from the allocator that Pebble's cache uses. Simulated nodes share that, as they do the heap.
func Malloc(bytes int) []byte {
	memory := unsafe.Slice((*byte)(C.malloc(C.size_t(bytes))), bytes)
	clear(memory)
	return memory
}

// Free gives back what Malloc has returned.
func Free(memory []byte) { C.free(unsafe.Pointer(unsafe.SliceData(memory))) }
