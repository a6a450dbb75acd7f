# A trigger's condition saw what its statement had written

Status: current.
Subject: Functions and triggers (bug).

**Found by** an independent check. `WHEN (is_new(NEW.buyer))` never held after an insert, since the `STABLE` function saw the new row.

**The cause.** The condition ran as an expression of a volatile routine, whose stable calls take a fresh view.

**The fix.** It has the view of the firing statement. A volatile function in it still takes its own.

**Not changed.** Under a foreign key's action it still takes a fresh view. That of the statement would lack the parent's change, which PostgreSQL shows. The fresh one also has the action's earlier rows, which PostgreSQL does not show. [3532](3532-a-condition-saw-its-own-action.md) hides those.

**The test** is `TestATriggersConditionSeesWhatItsStatementDoes`.
