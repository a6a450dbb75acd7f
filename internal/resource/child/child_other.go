//go:build !linux

package child

import (
	"errors"
	"io"
	"os"
	"time"
)

// A Process cannot exist here. See child_linux.go for what these functions do.
type Process struct{}

func Start([]string) (*Process, error) { return nil, errors.ErrUnsupported }
func Serve(int64, int, func(*Thread, io.ReadWriteCloser, *os.File)) error {
	return errors.ErrUnsupported
}

// A Thread cannot either.
type Thread struct{}

func (*Thread) Follow()             {}
func (*Thread) Offer()              {}
func (*Thread) Time() time.Duration { return 0 }

func (*Process) Dial(*os.File) (io.ReadWriteCloser, error) { return nil, errors.ErrUnsupported }
func (*Process) Confine(float64)                           {}
func (*Process) SetIdle(bool) error                        { return errors.ErrUnsupported }
func (*Process) Kill()                                     {}
func (*Process) Check() (time.Duration, bool)              { return 0, false }
func (*Process) WantsCPU() bool                            { return false }
