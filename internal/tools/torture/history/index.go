package history

// Duplicates says whether the key of a unique index has duplicates.
type Duplicates string

// An index that is not unique has none that matter.
const (
	Never     Duplicates = ""
	Sometimes Duplicates = "sometimes" // its key is Row.W
	Always    Duplicates = "always"
)

// An Index is one index, from its creation to its drop. A later one may have the same name.
type Index struct {
	Name       string
	Definition string
	Duplicates Duplicates `json:",omitempty"`
	Keys       [2]int     // the lowest and highest key of its table
	Create     Change
	Drop       *Change `json:",omitempty"`
}

// A Change is a CREATE INDEX or a DROP INDEX. Its span ends when the client
// first knew how it ended.
type Change struct {
	Span
	Node      int      `json:",omitempty"` // that the statement was sent to
	Cancelled bool     `json:",omitempty"` // the client asked to cancel it, or may have
	Done      bool     `json:",omitempty"` // the client was told that it succeeded
	Failure   *Failure `json:",omitempty"` // the error that the client got instead, unless it detached
	Status    string   `json:",omitempty"` // how its job ended; "" if none was found
	JobError  string   `json:",omitempty"`
}

// Succeeded reports whether the change is known to have been made.
func (c *Change) Succeeded() bool { return c.Done || c.Status == "done" }

// Failed reports whether the change is known never to be made.
func (c *Change) Failed() bool {
	refused := c.Status == "" && c.Failure != nil && !c.Failure.Lost()
	return !c.Done && (refused || c.Status == "failed" || c.Status == "cancelled")
}

// A Listing is the indexes that one node showed.
type Listing struct {
	Span
	Node     int
	Readable []string // in pg_indexes
	Known    []string // in ledgerline.indexes, in any state; only the last listings ask
}

// An Audit is one query answered twice at one snapshot: once with the table
// forced, and once with an index.
type Audit struct {
	Span
	Query               string
	Snapshot            int64
	ScanNode, IndexNode int
	ScanPlan            string
	LaterScanPlan       string `json:",omitempty"` // after the query, if it had changed
	Index               string // the one that EXPLAIN named before and after, if any
	Rows                int
	Missing, Extra      []string `json:",omitempty"` // in the index's answer
}
