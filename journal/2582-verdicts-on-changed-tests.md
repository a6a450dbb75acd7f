# Verdicts on the tests that changed with these fixes

Status: current.
Subject: Fault tests and the checker.

Independent checks read each change to an existing test since 5bde22ab. They ran none of them.

| Commit | Change | Verdict |
|---|---|---|
| c9c0fa55, ad101194 | One budget, and the report of failures | As strict. No deadlock or hidden failure was found. A test that took two turns could deadlock on two cores; none does. |
| 7dc17b39 | A unit test's timeout leaves out its wait for a turn | As strict in what runs. The outer limit on a package's whole queue went from 70 to 80 minutes, which its message does not say. |
| b4ec5e6a, c4799ba8 | The checker allows for a skip of time ([2581](2581-a-skip-of-time-ended-a-lease.md)) | The first was eased more than needed, and the second tightened it. A skip just outside the two readings still counts. |
| 70fed04b | A lock outlasts `ROLLBACK TO` | As strict. The old case asserted a bug. |
| 61a3344e | `mustPrepare` resolves an unknown result | As strict in its assertions, but its setup would now pass a leader that needlessly answers so. |
| d67c86b7 | An expected failure forces its order | As strict. |
| 2e352d77 | Traffic accepts no 72000 | Stricter. |
| df29d63a | The new test of failed calls at a start picks other calls | As strict in its assertions. Its workload changed. |
| 576fa6ce, 46771602 | A new test gets more rows; a new expected failure loses a `max()` | Stricter; as strict. |
| 121870c4 | The new guard of types leaves out two pairs that are rightly refused | Not checked. |
| | The new script `guards` loses two cases, whose fix was undone ([2501](2501-conditions-guard-each-other.md)) | Not checked, but an independent check had proposed it. |
| 53e8f44f, 335c6a24 | Golden encodings | As strict towards releases. Samples of format 6 were replaced, so 5bde22ab cannot share a cluster with later commits. |
