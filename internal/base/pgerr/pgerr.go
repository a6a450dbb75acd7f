// Package pgerr holds the errors that a client may be shown. Each carries the
// SQLSTATE that PostgreSQL would give. Any other error that reaches a client
// is a bug, and is reported as one.
package pgerr

import (
	"context"
	"errors"
	"fmt"

	"ledgerline/internal/base/wire"
)

// An Error has the fields of PostgreSQL's ErrorResponse that we use.
type Error struct {
	Code       Code
	Message    string
	Detail     string `json:",omitempty"`
	Hint       string `json:",omitempty"`
	Where      string `json:",omitempty"` // context, such as the line of a COPY
	Table      string `json:",omitempty"`
	Column     string `json:",omitempty"`
	Constraint string `json:",omitempty"`
	Position   int32  `json:",omitempty"` // in the statement's text, from 1

	// Origin is not part of Wire, since only the transport knows whether its reader is new enough.
	Origin Origin `json:"-"`
}

// ErrResultChanged refuses a prepared statement whose columns are no longer those that its client was told.
var ErrResultChanged = New(FeatureNotSupported, "cached plan must not change result type")

// Routine returns the function of PostgreSQL that would report e, if clients go by it. JDBC and
// ActiveRecord prepare a statement again only when they see this one.
func (e *Error) Routine() string {
	if e.Code == ErrResultChanged.Code && e.Message == ErrResultChanged.Message {
		return "RevalidateCachedQuery"
	}
	return ""
}

// New returns an error with a formatted message.
func New(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// WrongKind is the error of a lookup that has found another kind of object than it takes. PostgreSQL often takes more
// kinds, such as a view in LIKE or a table in COMMENT ON TYPE, so this counts as our limit.
func WrongKind(format string, args ...any) *Error {
	return New(WrongObjectType, format, args...).AsOurLimit()
}

// Unsupported returns the error for a feature that Ledgerline lacks.
func Unsupported(format string, args ...any) *Error {
	return New(FeatureNotSupported, format+" is not supported", args...)
}

func (e *Error) Error() string { return e.Message }

// WithDetail returns a copy of e with the given detail.
func (e Error) WithDetail(format string, args ...any) *Error {
	e.Detail = fmt.Sprintf(format, args...)
	return &e
}

// WithHint returns a copy of e with the given hint.
func (e Error) WithHint(format string, args ...any) *Error {
	e.Hint = fmt.Sprintf(format, args...)
	return &e
}

// From returns err, which is not nil, as a client should see it.
func From(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return New(QueryCanceled, "canceling statement due to user request")
	}
	return New(InternalError, "internal error: %v", err)
}

// Is reports whether err carries the given code.
func Is(err error, code Code) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == code
}

// Wire implements wire.Message.
func (e *Error) Wire(c *wire.Codec) {
	for _, s := range []*string{(*string)(&e.Code), &e.Message, &e.Detail, &e.Hint, &e.Where, &e.Table, &e.Column, &e.Constraint} {
		c.String(s)
	}
	wire.Int(c, &e.Position)
}
