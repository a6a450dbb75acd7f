package bulk

import (
	"bytes"
	"testing"

	"ledgerline/internal/base/pgerr"
)

func receiveAll(stream []byte) (data []byte, err error) {
	p := pipe{conn: bytes.NewBuffer(stream)}
	err = p.receiveSeries(func(part []byte) error {
		data = append(data, part...)
		return nil
	})
	return data, err
}

func TestDamagedSeriesNeverPasses(t *testing.T) {
	var sent bytes.Buffer
	p := pipe{conn: &sent}
	for _, k := range []chunk{{Data: []byte("one, ")}, {Data: []byte("two")}, {}} {
		if err := p.send(&k); err != nil {
			t.Fatal(err)
		}
	}
	stream := sent.Bytes()
	if data, err := receiveAll(stream); err != nil || string(data) != "one, two" {
		t.Fatalf("received %q, %v", data, err)
	}
	for i := range stream {
		if data, err := receiveAll(stream[:i]); err == nil {
			t.Errorf("cut at byte %d, it passed as %q", i, data)
		}
		flipped := bytes.Clone(stream)
		flipped[i] ^= 1
		if data, err := receiveAll(flipped); err == nil {
			t.Errorf("with byte %d flipped, it passed as %q", i, data)
		}
	}
}

func TestFinalErrorCrossesThePipe(t *testing.T) {
	var sent bytes.Buffer
	if err := (&pipe{conn: &sent}).send(&chunk{Error: pgerr.New(pgerr.DivisionByZero, "division by zero")}); err != nil {
		t.Fatal(err)
	}
	if _, err := receiveAll(sent.Bytes()); !pgerr.Is(err, pgerr.DivisionByZero) {
		t.Errorf("received %v", err)
	}
}
