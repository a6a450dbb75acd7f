package replay

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
)

// RefusesRow reports whether an error is about what a row holds.
func RefusesRow(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	// The classes are not supported, data exception, constraint violation, limit exceeded, and two of a check's function.
	return ok && slices.Contains([]string{"0A", "22", "23", "54", "2F", "P0"}, failure.Code[:2])
}

// IsTooLarge reports whether an error may be cured by a smaller batch. A change does not say how wide the row is that it replaces.
func IsTooLarge(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (pgerr.Code(failure.Code) == pgerr.ProgramLimitExceeded || pgerr.Code(failure.Code) == pgerr.OutOfMemory)
}

// CopyWhatFits runs a COPY in an open transaction, and finds the lines that the table refuses by halving.
func CopyWhatFits(ctx context.Context, conn *pgx.Conn, statement string, lines []string, refused func(line string, err error)) error {
	if _, err := conn.Exec(ctx, "SAVEPOINT sifting"); err != nil {
		return err
	}
	_, refusal := conn.PgConn().CopyFrom(ctx, strings.NewReader(strings.Join(lines, "")), statement)
	end := "RELEASE sifting"
	if RefusesRow(refusal) {
		end = "ROLLBACK TO sifting; " + end
	} else if refusal != nil {
		return refusal
	}
	if _, err := conn.Exec(ctx, end); err != nil || refusal == nil {
		return err
	}
	if len(lines) == 1 {
		refused(lines[0], refusal)
		return nil
	}
	if err := CopyWhatFits(ctx, conn, statement, lines[:len(lines)/2], refused); err != nil {
		return err
	}
	return CopyWhatFits(ctx, conn, statement, lines[len(lines)/2:], refused)
}
