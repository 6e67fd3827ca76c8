# One route, and one failure detector

All figures are from a 32-core machine that other work kept at a load average of 90 to 220. Old (d6a2f28) and new ran side by side, or in
turn for bursts. **None is from a quiet machine or from separate ones.**

## The problem

A reader had three nested routers and four ways to judge a store: a 2 s timeout that doubled up to 16 s whenever the store proved alive,
a poll of four other stores to undo that, a comparison with the median, and a timer of 50 ms in every call. A store that died after three
hiccups on a crowded site had stalled readers for 17.6 s. Stores had a detector of their own: each called every other twice a second, which
is 6,160 calls a second among 56. A read that had waited 2 s was put to every store, though in a burst nearly all first reads wait that long.

## What the long timeout was for

The timeout grew because a call that timed out was cancelled. On a site where every answer takes 6 s, a fixed timeout then never
lets a read end ([fan-out](fan-out.md#giving-up-made-overload-worse)). So the call now stays, and the next store is asked as well.
A wrong verdict costs one request, and the timeout can be 1.5 s everywhere. The doubling and the poll went with that.

The detector counts bytes at the socket, pings a node that has been silent for 0.7 s, and has one timer for all calls of a process.
Calls to catalog nodes are still cancelled, since their replies aren't merged, so those keep a timeout that doubles.

## Choices

| Question | Kept | Rejected, and why (reasoned, not built) |
|---|---|---|
| May a hedge fetch? | No. The second holder sends what it has | One kind of request is simpler. But a cold hedge adds a hop and a sync on a site that is already slow, and hides from the reader's budget what crossed the link |
| Does a store forward to the owner? | Yes | Without it, two readers that disagree about a store fetch a block twice, as does evacuation, which asks two stores at once |
| How do stores learn of deaths and restarts? | One heartbeat a tick to a random store, naming the dead, and one to any store for which there is news | Plain rotation takes 128 s among 256 stores. A stream for each pair only moves the square into keep-alives |
| Who looks for a stray copy? | One task for each store, at 16 calls a second, and only if the source refuses or is unreachable | Each waiting call, as before, grows as workers times stores with the link cut |
| How does a hydrated block get past a full window? | The search finds it, and it moves to a window of its own | Passing frames on outside any window was a second read path |

Connections among stores still grow as their square, because rendezvous hashing sends second copies from every store to every other.
Idle ones carry only a keep-alive every 30 s.

## The longest read

`BenchmarkStall`: four capped stores, hydrated blocks, three pauses of 3 s, then a last pause or a kill. Seconds, every run.

| Design | Idle links | Full links (0.3 to 0.6 without faults) |
|---|---|---|
| Old | 0.72 to 0.76 (4 runs) | 1.5 to 2.4 (12 runs) |
| Hedge at four times the usual latency, one call in eight | 0.30, 0.32 | 1.3, 2.1 |
| That, and a free hedge after 0.7 s of silence (f43c13d) | 0.23, 0.31 | 0.9, 1.0, 1.0, 1.3 |
| The same after 1 s (f120c52). **Kept** | not run | 0.9, 1.0, 1.1, 1.1, 1.2, 1.2 |

At 0.7 s the hedge left with the ping, so stores that were all equally slow had every call repeated. A test caught that. This benchmark doesn't
reproduce the 17.6 s: its stores have second copies, and its crowd is too small to delay pings.

Cold blocks can't be hedged, so each reader waited 1.6 to 2.5 s for its first one on a paused store. The second holder's reply now says when it finds the
owner down, and the reader then fails over at once. That has a test, but no measurement.

## What it costs elsewhere

One run each, at 66a9d57, before the last two changes above. Seconds for `OneBadStore`, MB/s for `Streams` and `MoreStores`.

| | Old | New |
|---|---|---|
| Hydrated: sound; a tenth; 400 ms away; paused | 12.6; 15.7; 14.9; 14.7 | 11.4; 13.7; 15.3; 12.6 |
| Cold: the same | 17.1; 22.9; 23.2; 19.5 | 15.5; 24.1; 23.8; 18.6 |
| Streams: cold; a tenth; paused; killed | 210; 159; 210; 194 | 212; 201; 195; 208 |
| Eight stores: even; uneven | 231; 230 | 240; 222 |

We expected cold reads from a slow owner to suffer, since it used to pass each block on through the second holder. They are 3 to 5% slower, within the noise.

`lab burst --files 1M --workers 200 --stores 56 --look-ahead --rate 400Mbit --store-capacity 60MB`, two runs each:

| | Old | New |
|---|---|---|
| The stores' CPU seconds | 403, 388 | 232, 229 |
| Job ready, p99; median | 29.6, 27.9; 22.3, 23.8 | 24.8, 24.0; 17.0, 16.4 |
| The first 4 MiB, p99 | 9.7, 9.9 | 14.1, 13.1 |

The last step is longer because jobs reach the link sooner and closer together, we suppose. The shared set crossed once in all four. We didn't separate
what the heartbeats saved from what the searches did.

## Stalls before this route

Measured on a busy 32-core AMD EPYC machine, over an emulated link of 60 ms, before the route above.

One catalog node and one store of three each stop while a job reads cold files through a mount. These are the worst of three
runs, one for each pair, from `go test ./e2e -v -run JobsGoOn`. No call failed.

| | Killed | Silent |
|---|---|---|
| The running job's longest stall | 0.08 s | 2.1 s |
| A new job's start, 36 cold files later, when any election is over | 0.21 s | 2.1 s |
| The longest stall after a second catalog node stops | 0.11 s | 0.08 s |

## Late, down and stuck, as built

The manual leaves these constants out.

| Term | Meaning |
|---|---|
| Late | No reply for 0.2 s plus four times the stores' usual latency, or no byte from the store for 1 s. One call in eight may be hedged for the first reason. `farsnap_hedges_total` counts both |
| Down | The store refuses connections, or sends no byte for 1.5 s while calls wait, though it is pinged. It is up again when it answers. A reader also takes the second holder's word for it, one request at a time |
| Stuck | The store is up, but a call has made no progress for 5 s plus four times the wait for a hedge, as with a hung disk |

A call that waits for the link has a heartbeat every 0.5 s, and is never late or stuck. Readers pass over a catalog node that is down in the same way.

Stores judge each other by the same rule. Each sends one heartbeat every 0.5 s, to a store chosen at random, and names those that it finds down.
The receiver then calls them itself. A store calls all the others only when it starts, or has news of its copies for them.

## Reads beside a bad store

With the route above.

With one of four stores paused three times, and then paused for good or killed, the longest read of a hydrated block took:

| The stores' links are | Before the first pause | With the faults |
|---|---|---|
| Idle | 0.02 to 0.03 s | 0.2 to 0.3 s |
| Full | 0.5 to 0.6 s | 0.9 to 1.2 s |

Seconds until the slowest of 48 workers has read 1,500 small files from 8 stores, without feeds between workers:

| One store is | Hydrated | Cold, with look-ahead |
|---|---|---|
| Sound | 11.4 | 15.5 |
| At a tenth of the rate | 13.7 | 24.1 |
| 400 ms away | 15.3 | 23.8 |
| Paused | 12.6 | 18.6 |

Both tables are from a busy 32-core AMD EPYC machine, with what each store sends capped at 16 MB/s. The second has one run for each figure.

```sh
go test -run '^$' -bench 'Stall|OneBadStore' -benchtime 1x -timeout 1h ./internal/reader/site
```
