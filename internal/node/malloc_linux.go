package node

// Pebble's cache comes from malloc. glibc gives each thread an arena of its own,
// and a block that is freed can be used again only in its arena. Goroutines move
// between threads, so in time every arena grows to hold much of the cache, and
// the process takes several times its budget. One arena prevents that. It must
// be asked for before Go starts its threads, and so from a constructor.

/*
#include <malloc.h>

__attribute__((constructor)) static void use_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
