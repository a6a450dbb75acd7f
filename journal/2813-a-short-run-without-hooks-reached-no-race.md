# A short run without hooks reached no rare race

Status: current.
Subject: Fault tests and the checker.

In CI, `TestTortureRunsOnABinaryWithoutFaultHooks` failed with no violation: in its 5 s it had reached no rare race. Without hooks only three of those can be counted, and nothing forces any. A user's run could fail likewise.

To drop the demand would ease the test. A run of a saved plan already goes on until it has reached a race, for two minutes at most. A run without hooks now does so too. It has the same faults and checks, and is never shorter.

An independent verdict found it as strict. The extension draws no new faults, so a run can still end without a race, though less often.
