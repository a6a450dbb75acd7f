package sql

import (
	"maps"
	"slices"
	"unsafe"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/access"
	"ledgerline/internal/sql/exec"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

const (
	// maxPortals bounds the named portals of a transaction, each of which may hold pages of rows.
	maxPortals = 1000

	// fetchedBytes is what the first round of a scan asks for. Package table charges the later rounds.
	fetchedBytes = 64 << 10
)

type portalState uint8

const (
	closed portalState = iota
	bound
	suspended
	finished
	failed // it has lost its place in its rows, and can only be closed
)

var errPortalFailed = pgerr.New(pgerr.NotInPrerequisiteState, "portal cannot be run").WithDetail("An earlier statement has failed while it read the portal's rows.")

// A Portal is a statement with its arguments and the state of its execution. It ends with its
// transaction, unless it is a cursor WITH HOLD.
type Portal struct {
	Statement *Statement
	Formats   []int16 // as given to Bind

	state       portalState
	target      *Statement // what runs: Statement, or the one that it EXECUTEs
	args        []datum.Datum
	source      source
	needsHeader bool        // the client has yet to be told the columns
	sent        bool        // the client has received part of the result, so a retry is impossible
	last        bool        // an implicit transaction ends with this run of it
	transient   bool        // an implicit transaction ends with the message that has it
	ahead       Lookahead   // which has said so, in the extended protocol
	sequence    uint64      // its place among the portals that the session has bound or started
	position    int64       // the rows that it has sent or skipped, unless it is a cursor
	written     int64       // the rows that its last run has written
	reader      access.User // as whom its last run began
	choice      choice
	run         exec.Execution
	cursor      *cursor // set if DECLARE has made it

	// search is the search_path at its Bind, which names its tables whatever is set later. That needs keepsSearch.
	search      catalog.SearchList
	keepsSearch bool

	needsSnapshot   bool   // it has been bound, and may be a query: see Session.openBound
	releaseSnapshot func() // set once its execution has been suspended

	memory  *preparedMemory // set once it has been charged
	charged int
}

// bind makes p a new portal. It reuses p's memory, because the unnamed portal is bound for each request.
func (p *Portal) bind(statement *Statement, args []datum.Datum, formats []int16) {
	p.close()
	p.Statement, p.Formats = statement, append(p.Formats[:0], formats...)
	p.state, p.target, p.args = bound, statement, append(p.args[:0], args...)
	p.needsHeader, p.sent, p.sequence, p.position, p.ahead, p.transient = false, false, 0, 0, nil, false
	p.keepsSearch = false
}

func (p *Portal) close() {
	if p.state != closed {
		p.endRun()
		p.dropArguments()
		p.uncharge()
		if p.cursor != nil && p.cursor.kept != nil {
			p.cursor.kept.Close()
		}
		p.state, p.cursor, p.needsSnapshot = closed, nil, false
	}
}

// fail frees a portal's rows after an error. The client has discarded some that it has passed, or never got them.
func (p *Portal) fail() {
	p.endRun()
	if c := p.cursor; c != nil && c.kept != nil {
		c.kept.Close()
		c.kept = nil
	}
	p.state = failed
}

// dropArguments lets go of them. They may be large, and the portal lasts as long as its transaction.
func (p *Portal) dropArguments() {
	clear(p.args)
	clear(p.source.sent)
	p.source = source{sent: p.source.sent[:0]}
}

// endRun closes the portal's execution, if it has one.
func (p *Portal) endRun() {
	p.learn()
	p.run.Close()
	p.choice = choice{}
	if p.releaseSnapshot != nil {
		p.releaseSnapshot()
		p.releaseSnapshot = nil
	}
}

func (p *Portal) uncharge() {
	if p.charged > 0 {
		p.memory.Shrink(p.charged)
		p.charged = 0
	}
}

// dropPlan lets go of a large statement's tree and plan, unless the portal will go on running.
func (p *Portal) dropPlan() {
	if p.state == suspended {
		return
	}
	if p.Statement != nil && p.Statement.adHoc {
		p.close()
		p.Statement = nil
	}
	p.target, p.run = p.Statement, exec.Execution{}
}

func (p *Portal) argumentBytes() (bytes int) {
	for i, arg := range p.args {
		bytes += arg.Size()
		if i < len(p.source.sent) && p.source.sent[i].Text != arg.Text() {
			bytes += len(p.source.sent[i].Text)
		}
	}
	return bytes
}

// sendRow sends one row of the result.
func (p *Portal) sendRow(client Client, row []datum.Datum) error {
	if err := p.sendHeader(client); err != nil {
		return err
	}
	p.position++
	return p.run.Deliver(row, client.Row)
}

// sendHeader describes the result's columns, if the client does not know them. It
// is put off until the first row, because until then the statement can be retried.
func (p *Portal) sendHeader(client Client) error {
	p.sent = true
	if !p.needsHeader {
		return nil
	}
	p.needsHeader = false
	return client.Columns(p.Statement.Columns, p.Statement.Origins())
}

// A portalSet holds a session's portals, and charges their memory.
type portalSet struct {
	named   map[string]*Portal
	unnamed Portal
	memory  *preparedMemory
	started uint64 // counts the portals that have started
}

// bind makes a portal, and does not charge it.
func (set *portalSet) bind(name string, statement *Statement, args []datum.Datum, formats []int16) error {
	switch {
	case name == "":
		set.unnamed.bind(statement, args, formats)
		return nil
	case set.named[name] != nil:
		return pgerr.New(pgerr.DuplicateCursor, "cursor %q already exists", name)
	case len(set.named) >= maxPortals:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a session can have at most %d portals", maxPortals)
	}
	portal := &Portal{}
	portal.bind(statement, args, formats)
	set.named[name] = portal
	return nil
}

// charge charges a portal for what it holds now. That includes its plan, which
// stays in memory if the statement is closed, and the rows that it has fetched.
func (set *portalSet) charge(p *Portal) error {
	bytes := int(unsafe.Sizeof(*p)) + p.argumentBytes()
	if !p.target.evicted {
		bytes += int(p.target.footprint)
	}
	if p.state == suspended && p.target.plan.UsesTables {
		bytes += fetchedBytes
	}
	p.uncharge()
	if err := set.memory.charge(bytes, "a portal"); err != nil {
		return err
	}
	p.memory, p.charged = set.memory, bytes
	return nil
}

// suspend readies a running portal to wait while other statements run.
func (set *portalSet) suspend(p *Portal) error {
	if p.releaseSnapshot == nil {
		p.releaseSnapshot = p.run.Statement.KeepSnapshot()
	}
	return set.charge(p)
}

// get returns a portal, which may be closed, or nil.
func (set *portalSet) get(name string) *Portal {
	if name == "" {
		return &set.unnamed
	}
	return set.named[name]
}

func (set *portalSet) close(name string) {
	if portal := set.get(name); portal != nil {
		portal.close()
		delete(set.named, name)
	}
}

// closeSince closes the portals whose sequence is at least the given one. With 0 it closes all that end with the transaction.
func (set *portalSet) closeSince(sequence uint64) {
	if set.unnamed.sequence >= sequence {
		set.unnamed.close()
	}
	for name, portal := range set.named {
		if portal.sequence >= sequence && (portal.cursor == nil || !portal.cursor.held) {
			set.close(name)
		}
	}
}

// closeAllBut closes every portal but one, which may be nil.
func (set *portalSet) closeAllBut(running *Portal) {
	for name, portal := range set.named {
		if portal != running {
			set.close(name)
		}
	}
	if running != &set.unnamed {
		set.unnamed.close()
	}
}

func (set *portalSet) anySuspended() bool {
	for _, portal := range set.named {
		if portal.state == suspended {
			return true
		}
	}
	return set.unnamed.state == suspended
}

// anyLocking reports whether a suspended portal locks rows as it goes, and uses a table.
func (set *portalSet) anyLocking(id catalog.TableID) bool {
	usesTable := func(use logical.Use) bool { return use.Table != nil && use.Table.ID == id }
	return slices.ContainsFunc(append(slices.Collect(maps.Values(set.named)), &set.unnamed), func(p *Portal) bool {
		return p.state == suspended && p.choice.Writes == plan.LocksRows && slices.ContainsFunc(p.choice.Uses, usesTable)
	})
}
