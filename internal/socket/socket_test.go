package socket_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/socket"
)

func pair(t *testing.T) (a, b *socket.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	if dialErr != nil {
		t.Fatal(dialErr)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return socket.Wrap(dialed), socket.Wrap(accepted)
}

func TestTryWriteStopsWhereWriteWaits(t *testing.T) {
	a, b := pair(t)
	const piece = 50_001
	want := make([]byte, 1000*piece) // far more than a socket holds
	rand.NewChaCha8([32]byte{}).Read(want)
	sent := 0
	for n := piece; n == piece; sent += n {
		n = a.TryWrite(want[sent : sent+piece])
	}
	if sent == 0 {
		t.Fatal("an empty socket took nothing")
	}
	go func() {
		defer a.Close()
		for part := range slices.Chunk(want[sent:], piece) {
			a.Write(part)
		}
	}()
	var got bytes.Buffer
	if _, err := io.Copy(struct{ io.Writer }{&got}, b); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("got %d bytes of %d, %v", got.Len(), len(want), err)
	}
}

func TestDeadlinesAndCloseEndAReadAsTheyDoInNet(t *testing.T) {
	a, _ := pair(t)
	a.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	a.SetReadDeadline(time.Time{})
	go a.Close()
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("closed: %v", err)
	}
	if _, err := a.Write(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write after that: %v", err)
	}
}

func TestAConnectionThatIsNoSocketStillWorks(t *testing.T) {
	near, far := net.Pipe()
	a, b := socket.Wrap(near), socket.Wrap(far)
	if n := a.TryWrite([]byte("lost")); n != 0 {
		t.Fatalf("wrote %d bytes with nobody reading", n)
	}
	go func() { a.Write([]byte("kept")); a.Close() }()
	if got, err := io.ReadAll(b); string(got) != "kept" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
}
