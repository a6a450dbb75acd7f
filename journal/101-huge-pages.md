# Use huge pages for the first quarter of Go's heap

Status: current.

## The problem

An allocation took over 200 ns in the profile of [100](100-fewer-allocations-at-the-gateway.md), and much
else was as slow for what it did. We suspected the TLB. Our VMs give transparent huge pages only
when asked (`madvise`), and Go does not ask. Chasing pointers through 512 MB, twice each:

| | A step, ns | First touch of it all, ms |
|---|---|---|
| 4 KB pages | 564, 403 | 332, 273 |
| 2 MB pages | 186, 168 | 1601, 831 |

So they are quick to use and, on these VMs, slow to get: 3 to 6 ms each.

## Measuring through the noise

[47](047-row-cache-and-short-time-slices.md) tried huge pages for Pebble and could not tell. Runs differ by more than the gain.
But the three nodes of one run share their noise. So each node got another setting, and a second
run moved the settings on by one node. All at 19,000 requests a second, against the node with none:

| User CPU | First run | Second |
|---|---|---|
| All of Go's heap | -9% | -13% |
| That, and malloc (`glibc.malloc.hugetlb=1`) | -11% | -14% |

| User and kernel CPU | Traffic only | During and after a build |
|---|---|---|
| All of Go's heap | -6%, -1% | -4%, -4% |
| Its first quarter | -6%, -4% | -4%, -7% |

## What we chose

The first quarter, at most 1 GB, on nodes of about 2 GB and more. It gains as much as the whole.
Its pages are fetched about once, while a build's memory comes and goes. Malloc is left alone: its
setting is read before the program starts, so a node would have to run itself again.

At first an idle node grew from 60 to 74 MB. The bottom of the heap now keeps small pages.

## Left open

This method cannot compare latency. One pair of builds, with the whole heap in huge pages and with none,
had a p99 of reads of 7.3 then 11 ms, against 4.2 then 7.2: as far apart before the build as during it.
Where memory is fragmented the kernel may compact it on a fault. An operator who sees such stalls can set
`/sys/kernel/mm/transparent_hugepage/defrag` to `defer`.
