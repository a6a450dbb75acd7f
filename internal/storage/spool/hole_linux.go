package spool

import "golang.org/x/sys/unix"

// punchHole frees a part of a file. If the file system cannot, the space comes back when the file is closed, and is used again until then.
func punchHole(descriptor uintptr, at, length int64) {
	for unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, length) == unix.EINTR {
	}
}
