package catalog

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/value/datum"
)

// A backup has only what ledgerline.definitions prints. So whoever adds something to the catalog
// must print it there (see Table.Definition and sql/system/backup.go), or else decide that a
// restored cluster does not need it, and then list it here.
func TestABackupKnowsEveryFieldOfTheCatalog(t *testing.T) {
	for typ, known := range map[reflect.Type]string{
		reflect.TypeFor[Schema]():   "Version nextID drops lastDrop tables byName byIndex roles sizes Edition reservations published drafted roleChanges stagings skipped children enums routines setvals losses revision founded flaws",
		reflect.TypeFor[Table]():    "ID Name Namespace Scope Unlogged FullIdentity Expiry Columns Indexes Checks Offline Revision MadeAt RedefinedIn RedefinedAt CopiedAt Converted Alteration Rewritten Comment Owner ForeignKeys Materialized Unpopulated Sequence Enum View Triggers Routine Composite",
		reflect.TypeFor[Column]():   "Name Type NotNull Default Written Sequence Identity Hidden Collation HadNulls Dropped Missing Filled LaterDefault DefaultAt NamedIn RedefinedIn Comment Generated",
		reflect.TypeFor[Check]():    "Name Expr State NotNull Comment",
		reflect.TypeFor[Sequence](): "ID Start Increment Name Kind Min Max Cycle Cache Restart OwnedBy Comment Granted",
		reflect.TypeFor[View]():     "Query Relations Types Enums Functions Routines Renamed Checked Barrier",
		reflect.TypeFor[Routine]():  "Name Params Result Set Procedure Language Body Bound BodyUses Inline Overloaded Volatility Strict Definer Settings Private Executors Leakproof Parallel Cost Rows",
		reflect.TypeFor[Trigger]():  "ID Name Events Columns Before EachRow Function BuiltIn Args EnabledAt Disabled Comment When Reads",
		reflect.TypeFor[Enum]():     "Values",
		reflect.TypeFor[Index]():    "ID Name Keys Include Listed Predicate Unique Primary Constraint Routing Local BucketWidth Invisible Heavy State Published ReadableAt Precursors Round Losses Sound NewRegexps KeepsDuplicates UniqueOptions SinceRevision UntilRevision Machine Origin LockedAs PrecedesPrimary RoutedBy Replaces Hidden ForTarget Loaded Asserts Comment ConstraintComment",
		reflect.TypeFor[Key]():      "Expr Order Class Tokens",
		reflect.TypeFor[Role]():     "ID Name Superuser Login CreateDB Replication MemberOf Settings Defaults SequenceDefaults Verifier Grants",
		reflect.TypeFor[Scope]():    "ACL OfDatabaseOwner Node Extensions",
	} {
		for field := range typ.Fields() {
			if !slices.Contains(strings.Fields(known), field.Name) {
				t.Errorf("a backup may lose %s.%s", typ.Name(), field.Name)
			}
		}
	}
}

// A restore would refuse the limits of a bigint for an integer column.
func TestAnIdentityOfVersion2HasTheLimitsOfItsColumn(t *testing.T) {
	column := Column{Name: "id", Type: datum.Int4.Type(), Identity: IdentityAlways, Sequence: &Sequence{Start: 1, Increment: 1}}
	if got := column.definition(new(Table)); !strings.Contains(got, "MAXVALUE 2147483647 ") {
		t.Error(got)
	}
}
