package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"
)

func TestOnlyAVerdictOnAFileCannotPass(t *testing.T) {
	opening := func(errno syscall.Errno) error {
		return fmt.Errorf("the log: %w", &fs.PathError{Op: "open", Err: errno})
	}
	for err, want := range map[error]bool{
		opening(syscall.EMFILE): true,
		opening(syscall.EIO):    true,
		errors.Join(opening(syscall.ENOENT), opening(syscall.ENOMEM)): true,
		opening(syscall.ENOENT): false,
		io.ErrUnexpectedEOF:     false,
	} {
		if MayPass(err) != want {
			t.Errorf("%v: got %v", err, !want)
		}
	}
}
