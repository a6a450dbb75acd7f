// Package cost holds real processes to the counts of calls, log entries and
// frames that the design allows. Between machines these decide the speed, and
// unlike a speed they can be asserted.
package cost
