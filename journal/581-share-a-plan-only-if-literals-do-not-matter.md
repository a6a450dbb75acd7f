# Share a plan only where a parameter means what its literal does

Status: current.

**How it showed.** An independent check found that `DELETE ... WHERE '2020-06-01 12:00' BETWEEN a_date AND a_timestamp` took a row that does not match; that `GROUP BY floor(random() * 20)` labelled its groups with fresh random numbers; and that `ON CONFLICT ... WHERE kind = 1` overlooked a partial index.

**Cause.** A simple query's literals become parameters, so that look-alikes share a plan. But a parameter has one type wherever it is read, and equals no other expression: not its copy in a key, nor an index's predicate. The scan that leaves positions in `ORDER BY` alone could also lose track after a subquery's `LIMIT`.

**Fix.** The binder knows where the difference can show, and marks the plan `NeedsLiterals`: a parameter without a type is read twice, a query with keys has a volatile or set-returning function, or `ON CONFLICT` infers an index by a parameter. The statement is then planned from its own text. Deciding this from the tokens was rejected, because they do not tell which functions are volatile.

**Test.** `test/sql/testdata/portable/literals`.

**Cost.** Such statements are parsed and planned once for each distinct text.
