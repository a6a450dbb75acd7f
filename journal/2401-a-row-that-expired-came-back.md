# A row that expired during a rewrite came back

Status: current.
Subject: Migrations and DDL in blocks (bug).

**Found by** an independent check. With `CHECK (expires > clock_timestamp())`, a row that was copied, expired and was deleted during a rewrite was there again when the `ALTER TABLE` ended.

**Cause.** A hidden index validates new checks by failing to derive the entry of a row that violates one. A write took a replaced row whose entry it could not derive for one that never had any. That is true only of immutable checks.

**Fix.** No check is evaluated for the row that is replaced, by a commit (`Deriver.DeriveReplaced`) or by a side log's replay. At worst that writes a tombstone for an entry that never was.
To give checks an empty index of their own would also have worked, at the price of one more scan.

**Test.** `TestADeletedRowLosesItsEntryWhateverANewCheckSaysOfIt`. An expiry would need a sleep, so its check is one that only an older transaction finds violated. So it shows the bug only since a commit keeps its transaction's time ([2411](2411-a-commit-failed-a-check-that-it-had-met.md)).
