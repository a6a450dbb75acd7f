package catalog

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
)

// An index that is routed by range divides the values of its first key into buckets of equal width. Neighbouring
// buckets lie on nearly the same few shards (codec/bucket.go), so a short ordered scan asks only those.

// BucketEntries is how many entries a bucket is meant to have.
const BucketEntries = 4096

// Ranged reports whether the index is routed by range.
func (ix *Index) Ranged() bool { return ix.BucketWidth > 0 }

// CanRange reports whether the index's first key is of a type that can be routed by range. All of those are stored as integers.
func (ix *Index) CanRange() bool {
	t := ix.Keys[0].Expr.Type
	return t.IsInteger() || t.Is(datum.Date) || ix.BeginsWithTimestamp()
}

// BeginsWithTimestamp reports whether the index's first key is a timestamp, which is stored in microseconds.
func (ix *Index) BeginsWithTimestamp() bool {
	t := ix.Keys[0].Expr.Type
	return t.Is(datum.Timestamp) || t.Is(datum.TimestampTZ)
}

// RangeOption returns the option that would route the index by range.
func (ix *Index) RangeOption(t *Table) string {
	return "WITH (route_by = 'range(" + strings.ReplaceAll(ix.Keys[0].Expr.SQL(t.ColumnName), "'", "''") + ")')"
}

// cutRange returns the arguments of a route_by of the form range(key) or range(key, width).
func cutRange(list string) (args []string, ok bool) {
	name, rest, _ := strings.Cut(list, "(")
	rest, closed := strings.CutSuffix(strings.TrimSpace(rest), ")")
	return splitList(rest), closed && strings.EqualFold(strings.TrimSpace(name), "range")
}

// routeByRange sets the routing from those arguments. Without a width it sets a guess, which a build replaces by sampling the table.
func (ix *Index) routeByRange(t *Table, args []string) (err error) {
	if len(args) > 2 || !ix.Keys[0].goesBy(t, args[0]) {
		return pgerr.New(pgerr.InvalidParameterValue, "range in route_by must name the index's first key, and at most a width").
			WithHint("Write %s.", ix.RangeOption(t))
	}
	ix.Routing, ix.Local, ix.RoutedBy, ix.BucketWidth = []int{0}, false, BySample, 1
	if err := ix.validateRange(); err != nil {
		return err
	}
	switch {
	case len(args) == 2:
		ix.RoutedBy = ByUser
		ix.BucketWidth, err = ix.parseWidth(strings.Trim(args[1], "'"))
	case ix.BeginsWithTimestamp():
		ix.BucketWidth = time.Hour.Microseconds()
	case ix.Keys[0].Expr.Type.IsInteger():
		ix.BucketWidth = BucketEntries
	}
	return err
}

func (ix *Index) validateRange() error {
	if ix.Ranged() && !ix.CanRange() {
		return pgerr.New(pgerr.InvalidParameterValue, "a key of type %s cannot be routed by range", ix.Keys[0].Expr.Type).
			WithHint("The first key must be an integer, a date or a timestamp.")
	}
	return nil
}

// A timestamp's width is less than maxDays.
const microsPerDay, maxDays = 24 * 60 * 60e6, 100_000

// parseWidth takes a number for an integer or a date, and an interval for a timestamp.
func (ix *Index) parseWidth(text string) (int64, error) {
	if !ix.BeginsWithTimestamp() {
		if width, err := strconv.ParseInt(text, 10, 64); err == nil && width > 0 {
			return width, nil
		}
		return 0, pgerr.New(pgerr.InvalidParameterValue, "the width %q in route_by is not a positive integer", text)
	}
	value, err := datum.ParseText(datum.Interval.Type(), text, nil)
	if err == nil {
		i := value.Interval()
		if days := float64(i.Months)*30 + float64(i.Days) + float64(i.Micros)/microsPerDay; days > 0 && days < maxDays {
			return (int64(i.Months)*30+int64(i.Days))*microsPerDay + i.Micros, nil
		}
	}
	return 0, pgerr.New(pgerr.InvalidParameterValue, "the width %q in route_by is not a positive interval", text)
}

// rangeDefinition is the inverse of routeByRange.
func (ix *Index) rangeDefinition(t *Table) string {
	width := strconv.FormatInt(ix.BucketWidth, 10)
	switch second := time.Second.Microseconds(); {
	case !ix.BeginsWithTimestamp():
	case ix.BucketWidth > (maxDays-1)*microsPerDay: // the key was an integer, and has kept its width
		width = fmt.Sprint((maxDays-1)*microsPerDay/second, " seconds")
	case ix.BucketWidth%second == 0:
		width = fmt.Sprint(ix.BucketWidth/second, " seconds")
	default:
		width = fmt.Sprintf("%d.%06d seconds", ix.BucketWidth/second, ix.BucketWidth%second)
	}
	return "range(" + ix.Keys[0].Expr.SQL(t.ColumnName) + ", " + width + ")"
}
