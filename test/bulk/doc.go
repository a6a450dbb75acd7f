// Package bulk tests statements that pass a transaction's limit: loads that spill, bulk jobs, and the expiry of rows.
//
// Most tests make that limit a few rows, with the fault switches table.spill-early and batch.small.
package bulk
