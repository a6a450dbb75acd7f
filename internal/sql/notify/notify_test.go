package notify

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
)

var jobs = Channel{1, "jobs"}

func written(serial uint64, payload string) []control.Change {
	value, _ := json.Marshal(batch{position: position{7, serial}, Items: []*Notification{{Channel: jobs, Payload: payload}}})
	return []control.Change{{Key: prefix + "2", Value: value}}
}

// listening returns a paused listener of a node whose watch has begun after another's first batch.
func listening(ended **pgerr.Error) (*Hub, *Listener) {
	h := NewHub(nil, nil, 0)
	h.receive(control.Update{Reset: true, Changes: written(1, "early")})
	l := h.NewListener(func(cause *pgerr.Error) { *ended = cause })
	l.Change(Change{jobs, true})
	return h, l
}

func TestAWriteThatIsRepeatedOrLateIsDeliveredOnce(t *testing.T) {
	h, l := listening(nil)
	for _, serial := range []uint64{1, 2, 2, 3, 2} {
		h.receive(control.Update{Changes: written(serial, fmt.Sprint(serial))})
	}
	got := ""
	l.Resume(func(items []*Notification) {
		for _, n := range items {
			got += n.Payload
		}
	})
	if got != "23" {
		t.Errorf("got %s", got)
	}
}

func TestAListenerIsDisconnectedOnlyIfTheLostHistoryHadAWrite(t *testing.T) {
	var ended *pgerr.Error
	h, _ := listening(&ended)
	h.receive(control.Update{Reset: true, Changes: written(1, "early")})
	if ended != nil {
		t.Fatal(ended)
	}
	h.receive(control.Update{Reset: true, Changes: written(3, "late")})
	if ended != errMissed {
		t.Errorf("it ended with %v", ended)
	}
}

func TestAListenerThatTakesNothingIsDisconnected(t *testing.T) {
	var ended *pgerr.Error
	h, _ := listening(&ended)
	for serial := range uint64(minBacklog / 4000) {
		h.receive(control.Update{Changes: written(2+serial, strings.Repeat("x", 7000))})
	}
	if ended != errBehind || h.backlogBytes != 0 {
		t.Errorf("it ended with %v, and %d bytes wait", ended, h.backlogBytes)
	}
}

// relay gives a hub all that another has queued, as written at time 0.
func relay(from, to *Hub) {
	for b := from.next(clock.Interval{}, true); b != nil; b = from.next(clock.Interval{}, true) {
		value, _ := json.Marshal(b)
		to.receive(control.Update{Changes: []control.Change{{Key: prefix + "3", Value: value}}})
	}
}

func TestAnUnknownOutcomeDisconnectsListenersAfterItsDeadline(t *testing.T) {
	for _, items := range [][]*Notification{{{Channel: jobs}}, {{Channel: Channel{1, "other"}}, {Channel: jobs}}} {
		var ended *pgerr.Error
		h, _ := listening(&ended)
		sender := NewHub(nil, nil, 0)
		intent := sender.Intend(items)
		intent.deadline = 100
		intent.Abandon()
		sender.expire(99)
		relay(sender, h)
		if ended != nil {
			t.Fatal("it was disconnected while the commit could still happen")
		}
		sender.expire(100)
		relay(sender, h)
		if ended != errMissed || len(sender.open) != 0 {
			t.Errorf("it ended with %v, and %v are open", ended, sender.open)
		}
	}
}

func TestALostNodeDisconnectsListenersOnlyIfAnIntentIsOpen(t *testing.T) {
	for withdrawn, want := range []*pgerr.Error{errMissed, errMissed, nil} {
		var ended *pgerr.Error
		h, _ := listening(&ended)
		sender, items := NewHub(nil, nil, 0), []*Notification{{Channel: jobs}}
		intents := []*Intent{sender.Intend(items), sender.Intend(items)}
		sender.tail(0)
		relay(sender, h)
		for _, intent := range intents[:withdrawn] {
			intent.Withdraw()
		}
		relay(sender, h)
		h.expire(sender.deadline - 1)
		if ended != nil {
			t.Fatal("it was disconnected while the commit could still happen")
		}
		h.expire(sender.deadline)
		if ended != want {
			t.Errorf("with %d of 2 withdrawn, it ended with %v", withdrawn, ended)
		}
	}
}
