# The fleet in `status`, and a pause

**Problem.** With 154 agents the page showed no workers. After 100 died, their pins stayed and all was "well".

| Option | Why not |
|---|---|
| `status` asks every worker | Workers needn't listen, and it costs workers times askers |
| News on pins' renewals | Every 30 s misses a burst, and they go to any node, which would need merging by worker |
| A pulse to the node that serves the worker's `WatchSite` (chosen) | A record ends with that stream, so sums just add up. A worker that loses power counts until its connection times out |

A worker calls only when something has changed, never repeats a call, and is told an interval that keeps a node at 500 calls a second. A node sums at most once a second, and sends 1,000 jobs at most.
With more than that, a small job's count of workers can be too low. The totals are exact.

**Figures**, on three shared cores. A test program opened 10,000 streams over 300 connections to three real catalog nodes, and sent made-up pulses of 3,000 jobs.

| What | Cost |
|---|---|
| The three nodes, without and with pulses | 0.24 and 0.49 cores in all |
| `farsnap status` on a worker | 61 ms |
| The page | 21 KB, 26 ms. In Chromium it showed the burst within the first two screens |
| `BenchmarkFleet`: one pulse; a sum of 10,000 workers | 1.8 µs; 14 ms |

So nearly all of the cost is the call itself, and the interval is what bounds it.

**Dead workers.** Only a pin without a name proves a death, since a named one is meant to outlast its jobs. The leader's sweep already reads every renewal, and notes them. That takes two to three minutes.
Pulses would be quicker, but a worker that moves to another node would look dead.

**Pause.** Holding back offers would pile up holds, and a cap on the link stalls reads. So only the taking stops, and the rest of a round goes on. The pause never yields by itself:
the operator may be hiding a half-made tree. `status` has a problem when that costs space or the head.
