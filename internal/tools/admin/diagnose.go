package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/tools/nodehttp"
)

const (
	// reportTimeout is the silence after which a node counts as down.
	reportTimeout = 3 * time.Second
	// maxAskedAtOnce bounds the connections of one diagnosis.
	maxAskedAtOnce = 128
	// expiryWarning is how long before its certificate expires a node counts as a problem.
	expiryWarning = 14 * 24 * time.Hour
)

// Health is the verdict on a cluster.
type Health string

// A degraded cluster needs attention, and may fail some writes. One that is not serving has a
// shard that answers nothing, or has no node that takes statements.
const (
	Healthy    Health = "healthy"
	Degraded   Health = "degraded"
	NotServing Health = "not serving"
)

// A Problem is something that is wrong, and what to do about it.
type Problem struct {
	What     string   `json:"what"`
	Remedies []string `json:"remedies,omitempty"`
}

// A selfReport is a node's answer at /status, which needs no lease, time or quorum.
type selfReport struct {
	Address            string    `json:"address"`
	Joined             bool      `json:"joined"`
	Serving            bool      `json:"serving"`
	NotReady           string    `json:"not_ready"`
	Peers              []string  `json:"peers"`
	EtcdAwaits         []string  `json:"etcd_awaits"`
	ReplicasAwait      []string  `json:"replicas_await"`
	LacksWrites        []int64   `json:"lacks_writes"`
	TimeAwaits         []string  `json:"time_awaits"`
	TimeMembers        []int64   `json:"time_members"`
	CutLinks           []string  `json:"cut_links"`
	DiskFull           bool      `json:"disk_full"`
	DiskHangs          bool      `json:"disk_hangs"`
	SuspectIndexes     int       `json:"suspect_indexes"`
	UnfitIndexes       int       `json:"unfit_indexes"`
	Damaged            bool      `json:"damaged"`
	EtcdUnusable       string    `json:"etcd_unusable"`
	SetAside           bool      `json:"set_aside"`
	KeptAside          bool      `json:"kept_aside"`
	BrokenReplicas     int       `json:"broken_replicas"`
	TrustsDisk         bool      `json:"trusts_disk"`
	CertificateExpires time.Time `json:"certificate_expires"`
	Command            []string  `json:"command"`
}

// A survey is all that could be learned of a cluster.
type survey struct {
	Status
	sqlError error // why Status is empty

	login   string // the DSN with which other nodes are asked
	mu      sync.Mutex
	reports map[string]selfReport // by advertised address
	silent  map[string]error      // likewise
	// reachesPeers says that some node has answered at its advertised address. Otherwise the
	// silence of the others may mean only that we are outside their network.
	reachesPeers bool
}

// Diagnose finds out what is wrong with a cluster. It reads the system views if any node serves
// them, and asks every node that it learns of about itself.
func Diagnose(ctx context.Context, dsns []string) Status {
	s := &survey{login: dsns[0], reports: map[string]selfReport{}, silent: map[string]error{}}
	candidates := s.askGiven(ctx, dsns)
	if len(candidates) == 0 {
		candidates = s.askPeers(ctx)
	}
	if len(candidates) == 0 && len(s.reports) == 0 {
		candidates = nodesOf(dsns) // they may be of a version that has no /status
	}
	s.Status, s.sqlError = readStatus(ctx, candidates)
	if s.sqlError != nil {
		s.Status = Status{}
	}
	var reading sync.WaitGroup
	if s.sqlError == nil {
		reading.Go(func() { s.Findings, s.Vitals = readFindings(ctx, candidates) })
	}
	s.askPeers(ctx)
	s.checkReach(ctx)
	reading.Wait()
	s.judge()
	return s.Status
}

func askNode(ctx context.Context, node nodehttp.Node) (report selfReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	body, err := node.Get(ctx, "/status")
	if err == nil {
		err = json.Unmarshal(body, &report)
	}
	return report, err
}

// askGiven asks the nodes that the operator has named, and returns those that serve SQL.
func (s *survey) askGiven(ctx context.Context, dsns []string) (serving []nodehttp.Node) {
	var asking sync.WaitGroup
	for _, node := range nodesOf(dsns) {
		asking.Go(func() {
			report, err := askNode(ctx, node)
			if err != nil {
				return
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.reports[report.Address], s.login = report, node.DSN
			if report.Serving {
				serving = append(serving, node)
			}
		})
	}
	asking.Wait()
	return serving
}

// askPeers asks the nodes that are known by now and have not been asked, and returns those that serve SQL.
func (s *survey) askPeers(ctx context.Context) (serving []nodehttp.Node) {
	var asking errgroup.Group
	asking.SetLimit(maxAskedAtOnce)
	for _, address := range s.unasked() {
		asking.Go(func() error {
			node := nodehttp.Node{DSN: s.login, Address: address}
			report, err := askNode(ctx, node)
			s.mu.Lock()
			defer s.mu.Unlock()
			if _, older := errors.AsType[*nodehttp.StatusError](err); older && !wantsTLS(err) {
				return nil
			}
			if err != nil {
				s.silent[address] = err
				return nil
			}
			s.reports[address], s.reachesPeers = report, true
			if report.Serving {
				serving = append(serving, node)
			}
			return nil
		})
	}
	asking.Wait()
	return serving
}

// checkReach matters when every node that answers was named by the operator, so that none has been
// asked at its advertised address yet. It asks one of them there.
func (s *survey) checkReach(ctx context.Context) {
	if s.reachesPeers || len(s.silent) == 0 || len(s.reports) == 0 {
		return
	}
	_, err := askNode(ctx, nodehttp.Node{DSN: s.login, Address: slices.Min(slices.Collect(maps.Keys(s.reports)))})
	s.reachesPeers = err == nil
}

func (s *survey) unasked() []string {
	var addresses []string
	for _, node := range s.Nodes {
		if node.State != "removed" {
			addresses = append(addresses, node.Address)
		}
	}
	if s.Nodes == nil {
		for _, report := range s.reports {
			addresses = slices.Concat(addresses, report.Peers, report.EtcdAwaits, report.ReplicasAwait)
		}
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool {
		_, answered := s.reports[address]
		return answered || s.silent[address] != nil
	})
}

func (s *survey) note(health Health, what string, remedies ...string) {
	if s.Health != NotServing {
		s.Health = health
	}
	s.Problems = append(s.Problems, Problem{what, slices.DeleteFunc(remedies, func(remedy string) bool { return remedy == "" })})
}

// judge lists the problems, the causes before their effects.
func (s *survey) judge() {
	s.Health = Healthy
	for i, node := range s.Nodes {
		// etcd takes a node for live until five seconds after its death.
		if s.silent[node.Address] != nil && s.reachesPeers {
			s.Nodes[i].Live = false
		}
	}
	addresses := slices.Sorted(maps.Keys(s.reports))
	for _, address := range addresses {
		s.judgeWaits(s.reports[address])
	}
	s.judgeTimeQuorum(addresses)
	s.judgeAbsences()
	for _, address := range addresses {
		s.judgeNode(s.reports[address])
	}
	s.judgeFindings()
	s.judgeLostWrites(addresses)
	s.judgeShards()
	s.judgeIndexes()
	s.judgeZones()
}

// name is how a problem refers to the node at an address.
func (s *survey) name(address string) string {
	if id := s.idOf(address); id != 0 {
		return fmt.Sprintf("node %d (%s)", id, address)
	}
	return "the node at " + address
}

func (s *survey) idOf(address string) int64 {
	if i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Address == address }); i >= 0 {
		return s.Nodes[i].ID
	}
	return 0
}

func (s *survey) names(addresses []string) string {
	var names []string
	for _, address := range addresses {
		names = append(names, s.name(address))
	}
	return strings.Join(names, " and ")
}

// initCommand returns the command that founds a cluster at a node.
func (r selfReport) initCommand() string {
	command := "ledgerline init --addr " + r.Address
	if len(r.Peers) == 0 {
		command += " --alone"
	}
	if r.isSecure() {
		command += " --certs NODE"
	}
	return command
}

// judgeWaits reports a node that has restarted, and waits for others that are silent.
func (s *survey) judgeWaits(r selfReport) {
	answers := func(address string) bool { _, ok := s.reports[address]; return ok }
	serving := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Live && s.reports[n.Address].Serving })
	if awaited := slices.DeleteFunc(r.EtcdAwaits, answers); !r.Joined && serving >= 0 && s.idOf(r.Address) != 0 && len(awaited) == 0 {
		s.note(Degraded, fmt.Sprintf("%s has an empty directory, and waits to join a cluster.", s.name(r.Address)),
			fmt.Sprintf("If its --join names no node that runs, start it again with --join %s", s.Nodes[serving].Address))
	} else if len(awaited) > 0 && !r.Joined {
		s.note(Degraded, fmt.Sprintf("%s has an empty directory, and waits for %s, to found the cluster or to rejoin it.", s.name(r.Address), s.names(awaited)),
			fmt.Sprintf("Start %s.", s.names(awaited)))
	} else if !r.Joined {
		s.note(Degraded, fmt.Sprintf("%s has an empty directory, and waits to join a cluster.", s.name(r.Address)),
			"If its cluster exists, start that cluster's other nodes.",
			"Only if there is none yet, found one: "+r.initCommand())
	} else if len(awaited) > 0 {
		command := "its usual command and --trust-disk"
		if r.Command != nil {
			command = "\n" + shellQuote(append(r.Command, "--trust-disk"))
		}
		s.note(Degraded, fmt.Sprintf("%s has restarted, and its member of etcd waits to hear from %s: it cannot tell whether its own disk is an old copy.", s.name(r.Address), s.names(awaited)),
			s.bringBack(awaited),
			fmt.Sprintf("If that cannot be done, and the disk of %s is not an old copy, stop that node and start it with %s", r.Address, command))
	}
	if awaited := slices.DeleteFunc(r.ReplicasAwait, answers); len(awaited) > 0 {
		s.note(Degraded, fmt.Sprintf("%s has restarted, and its replicas wait to hear from %s.", s.name(r.Address), s.names(awaited)),
			s.bringBack(awaited), "If it is gone for good, give up what only it has:\n"+s.removal(awaited[0]))
	}
}

// judgeTimeQuorum reports that half or more of its members are silent. With the operator's etcd nothing else shows that.
func (s *survey) judgeTimeQuorum(reporters []string) {
	for _, reporter := range reporters {
		members := s.reports[reporter].TimeAwaits
		silent := slices.DeleteFunc(slices.Clone(members), func(address string) bool { _, ok := s.reports[address]; return ok })
		if s.reachesPeers && len(silent) > 0 && 2*len(silent) >= len(members) {
			s.note(NotServing, fmt.Sprintf("the time quorum has no majority without %s, so statements on tables fail.", s.names(silent)),
				"Start them, or remove those that are gone for good. Never remove one that may only be frozen.")
			return
		}
	}
}

func (s *survey) removal(address string) string {
	id := "ID"
	if s.idOf(address) != 0 {
		id = fmt.Sprint(s.idOf(address))
	}
	return "ledgerline node remove " + id
}

func (s *survey) judgeAbsences() {
	s.judgeDownNodes()
	switch serving := slices.ContainsFunc(slices.Collect(maps.Values(s.reports)), func(r selfReport) bool { return r.Serving }); {
	case s.sqlError == nil:
	case serving || len(s.reports) == 0:
		s.note(NotServing, s.sqlError.Error(), "Check --dsn, and that the nodes are running.")
	default:
		for _, address := range slices.Sorted(maps.Keys(s.silent)) {
			_, remedy := s.absence(address)
			s.note(Degraded, fmt.Sprintf("%s does not answer: %v", s.name(address), cmp.Or(errors.Unwrap(s.silent[address]), s.silent[address])), remedy)
		}
		s.note(NotServing, "no node has a schema lease, so none serves SQL. A lease needs a majority of etcd's members.")
	}
}

func (s *survey) judgeNode(r selfReport) {
	name := s.name(r.Address)
	if r.NotReady != "" {
		s.note(Degraded, fmt.Sprintf("%s is not ready: %s.", name, r.NotReady))
	}
	if len(r.CutLinks) > 0 {
		s.note(Degraded, fmt.Sprintf("%s has no link to %s, and goes through another node.", name, s.names(r.CutLinks)),
			"Check the network and the firewalls between them. It returns to the direct way by itself.")
	}
	if r.DiskFull {
		s.note(Degraded, name+" has a full disk.", "Give it space. It returns by itself.")
	}
	if r.DiskHangs {
		s.note(Degraded, name+" has a disk that hangs. Writes wait if most copies of their shard do.", "It returns by itself when the disk does. Otherwise stop it, and start it on another disk, with an empty directory.")
	}
	if r.Damaged {
		s.note(Degraded, name+" has a corrupt file.", "It rebuilds its store by itself, once all its peers are up.")
	}
	if r.EtcdUnusable != "" {
		s.note(Degraded, fmt.Sprintf("%s reports that %s.", name, r.EtcdUnusable))
	}
	if r.KeptAside {
		s.note(Degraded, name+" keeps files in damaged/, which may hold writes that were given up.", "Move that folder out of its directory, or delete it.")
	} else if r.SetAside {
		s.note(Degraded, name+" has set files aside in damaged/, which may be the last copy of some writes.", "It deletes them by itself, once it has caught up and its peers are healthy.")
	}
	if r.BrokenReplicas > 0 {
		s.note(Degraded, fmt.Sprintf("%s has %d replicas that cannot apply their logs.", name, r.BrokenReplicas), "Its log says why. They try again by themselves.")
	}
	if r.TrustsDisk {
		s.note(Degraded, name+" runs with --trust-disk, which would trust an old disk at its next start too.", "Once no node is down, restart it without that flag.")
	}
	if left := time.Until(r.CertificateExpires); r.isSecure() && left < expiryWarning {
		expires := map[bool]string{true: "expires", false: "expired"}[left > 0]
		s.note(Degraded, fmt.Sprintf("%s has a certificate that %s on %s.", name, expires, r.CertificateExpires.Format(time.DateOnly)), renewIt)
	}
}

func (s *survey) judgeShards() {
	live := map[int64]bool{}
	for _, node := range s.Nodes {
		live[node.ID] = node.Live
	}
	var leaderless, lacking int
	for _, shard := range s.Shards {
		if shard.Leader == 0 {
			leaderless++
		} else if slices.ContainsFunc(shard.Replicas, func(id int64) bool { return !live[id] }) {
			lacking++
		}
	}
	if leaderless > 0 {
		s.note(NotServing, fmt.Sprintf("%d of %d shards have no leader, so statements that need them fail.", leaderless, len(s.Shards)))
	}
	if lacking > 0 {
		s.note(Degraded, fmt.Sprintf("%d of %d shards are under-replicated.", lacking, len(s.Shards)),
			"Do not restart another node meanwhile. Copies are rebuilt after --dead-after, if there are nodes to hold them.")
	}
}

// judgeIndexes reports the invalid indexes that wait for the operator, or fail writes.
func (s *survey) judgeIndexes() {
	var suspect, unfit int
	for _, r := range s.reports {
		suspect, unfit = max(suspect, r.SuspectIndexes), max(unfit, r.UnfitIndexes)
	}
	if suspect > 0 {
		s.note(Degraded, fmt.Sprintf("%d indexes are invalid, because a shard has lost writes. A write that needs one for a constraint fails.", suspect),
			"Finish your restarts, and then run REINDEX TABLE on each of these:\nSELECT DISTINCT table_name FROM ledgerline.indexes WHERE invalid = 'a shard has lost writes'")
	}
	if unfit > 0 {
		s.note(Degraded, fmt.Sprintf("%d unique indexes cannot judge new values, so writes that need them wait, or fail.", unfit),
			"They are being rebuilt. ledgerline.indexes says why, and ledgerline.jobs how far that has come, or on which value it fails.")
	}
}

// shellQuote returns a command as a shell would take it.
func shellQuote(argv []string) string {
	words := slices.Clone(argv)
	for i, word := range words {
		if word == "" || strings.ContainsAny(word, " \t\n\"'\\$`&|;<>()*?[]{}~#!") {
			words[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(words, " ")
}
