package tuning

// Pebble's cache comes from malloc. glibc gives each thread an arena of its own,
// and a block that is freed can be used again only in its arena. Goroutines move
// between threads, so in time every arena grows to hold much of the cache, and
// the process takes several times its budget. One arena prevents that. It must
// be asked for before Go starts its threads, and so from a constructor.
//
// glibc also stops mapping large blocks on their own once it has seen one freed.
// The parser's buffers, and the store's blocks that hold large prepares, would then
// leave holes in the arena that stay resident. Fixed thresholds prevent that.

/*
#include <malloc.h>
#include <stdlib.h>
#include <string.h>

__attribute__((constructor)) static void configure_malloc(void) {
#ifdef M_ARENA_MAX
	const char *tuning = getenv("LEDGERLINE_TUNING"); // see off in tuning.go
	if (tuning != NULL && strcmp(tuning, "off") == 0) {
		return;
	}
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 256 << 10);
	mallopt(M_TRIM_THRESHOLD, 2 << 20);
#endif
}
*/
import "C"
