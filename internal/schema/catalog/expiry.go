package catalog

import (
	"fmt"
	"regexp"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// An Expiry says when a table's rows are deleted: see change/expiry.go.
type Expiry struct {
	Slot   int    // of the column that has a row's time
	After  string // an interval, as it is printed
	Every  string `json:",omitzero"` // likewise; empty for an hour
	Paused bool   `json:",omitzero"`
}

// Period returns how often the expired rows are deleted.
func (e *Expiry) Period() time.Duration {
	every, err := datum.ParseText(datum.Interval.Type(), e.Every, time.UTC)
	if err != nil {
		return time.Hour
	}
	return Length(every)
}

// Length returns about how long an interval is, up to a century.
func Length(interval datum.Datum) time.Duration {
	const day, most = 24 * float64(time.Hour), 36500 * 24 * float64(time.Hour)
	i := interval.Interval()
	return time.Duration(max(min((30*float64(i.Months)+float64(i.Days))*day+float64(i.Micros)*float64(time.Microsecond), most), -most))
}

// ExpiredCondition returns the SQL that is true of a row which is to be deleted, or "" if none is.
func (t *Table) ExpiredCondition() string {
	if t.Expiry == nil || t.Expiry.Paused {
		return ""
	}
	column := t.Columns[t.Expiry.Slot]
	condition := fmt.Sprintf("%s < now() - interval %s", expr.QuoteIdentifier(column.Name), expr.QuoteLiteral(t.Expiry.After))
	switch { // the condition is judged in UTC, and no row may go early, in whatever zone it was written
	case column.Type.Is(datum.Timestamp):
		return condition + " - interval '12 hours'"
	case column.Type.Is(datum.Date):
		return condition + " - interval '36 hours'"
	}
	return condition
}

// ExpiringTables returns the tables that have such a condition.
func (s *Schema) ExpiringTables() []*Table {
	return s.records(func(t *Table) bool { return t.ExpiredCondition() != "" })
}

// ExpiryOptions returns the names and values of the options that give a table its Expiry.
func (t *Table) ExpiryOptions() (options [][2]string) {
	e := t.Expiry
	if e == nil {
		return nil
	}
	options = [][2]string{{"ttl_column", t.ColumnName(e.Slot)}, {"ttl", e.After}}
	if e.Every != "" {
		options = append(options, [2]string{"ttl_interval", e.Every})
	}
	if e.Paused {
		options = append(options, [2]string{"ttl_paused", "true"})
	}
	return options
}

// AsComment returns the form in which a dump has an Expiry, beside its column. PostgreSQL ignores it.
func (e *Expiry) AsComment() string {
	return fmt.Sprintf("/* ledgerline: ttl = '%s', ttl_interval = '%s' */", e.After, e.Every)
}

var expiryComment = regexp.MustCompile(`/\* ledgerline: ttl = '([^']*)', ttl_interval = '([^']*)' \*/`)

// ExpiryInComment returns the unchecked intervals of an AsComment within a statement, if it has one.
func ExpiryInComment(statement string) (after, every string, found bool) {
	if parts := expiryComment.FindStringSubmatch(statement); parts != nil {
		return parts[1], parts[2], true
	}
	return "", "", false
}

// CheckExpiry fails unless the table's Expiry, if it has one, has a column that holds a time.
func (t *Table) CheckExpiry() error {
	if t.Expiry == nil {
		return nil
	}
	switch c := t.Columns[t.Expiry.Slot]; {
	case c.Dropped:
		return pgerr.New(pgerr.DependentObjectsStillExist, "cannot drop the ttl_column of table %q", t.Name).WithHint("Use ALTER TABLE ... RESET (ttl) first.")
	case !c.Type.Is(datum.TimestampTZ) && !c.Type.Is(datum.Timestamp) && !c.Type.Is(datum.Date):
		return pgerr.New(pgerr.DatatypeMismatch, "the ttl_column %q must have the type timestamptz, timestamp or date", c.Name)
	}
	return nil
}
