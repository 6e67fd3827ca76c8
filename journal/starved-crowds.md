# A starved crowd

**Problem.** With too little CPU, 2,000 workers made 245 store reads and 65 handshakes each, where 200 made 5 and 9. About twenty fixed timeouts, each right for one machine that has failed, fired together
when all were busy. The aim is at most twice the calls and connections on a tenth of the CPU, while a dead store still stalls reads for under 2 s.

All figures are single runs on a shared machine under a load of 65 to 200, so trust the counts. `lab burst` now reports them.

## Options

| | Verdict |
|---|---|
| A "busy, wait" reply | A server that is short of CPU sends it as late as any other, and a starved client reads it late |
| Longer timeouts | Every real failure costs more |
| Timeouts from the calls' own latencies | Feeds had that. It learns only from successes, and a starved start has none. A cut that has healed looks like load |
| **Timeouts stretch with the median lag of the nodes, each confirmed by a fresh ping** | Kept: `site/lag.go`. Nothing changes below 200 ms, or below 400 for the failure detector |

A budget for each kind of retry wasn't added. Hedges have one, a pack has two tries, and the rest now back off in proportion to the time already waited.

## What each step gained

**1. Stretched timeouts, and fewer connections for feeds.** Packs from a store use its one HTTP/2 connection until they come faster than 8 MiB/s. Past the first seats a worker keeps to one store, where it had another for each pack.
A follower waits for as long as packs arrive. These weren't measured apart. 300 library clients and 8 stores, all on one core (`--files 5000 --cache 4MiB --look-ahead`):

| | Job p99 | CPU-s | Connections; calls for each worker | Of those, store reads |
|---|---|---|---|---|
| 40 clients on four cores, before | 2.2 s | | 19; 202 | 78 |
| Before | 115 s | 117 | 48; 347 | 119 |
| After | 63 s | 67 | 10.5; 218 | 62 |

**2. Fronts report less often.** We had expected timeouts to be all of it. But a front reported every 20 ms however slowly it read, and each report is a segment, which costs every follower two calls.
The gap now grows with the time that it has led and with the lag, and the report says how long its lease should be. 20 mounts, 6 stores and 300,000 files:

| | Job p99 | Calls to nodes | `Get` and `Follow` | Connections |
|---|---|---|---|---|
| Four cores, with both steps | 4.0 s | 9,800 | 1,700 | 183 |
| One core, before | 23.6 s | 27,900 | 14,100 | 647 |
| With step 1 | 24.3 s | 27,900 | 12,900 | 161 |
| With both | 17.5 s | 15,100 | 2,600 | 624 |

The last row's connections are probably those of early jobs' streams, which get up to eight to a store. That wasn't checked.

**3. 10,000 connect and pin at once**, in 2,000 jobs, to three catalog nodes that share one core. Step 1 alone let the handshakes end, and then the workers' pings filled the core: one every 0.7 s from each that waited.
So a catalog node's allowed silence, the pause between rounds and the patience of `WatchSite` now grow with the wait, and an attempt's time doubles at each timeout. A server's handshakes also take turns, so that etcd's heartbeats don't queue behind them.

| | All have pins after | `Pin` | `WatchSite` | Pings | Connections |
|---|---|---|---|---|---|
| Without stretching, and with 10 s for a handshake | Over 100 s: handshakes time out | 40,000 or more | | | |
| Step 1, two runs | 73 s; over 100 s | 68,000 | 111,000 | 530,000 | 30,000 |
| All | 48 s, on 45 CPU-s | 15,400 | 21,500 | 59,000 | 30,000 |

## Left

- Each of those workers still connects to all three nodes, since a handshake that is late can't be told from a frozen node. Resuming TLS sessions wouldn't help a first connection.
- A worker that streams still ends up with a connection to every store.
- While the site lags by over 400 ms, a dead store takes longer to notice: 12 s at most.
- The simulator has no pings, so it stretches nothing.
