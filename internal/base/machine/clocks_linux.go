package machine

/*
#cgo noescape read_clocks
#cgo nocallback read_clocks
#include <stdint.h>
#include <time.h>

typedef struct { int64_t before, boot, wall, after; } clocks;

static int64_t nanoseconds(clockid_t clock) {
	struct timespec now;
	clock_gettime(clock, &now);
	return (int64_t)now.tv_sec * 1000000000 + now.tv_nsec;
}

static clocks read_clocks(void) {
	clocks c;
	c.before = nanoseconds(CLOCK_MONOTONIC);
	c.boot = nanoseconds(CLOCK_BOOTTIME);
	c.wall = nanoseconds(CLOCK_REALTIME);
	c.after = nanoseconds(CLOCK_MONOTONIC);
	return c;
}
*/
import "C"

// ReadClocks implements Clock.
func (Host) ReadClocks() Clocks {
	c := C.read_clocks()
	return Clocks{Before: int64(c.before), Boot: int64(c.boot), Wall: int64(c.wall), After: int64(c.after)}
}
