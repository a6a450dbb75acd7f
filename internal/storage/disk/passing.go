package disk

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

const (
	// A reading is made so many times, this far apart, before its failure is believed.
	confirmTries = 3
	confirmPause = 100 * time.Millisecond
)

// verdicts are the errors by which the kernel says something about a file itself. File systems report a
// failed checksum as EBADMSG.
var verdicts = []syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EBADMSG}

// MayPass reports whether any part of an error is a failed system call that proves nothing about the data: a lack
// of descriptors, memory or permission, another process's lock, or a device that did not answer. No copy
// may be taken for damaged or absent on such an error.
func MayPass(err error) bool {
	switch e := err.(type) {
	case syscall.Errno:
		return !slices.Contains(verdicts, e)
	case interface{ Unwrap() error }:
		return MayPass(e.Unwrap())
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(e.Unwrap(), MayPass)
	}
	return false
}

// IsUnreadable reports whether the device has failed a read. That may pass, but on a bad sector it never does.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// Confirm repeats a reading that fails, and returns the last error. It does so for any error, since
// libraries report some failed calls as bad data.
func Confirm(read func() error) error {
	err := read()
	for try := 1; err != nil && try < confirmTries; try++ {
		time.Sleep(confirmPause)
		err = read()
	}
	return err
}
