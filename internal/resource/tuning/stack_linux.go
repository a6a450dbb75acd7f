package tuning

// The SQL parser runs on the stack of whichever thread calls it. The C library sizes those by `ulimit -s`, and
// gives them only 2 MB if that is unlimited. The size must be set before Go starts its threads, and so from a
// constructor. Pages that are never touched cost nothing.

/*
#define _GNU_SOURCE
#include <pthread.h>

__attribute__((constructor)) static void size_thread_stacks(void) {
	pthread_attr_t attributes;
	if (pthread_getattr_default_np(&attributes) == 0) {
		pthread_attr_setstacksize(&attributes, 8 << 20);
		pthread_setattr_default_np(&attributes);
		pthread_attr_destroy(&attributes);
	}
}
*/
import "C"
