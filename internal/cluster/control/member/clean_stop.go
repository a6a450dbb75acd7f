package member

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/cluster/control/peerhttp"
)

// A member that stops cleanly leaves a proof of how its disk ends in the memory of a few others, its
// witnesses, which are a majority together with it. If all of them show that proof at its next start, it has
// forgotten nothing, and they take the place of a recovery quorum.
//
// A copy of the disk matches the proof too. So a proof holds only while every witness is in the term that it was
// in at the stop, and any start ends that before the member sends a Raft message:
//
//   - A start with the proof moves every witness to a new term.
//   - A start without it moves a recovery quorum to a new term, or has a majority of the others elect a new
//     leader. Either includes a witness, also after one change of the membership. A witness's log would show a second.
//
// The witnesses must have been in one term. Otherwise the others could commit with the one that is behind, and
// elect the one that is ahead, and neither's term would end.
//
// A witness that restarts has lost the proof, so its own disk plays no part.

const (
	proofPath = "/etcd/clean-stop"
	// proofTimeout bounds what leaving a proof adds to a stop.
	proofTimeout = 2 * time.Second
)

// A stopProof describes the disk with which a member has stopped.
type stopProof struct {
	Member, Term uint64
	Log          position
	Witnesses    map[string]uint64 // their terms, by address
}

// A testimony is a running member's status, with its log, and the proof that it holds for some other.
type testimony struct {
	Status status
	Proof  stopProof
}

func (m *Member) serveTestimony(s *server, w http.ResponseWriter, r *http.Request) {
	state, err := m.statusWithLog()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	held, _ := s.proofs.Load(r.FormValue("member"))
	proof, _ := held.(stopProof)
	json.NewEncoder(w).Encode(testimony{state, proof})
}

func (s *server) keepProof(w http.ResponseWriter, r *http.Request) {
	var proof stopProof
	if err := json.Unmarshal([]byte(r.FormValue("proof")), &proof); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.proofs.Store(fmt.Sprint(proof.Member), proof)
}

// leaveProof is for a member whose server has stopped, and had caught up before.
func (m *Member) leaveProof() {
	ctx, cancel := context.WithTimeout(context.Background(), proofTimeout)
	defer cancel()
	self := m.status()
	voters := addresses(self.Membership.voters())
	if len(voters) < 3 { // a recovery quorum is then no more than a majority
		return
	}
	if _, err := readLog(m.Dir, &self); err != nil {
		return
	}
	answers := make(chan []testimony, len(voters))
	others := slices.DeleteFunc(slices.Clone(voters), func(address string) bool { return address == m.Address })
	for _, address := range others {
		go func() { answers <- peerhttp.Gather[testimony](ctx, m.Dial, []string{address}, proofPath, proofTimeout) }()
	}
	proof := stopProof{Member: self.ID, Term: self.Term, Log: self.Log, Witnesses: map[string]uint64{}}
	for asked := 0; len(proof.Witnesses) < len(voters)/2; asked++ {
		if asked == len(others) {
			return
		}
		for _, t := range <-answers {
			// A term that is far ahead might not end with the next start. One ahead is the member's successor as leader.
			if t.Status.Cluster == self.Cluster && t.Status.Recovered && t.Status.Term <= self.Term+1 {
				proof.Witnesses[t.Status.Address] = t.Status.Term
			}
		}
	}
	encoded, _ := json.Marshal(proof) // it has only numbers and strings
	var telling errgroup.Group
	for address := range proof.Witnesses {
		telling.Go(func() error {
			return peerhttp.Post(ctx, m.Dial, address, proofPath+"?"+url.Values{"proof": {string(encoded)}}.Encode(), proofTimeout)
		})
	}
	if telling.Wait() == nil {
		slog.Info("other members of etcd hold the proof of this clean stop")
	}
}

// findWitnesses returns the members that prove that this one's disk is current, or none.
func (m *Member) findWitnesses(ctx context.Context, heard discovery) []memberInfo {
	var running []string
	for _, s := range heard.answersFrom(heard.newest.Membership.voters()) {
		if s.Running {
			running = append(running, s.Address)
		}
	}
	path := fmt.Sprint(proofPath, "?member=", heard.self.ID)
	return witnessesOf(heard.self, peerhttp.Gather[testimony](ctx, m.Dial, running, path, slowRequestTimeout))
}

// witnessesOf is findWitnesses, given the status of the stopped member's disk and the others' answers.
func witnessesOf(self status, testimonies []testimony) (witnesses []memberInfo) {
	voters := self.Membership.voters()
	var named map[string]uint64
	for _, t := range testimonies {
		i := slices.IndexFunc(voters, t.Status.holds)
		term, isNamed := t.Proof.Witnesses[t.Status.Address]
		sameDisk := t.Proof.Member == self.ID && t.Proof.Term == self.Term && t.Proof.Log == self.Log
		if i >= 0 && sameDisk && isNamed && term == t.Status.Term && slices.Equal(t.Status.Membership.voters(), voters) {
			witnesses, named = append(witnesses, voters[i]), t.Proof.Witnesses
		}
	}
	terms := slices.Compact(slices.Sorted(maps.Values(named)))
	if len(witnesses) < len(named) || len(witnesses) < len(voters)/2 || len(terms) > 1 {
		return nil
	}
	return witnesses
}
