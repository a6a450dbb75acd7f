package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestAListOfConnectionStringsIsCutOnlyBetweenThem(t *testing.T) {
	for _, want := range [][]string{
		{"postgres://ops:secret@a:1,b:2/db?sslmode=verify-full"},
		{"postgres://ops:se,cr=et@a/db?sslmode=verify-full", "postgresql://b,c/db", "http://d:1", "host=e"},
		{"password=secret host=a,b port=1,2 sslmode=verify-full"},
		{"host=a port=1", "host=b port=2", "port=3", "postgres://d"},
		{`host=a password='it\'s,host=b' sslmode=verify-full`, "host=c"},
		{"host=a password=secret, sslmode=verify-full"},
	} {
		list := strings.Join(want, ",")
		t.Setenv("LEDGERLINE_DSN", list)
		var repeated []string
		for _, dsn := range want {
			repeated = append(repeated, "--dsn", `"`+dsn+`"`)
		}
		for _, args := range [][]string{nil, {"--dsn", list}, {"--dsn", strings.Join(want, ", ") + ","}, repeated} {
			var got []string
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			addDSNFlag(flags, &got)
			if err := flags.Parse(args); err != nil || !slices.Equal(got, want) {
				t.Errorf("%q gives %q and %v, want %q", args, got, err, want)
			}
		}
	}
}
