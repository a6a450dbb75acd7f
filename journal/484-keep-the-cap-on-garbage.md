# Keep the cap on the heap's garbage: measured alone, it does not lower the peak

Status: current. Figures are measured ([raw results](../bench/results/garbage-cap-and-split.txt)).

## The problem

`d1fae6a` caps the garbage of one cycle of Go's collector, and gives more of the heap huge pages ([401](401-spread-the-work-around-a-build.md)).
In the shortened runs that followed, our peak was 35,000 and 45,000 requests a second, against about 56,000 for `d48e71f`. We suspected the cap, because it makes cycles more frequent.

## What we measured

`16e0531` took turns with a copy in which that commit was reverted, four runs each, on eight shared cores with 20 million rows and the new index in use.
A run's peak is the mean of two periods of 10 s. Figures are medians, with ranges.

| | With the cap | Reverted |
|---|--:|--:|
| Peak, requests a second | 45,900 (42,700-50,000) | 42,800 (36,100-48,200) |
| CPU for a request at 23,000 a second, µs | 272 (256-278) | 280 (260-296) |
| p99 of writes at that rate, ms | 7.5 (5.5-9.1) | 10.1 (5.9-14.1) |

## The decision

The cap stays, since these runs do not bear out our guess. It was ahead in three rounds of four, but the ranges overlap, so they show no gain either, and a loss of a few percent could hide in them.
No build ran, so they do not test the reason for the cap, which is the lower limit on the heap during a build.

[Full runs](../docs/PERFORMANCE.md) against `8bc4015` showed no loss of peak either. The low peaks of the shortened runs remain unexplained; they lasted only 3 s, on a cluster that had just restarted.
