package check

import (
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/tools/torture/history"
)

func (c *checker) checkAudits() {
	for _, a := range c.Audits {
		if len(a.Missing)+len(a.Extra) > 0 {
			c.report("index", "%v %q at %d: through %q on node %d, %q are missing and %q extra, against the scan on node %d",
				a.Span, a.Query, a.Snapshot, a.Index, a.IndexNode, a.Missing, a.Extra, a.ScanNode)
		}
		if !forcedToTable(a) {
			c.report("index", "%v %q could not be forced to the table: %s\n%s", a.Span, a.Query, a.ScanPlan, a.LaterScanPlan)
		}
		if a.Index != "" && !c.mayExist(a.Index, a.Span) {
			c.report("no-trace", "%v %q used %s, which failed or was dropped", a.Span, a.Query, a.Index)
		}
	}
}

// forcedToTable reports whether the audit's scan read the table. New statistics can change
// the order or the method of a join while it runs, and then neither plan may have an index.
func forcedToTable(a *history.Audit) bool {
	if a.LaterScanPlan == "" {
		return strings.Contains(a.ScanPlan, "Seq Scan")
	}
	onlyScans := func(plan string) bool { return strings.Contains(plan, "Seq Scan") && !strings.Contains(plan, "Index") }
	return onlyScans(a.ScanPlan) && onlyScans(a.LaterScanPlan)
}

var jobCode = regexp.MustCompile(`SQLSTATE (\w{5})`)

// checkChanges requires that each change ended as its client was told, and as
// the data allows.
func (c *checker) checkChanges() {
	for _, index := range c.Indexes {
		create := &index.Create
		c.checkChange("CREATE "+index.Definition, create)
		if index.Drop != nil {
			c.checkChange("DROP "+index.Name, index.Drop)
		}
		duplicate := strings.Contains(create.JobError, "23505") || create.Failure != nil && create.Failure.Code == "23505"
		if duplicate && index.Duplicates == history.Never {
			c.report("unique", "%v %s failed on a duplicate that never existed: %s", create.Span, index.Definition, create.JobError)
		}
		if create.Succeeded() && index.Duplicates == history.Always {
			c.report("unique", "%v %s was built over duplicates", create.Span, index.Definition)
		}
	}
}

func (c *checker) checkChange(statement string, change *history.Change) {
	refused := change.Failure != nil && !change.Failure.Lost()
	switch {
	case change.Done && change.Status != "" && change.Status != "done":
		c.report("change", "%v %s was reported done, but its job %s", change.Span, statement, change.Status)
	case refused && change.Status == "done":
		c.report("change", "%v %s was refused with %v, but its job is done", change.Span, statement, change.Failure)
	case change.Status == "cancelled" && !change.Cancelled:
		c.report("change", "%v %s was cancelled, by nobody", change.Span, statement)
	case change.Status == "failed":
		failure := &history.Failure{Code: "none", Message: change.JobError}
		if match := jobCode.FindStringSubmatch(change.JobError); match != nil {
			failure.Code = match[1]
		}
		c.requireDocumented(failure, statement)
	case refused && !(change.Cancelled && change.Failure.Code == "57014"):
		c.requireDocumented(change.Failure, statement)
	}
}

// checkListings requires that every node shows an index from the moment it is
// reported done until it is dropped, and never shows one that failed.
func (c *checker) checkListings() {
	for _, listing := range c.Listings {
		for _, index := range c.Indexes {
			if mustExist(index, listing.Span) && !slices.Contains(listing.Readable, index.Name) {
				c.report("change", "%v node %d lacks %s, which was done at %v", listing.Span, listing.Node, index.Name, index.Create.Span)
			}
		}
		for _, name := range slices.Concat(listing.Readable, listing.Known) {
			if !c.mayExist(name, listing.Span) {
				c.report("no-trace", "%v node %d shows %s, which failed or was dropped", listing.Span, listing.Node, name)
			}
		}
	}
}

// mustExist reports whether the index was readable throughout the span.
func mustExist(index *history.Index, span history.Span) bool {
	return index.Create.Succeeded() && index.Create.Before(span) && (index.Drop == nil || span.Before(index.Drop.Span))
}

// mayExist reports whether an index of that name may have been readable at some
// moment of the span. One that the run did not create is part of its table.
func (c *checker) mayExist(name string, span history.Span) bool {
	permanent := true
	for _, index := range c.Indexes {
		if index.Name != name {
			continue
		}
		permanent = false
		dropped := index.Create.Succeeded() && index.Drop != nil && index.Drop.Succeeded() && index.Drop.Before(span)
		if !index.Create.Failed() && !span.Before(index.Create.Span) && !dropped {
			return true
		}
	}
	return permanent
}
