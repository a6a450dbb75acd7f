package backup

import (
	"fmt"
	"testing"
)

func TestABareCharacterOfAnEarlierBackupIsBpchar(t *testing.T) {
	const statement = `CREATE TABLE public.characters (
    a %[1]s,
    characters %[1]s[] NOT NULL,
    "a character" character(1) DEFAULT ('it''s a character'::bpchar),
    "character" character varying,
    "it's" %[1]s
)`
	if got := withBpchar(fmt.Sprintf(statement, "character")); got != fmt.Sprintf(statement, "bpchar") {
		t.Errorf("the statement became %s", got)
	}
}
