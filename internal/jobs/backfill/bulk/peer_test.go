package bulk

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
)

// converse sends a text from one end of TLS to the other. It returns what arrived, and what went over the connection.
func converse(senderSecret, receiverSecret, text string) (arrived string, sent []byte, err error) {
	near, far := net.Pipe()
	var tapped bytes.Buffer
	done := make(chan error)
	go func() {
		conn := struct {
			io.Reader
			io.Writer
		}{near, io.MultiWriter(&tapped, near)}
		_, err := io.WriteString(encrypt(conn, []byte(senderSecret), true), text)
		done <- errors.Join(err, near.Close())
	}()
	got := make([]byte, len(text))
	n, err := io.ReadFull(encrypt(far, []byte(receiverSecret), false), got)
	err = errors.Join(err, far.Close(), <-done)
	return string(got[:n]), tapped.Bytes(), err
}

func TestOnlyAPeerThatKnowsTheSecretGetsTheFiles(t *testing.T) {
	const text = "the entries of an index"
	if arrived, sent, err := converse("secret", "secret", text); arrived != text || err != nil || bytes.Contains(sent, []byte(text)) {
		t.Errorf("%q arrived (%v), as %q", arrived, err, sent)
	}
	if arrived, _, err := converse("secret", "guess", text); arrived != "" || !errors.Is(err, errWrongPeer) {
		t.Errorf("with another secret %q arrived (%v)", arrived, err)
	}
}
