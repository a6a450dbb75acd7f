// Package backup tests backup and restore on real clusters: that everything comes back, that the
// snapshot is consistent while nodes fail, and that a bad backup is refused.
package backup
