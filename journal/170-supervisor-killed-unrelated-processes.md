# Two bugs in the test supervisor killed unrelated processes

Status: current.

**Symptom.** Three test runs lost a process that logged nothing. Once a `ledgerline` command in `test/cli` got a SIGKILL that no test had sent.
Twice the paused node of `TestSleeperWriter` refused connections after its pause. We could not tell how any of them had ended:
the supervisor threw the wait status away, and a node that got SIGTERM said nothing either.

We had two suspects, and reproduced both.

**A thread that ends.** `Pdeathsig` kills a child when the *thread* that forked it ends. The supervisor locks a thread for each node, and Go ends
a thread whose goroutine returns while locked. That thread may have forked something else earlier. So one node's death killed an unrelated child.
The goroutine now unlocks first. Without that line, `TestTrapANodesDeathTakesNoOtherChild` failed 20 times of 20. This fits the SIGKILL in `test/cli`.
It cannot have hit a node, whose thread is its own for life.

**An orphaned process group.** When a group loses its last parent in the session while a member is stopped, the kernel sends SIGHUP to all of it.
Nodes shared the group of `dev`, or of `go test`. A script that started `dev` in the background, paused a node and exited took the whole cluster with it.
`TestTrapAPausedNodeOutlivesTheShellThatStartedDev` does that, and failed. Each node now has a group of its own. Ctrl-C therefore reaches only the supervisor, which
stops the nodes. We did not ignore SIGHUP instead: the kernel's SIGCONT would still have ended the pause early.

**Neither explains the paused node of `TestSleeperWriter`.** SIGHUP goes to a whole group, and in the one log that we have, the test's own process lived on.
The test passed 105 times of 105 on a busy machine, before nodes had their own groups. A stray signal from outside is possible: the machine was shared,
and reused its process IDs within minutes. That is a guess.

**Next time we will know.** The supervisor ends each process's log with its exit status or signal, and says if it did the killing itself.
A node logs why it stops. Failed tests and torture runs already print the ends of the logs.

**Why no test saw it.** Both need a second party: another child of the same process, or a shell that exits at the wrong moment.
