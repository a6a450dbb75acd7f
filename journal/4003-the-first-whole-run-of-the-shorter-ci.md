# The first whole run of the shorter CI

Status: current.
Subject: Fault tests and the checker.

[4050](4050-the-race-detector-takes-a-third.md) estimated 22 minutes. The first whole run, of `47e96331`, took 40, and failed in one test.
It is no clean measurement: the VM's host took 13% of the CPU, and 40% for minutes on end, and other tests used about six cores during the first half.

| Step | From, s | Took, s | CPU-s |
|---|--:|--:|--:|
| `go test ./...`, beside the linters and the compiler | 2 | 296 | 1,943 + 1,522 |
| Unit tests, beside the simulation and the clients | 299 | 268 | 894 + 5,660 |
| Unit tests with the race detector | 567 | 378 | 1,788 |
| Cluster tests, beside acceptance and sqllogictest | 945 | 1,472 | 24,748 + 1,151 |

**A wrong guess.** The estimate scaled only the cluster tests. But they began after 16 minutes, and during the unit tests a third of the cores were idle. Those two steps follow each other, five packages
at a time, and the second first compiles its tests. Now those are compiled beside the quick tier. Running the two steps side by side gained nothing: 606 s for 646, with 20% of the CPU stolen.
Five tests take a sixth of the plain cluster tests' CPU: both `TestScripts`, `TestEveryKindOfDDLBesideEveryKindOfJob`, `TestSeeds` and `TestAWriteComesBeforeABlockOrAfterIt`.

## The failure

`TestAnIdleNodeIsSmall` found a node just over its limit of 100 MB.

| A node's resident memory, MB | All | Of files |
|---|--:|--:|
| `e213b35d` in that test, 18 nodes | 88 to 96 | 64 |
| `47e96331` in that test, 15 nodes | 90 to 100 | 65 |
| `e213b35d` from a copy of its binary, 18 nodes | 75 to 83 | 52 to 54 |
| `47e96331` from a copy, 18 nodes | 76 to 87 | 52 to 55 |

So there are two causes. The node has grown by about 3 MB: 1.7 in the binary, of which AWS's readers of profiles are a part, and about 1 in the live heap. And a binary that the linker has just written is mapped almost
whole, which adds some 12 MB that a copy of it does not show. Our guess is that the page cache then holds it in large pieces. The garbage after a start varies by 10 MB, and the limit is now within that.

To run the test on a copy would pass, and would allow a node 12 MB more than before. That is an easing, so the node had to shrink.

**A wrong guess:** that the 5.7 MB which packages allocate at their start were the place to look. A heap profile showed two other causes.

- The loop that spaces collections took everything after the first 1.2 s for traffic. A start lasts longer, and allocates 70 MB, half of that in `expr.Machine`. So the heap's goal rose to between 160 and 230 MB,
  and the live objects lay scattered among the garbage. The loop now begins when the node has started.
- The cache of outcomes was one array of 4 MB. It now grows by pages of 32 KB.

With both, 24 nodes in that test took 89 to 93 MB. They were not measured apart. We did not unmap the program's pages after the start: that would lower the figure, and free no memory.
Nor can the linker drop unused methods, since gRPC and cobra link `text/template`.

## The second run's failure

The unit tests of `control/member` ended under the race detector with no message. They had panicked just after another test had passed, `go test` gave the panic to that test, and our report
left out the output of tests that pass. It now shows it. Twelve copies of the package at once brought the panic back in five: a write to a lone member had timed out after etcd's 6 s.
**A wrong guess:** that too many bytes were under way at once. With those bounded, another test of the package ran out of time in one copy of ten. The package takes one turn, as for one core,
and ran 20 busy tests at once. It now runs six at a time, with every timeout as it was.
