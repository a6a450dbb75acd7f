package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T) (near, far *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	wrap := func(conn net.Conn, err error) *Conn {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return Under(Wrap(conn))
	}
	return wrap(net.Dial("tcp", listener.Addr().String())), wrap(listener.Accept())
}

func TestBytesThatASocketCannotTakeYetKeepTheirOrder(t *testing.T) {
	for name, resume := range map[string]func(*Conn) error{
		"Flush": (*Conn).Flush,
		"Write": func(*Conn) error { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			near, far := pair(t)
			var written []byte
			random := rand.NewChaCha8([32]byte{})
			next := func(size int) []byte {
				written = append(written, make([]byte, size)...)
				random.Read(written[len(written)-size:])
				return written[len(written)-size:]
			}
			for refused := 0; refused < 2; { // nobody reads yet
				if sent, err := near.TryWrite(near, next(30_001)); err != nil {
					t.Fatal(err)
				} else if !sent {
					refused++
				}
			}
			read := make(chan []byte)
			go func() {
				all, _ := io.ReadAll(far)
				read <- all
			}()
			err := resume(near)
			for _, size := range []int{1, SmallBytes, 3 * SmallBytes} {
				_, failed := near.Write(next(size))
				err = errors.Join(err, failed)
			}
			near.Close()
			if got := <-read; err != nil || !bytes.Equal(got, written) {
				t.Errorf("%d bytes were written, and %d others were read: %v", len(written), len(got), err)
			}
		})
	}
}

func TestErrorsAreThoseOfAnyConnection(t *testing.T) {
	near, far := pair(t)
	buffer := make([]byte, 8)
	near.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := near.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
		t.Errorf("past the deadline: %v", err)
	}
	near.Close()
	if _, err := far.Read(buffer); err != io.EOF {
		t.Errorf("after the peer has closed: %v", err)
	}
	if _, err := near.Write(buffer); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after closing: %v", err)
	}
}

func TestASmallExchangeAllocatesNothing(t *testing.T) {
	near, far := pair(t)
	buffer := make([]byte, 1)
	if n := testing.AllocsPerRun(100, func() { near.Write(buffer); far.Read(buffer) }); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
