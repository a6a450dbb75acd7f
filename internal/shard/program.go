package shard

// Programs runs the work that gateways push down to shards. A program is
// opaque here; the layer that knows about rows both writes and runs it.
type Programs interface {
	// Reducer returns a Reducer for one page of a scan.
	Reducer(program []byte) (Reducer, error)
	// Rewrite computes a row's new value from its old one.
	Rewrite(program, key, old []byte, exists bool) (Rewritten, error)
}

// A Reducer turns the entries of a page into what the gateway needs of them:
// it filters, projects or aggregates. Entries are valid only during the call
// that they are passed to, in either direction.
type Reducer interface {
	Add(entry Entry, emit func(Entry)) error
	Finish(emit func(Entry)) error
}

// Rewritten is what a program made of a row.
type Rewritten struct {
	Op     Op // Check leaves the row as it is
	Value  []byte
	Result []byte // for the gateway
}

// everything is the Reducer of a scan with no program.
type everything struct{}

func (everything) Add(entry Entry, emit func(Entry)) error { emit(entry); return nil }
func (everything) Finish(func(Entry)) error                { return nil }
