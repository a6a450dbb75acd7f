package main

import (
	"cmp"
	"encoding/csv"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"

	"ledgerline/internal/node"
	"ledgerline/internal/tools/supervisor"
)

func addDSNFlag(flags *pflag.FlagSet, dsns *[]string) {
	fallback := supervisor.DSN(node.DefaultListen)
	*dsns = splitDSNs(cmp.Or(os.Getenv("LEDGERLINE_DSN"), fallback))
	flags.Var(&dsnList{dsns: dsns}, "dsn", "connection strings of one or more nodes, with commas between them; or set LEDGERLINE_DSN")
	flags.Lookup("dsn").DefValue = fallback // the variable may hold a password
}

// A dsnList is a flag that takes connection strings, and may be repeated.
type dsnList struct {
	dsns  *[]string
	given []string
}

func (l *dsnList) Type() string   { return "strings" }
func (l *dsnList) String() string { return strings.Join(l.given, ",") }

func (l *dsnList) Set(list string) error {
	l.given = append(l.given, splitDSNs(list)...)
	*l.dsns = l.given
	return nil
}

// splitDSNs cuts a list only where a connection string begins. One may have commas of its own, as between its
// hosts, and a part of it would connect without the options of the rest.
func splitDSNs(list string) (dsns []string) {
	reader := csv.NewReader(strings.NewReader(strings.TrimRight(strings.ReplaceAll(list, "\n", " "), ", ")))
	reader.LazyQuotes = true
	pieces, _ := reader.Read() // which then fails only if there are none
	for _, piece := range pieces {
		if last := len(dsns) - 1; last >= 0 && !beginsAnother(dsns[last], piece) {
			dsns[last] += "," + piece
		} else {
			dsns = append(dsns, strings.TrimLeft(piece, " \t"))
		}
	}
	return dsns
}

var (
	leadingScheme  = regexp.MustCompile(`^\s*(postgres|postgresql|http)://`)
	leadingKeyword = regexp.MustCompile(`^\s*(\w+)\s*=`)
	closedQuotes   = regexp.MustCompile(`\\.|'(\\.|[^'\\])*'`)
)

// beginsAnother reports whether what follows a comma is no part of the connection string before it.
func beginsAnother(before, after string) bool {
	keyword, unquoted := leadingKeyword.FindStringSubmatch(after), closedQuotes.ReplaceAllString(before, "")
	switch isURL := leadingScheme.MatchString(before); {
	case !isURL && strings.Contains(unquoted, "'"):
		return false
	case keyword == nil:
		return leadingScheme.MatchString(after)
	case isURL:
		return keyword[1] == "host"
	}
	return regexp.MustCompile(`(^|\s)` + keyword[1] + `\s*=`).MatchString(unquoted)
}
