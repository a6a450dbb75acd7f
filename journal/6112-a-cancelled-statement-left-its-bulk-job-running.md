# A cancelled statement left its bulk job running

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. The manual's statement got a bare 57014 from a timeout, and its job went on to the end, so a retry changed each row twice.
The session did not remember the job. [6110](6110-a-called-job-begins-with-the-commit.md) is the fix, and `TestAnOrdinaryErrorMeansThatNoJobHasDoneAnything` the test.
