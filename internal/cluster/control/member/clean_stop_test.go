package member

import (
	"fmt"
	"slices"
	"testing"
)

func TestAProofHoldsOnlyForItsDiskAndWithAllItsWitnesses(t *testing.T) {
	var five membership
	for id := range uint64(5) {
		five.Members = append(five.Members, memberInfo{Address: fmt.Sprint(id + 1), ID: id + 1})
	}
	for name, spoil := range map[string]func(self *status, witness *testimony){
		"":                        func(*status, *testimony) {},
		"an older log":            func(self *status, _ *testimony) { self.Log.Index-- },
		"an older term":           func(self *status, _ *testimony) { self.Term-- },
		"an empty disk":           func(self *status, _ *testimony) { *self = status{Address: "1", Membership: five} },
		"another member's disk":   func(self *status, _ *testimony) { self.ID = 9 },
		"a witness has moved on":  func(_ *status, w *testimony) { w.Status.Term++ },
		"they were in two terms":  func(_ *status, w *testimony) { w.Status.Term, w.Proof.Witnesses["3"] = 8, 8 },
		"a witness has restarted": func(_ *status, w *testimony) { w.Proof = stopProof{} },
		"another stands in":       func(_ *status, w *testimony) { w.Status.Address, w.Status.ID = "4", 4 },
		"the voters have changed": func(_ *status, w *testimony) { w.Status.Membership.Members = five.Members[:4] },
	} {
		self := status{Address: "1", ID: 1, Membership: five, Term: 7, Log: position{7, 100}}
		proof := stopProof{Member: 1, Term: self.Term, Log: self.Log, Witnesses: map[string]uint64{"2": 7, "3": 7}}
		testimonies := []testimony{
			{status{Address: "2", ID: 2, Membership: five, Term: 7}, proof},
			{status{Address: "3", ID: 3, Membership: five, Term: 7}, proof},
		}
		spoil(&self, &testimonies[1])
		var want []memberInfo
		if name == "" {
			want = five.Members[1:3]
		}
		if got := witnessesOf(self, testimonies); !slices.Equal(got, want) {
			t.Errorf("%q: the witnesses are %v, want %v", name, got, want)
		}
	}
}
