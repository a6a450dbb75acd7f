package pgerr

// An Origin says whether PostgreSQL would fail too, where an error's code does not tell.
type Origin uint8

const (
	ByCode Origin = iota
	Ours          // PostgreSQL might have succeeded
	Shared        // PostgreSQL gives the same error
)

// AsOurLimit returns a copy of e that says that PostgreSQL might have succeeded.
func (e Error) AsOurLimit() *Error {
	e.Origin = Ours
	return &e
}

// AsInPostgres returns a copy of e that says that PostgreSQL gives the same error.
func (e Error) AsInPostgres() *Error {
	e.Origin = Shared
	return &e
}

// IsOurLimit reports whether PostgreSQL might have succeeded where e has come.
//
// A stored error has no Origin, and nor has one from an older node. So each code with which a shard or a
// job can report a limit of ours counts as ours by default: a lost Origin then costs an error, and never a write.
func (e *Error) IsOurLimit() bool {
	if e.Origin != ByCode {
		return e.Origin == Ours
	}
	switch e.Code {
	case FeatureNotSupported, InvalidRegularExpression:
		return true
	case DeadlockDetected, ObjectInUse: // locks are taken in another order here, and schema changes hold objects in other ways
		return true
	}
	class := e.Code[:2] + "000"
	return class == InsufficientResources || class == ProgramLimitExceeded
}
