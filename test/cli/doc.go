// Package cli tests the commands as a user or a script runs them.
package cli
