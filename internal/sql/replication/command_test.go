package replication

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
)

var commands = map[string]string{
	"SELECT 1":          "<nil>",
	" identify_system;": "&{IDENTIFY_SYSTEM   false false 0 map[]}",
	`CREATE_REPLICATION_SLOT "a""B" TEMPORARY LOGICAL PgOutput USE_SNAPSHOT`:                    `&{CREATE_REPLICATION_SLOT a"B pgoutput true false 0 map[snapshot:use]}`,
	`CREATE_REPLICATION_SLOT s LOGICAL "pgoutput" ( SNAPSHOT 'nothing', TWO_PHASE )`:            "&{CREATE_REPLICATION_SLOT s pgoutput false false 0 map[snapshot:nothing two_phase:true]}",
	`START_REPLICATION SLOT s LOGICAL 1/A (proto_version '3', "publication_names" '"it''s",b')`: `&{START_REPLICATION s  false false 4294967306 map[proto_version:3 publication_names:"it's",b]}`,
	"DROP_REPLICATION_SLOT s WAIT":                 "&{DROP_REPLICATION_SLOT s  false true 0 map[]}",
	"DROP_REPLICATION_SLOT":                        "42601",
	`DROP_REPLICATION_SLOT "s`:                     "42601",
	"START_REPLICATION SLOT s LOGICAL 1/100000000": "42601",
	"START_REPLICATION SLOT s LOGICAL 0/0 (a 'b'":  "42601",
	"START_REPLICATION 0/0":                        "0A000",
	"CREATE_REPLICATION_SLOT s PHYSICAL":           "0A000",
}

func TestCommandsAreParsed(t *testing.T) {
	for text, want := range commands {
		c, err := Parse(text)
		got := fmt.Sprint(c)
		if err != nil {
			got = string(pgerr.From(err).Code)
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range commands {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse(text); c != nil && err != nil {
			t.Errorf("both %v and %v", c, err)
		} else if c != nil {
			_, _, _ = outputOptions(c.options)
		}
	})
}
