# Starting many stores

## The problem

`lab up` took 81 s for 256 stores on 24 quiet cores. The target is 10 s. Each enrolment was a revision of the site, and at each revision every store called every other.

## What was done

`lab up --stores 256` on a quiet 32-core machine, three runs each. `status` was clean 1 to 1.5 s later.

| Step | Seconds | Stores' CPU-s |
|---|---|---|
| Enrolments share a transaction; a new revision is no news; eight calls at a time | 15.7, 17.8, 24.6 | 434 to 673 |
| And [five witnesses](five-witnesses.md) | 13.7, 15.6, 16.6 | 380 to 458 |
| The same, in a second sitting on a busier host | 21.0, 22.3, 22.3 | 526 to 604 |
| And a heartbeat is answered with one, in that sitting | 13.3, 15.6, 18.7 | 378 to 442 |

That missed the target, which [a later step](#meeting-after-enrolment) met. With 8 and 80 stores on 3 cores, a store was sent 27 and 896 heartbeats before, and 22 and 134 after.

## What was left

The cost is now that of the connections: 65,000, at about 6 ms each for both ends, half of it TLS. On separate machines that is 1.5 CPU-s a store.

**Wrong guess.** Answers were expected to halve the connections, and saved about a quarter of the CPU. Of 80 stores, each still had nearly all of its connections after 8 s, most likely
because the heartbeats at random and the news that can wait go on dialling.

Two ways were not built. Meeting only a few stores each tick would bring `lab up` under the target and save no work, and `status` could call a wiped store's repair done before all had heard of it.
Passing the stores' runs on by gossip, or in the site, would need no connection until there is data to move.

## Meeting after enrolment

Counting why 128 starting stores called showed that of 86,000 heartbeats, 40,000 were repeats to a store that had yet to answer one, and 24,000 told of the source, which the rest had starved.

| 128 stores on five busy cores | `lab up` | Connections; heartbeats a store |
|---|---|---|
| Before | 11.5 to 17.3 s | 118; 340 to 480 |
| An empty store says in its answer that it owes nothing | 18.2 s | 125; 450 |
| And each pair agrees who calls first | 15.7, 17.4 s | 105; 390 to 480 |
| And meetings are few while stores enrol ("Have stores that start together meet once") | 6.1 to 12.0 s | 110; 200 to 240 |

Halving the connections was a wrong aim: the first cold reads need them in both directions anyway. So only the wait was kept. At a site of ten stores or more, first meetings begin 2.5 s after the last store has joined.
A store that restarts is listed already, and doesn't wait. 256 stores on a quiet 32-core machine, in turn:

| | `lab up` | No store shows `copying` | Stores' CPU-s by then |
|---|---|---|---|
| Before | 24.6, 14.4, 15.9 s | 25.1, 17.5, 17.9 s | 661, 402, 428 |
| **With the wait** | 5.3, 6.7, 5.3 s | 14.5, 16.2, 14.3 s | 276, 279, 261 |

So the site serves within its 10 s. The meetings take 9 s more on one machine, and still grow as the square of the stores.

## Cold small files

A store has just asked the other holder for a block before it fetches it, so it no longer asks again before it gives the copy. The stores' CPU for each of 40,000 cold files of 4 KB, less what they use when idle,
in four passes of `warm` on one lab, after one that made the connections:

| | 2 stores | 64 stores |
|---|---|---|
| Before | 74 to 89 µs | 147 to 173 |
| After | 48 to 81 | 127 to 149 |

Both gain a sixth, so the ratio of the means stays at 2.0: on the target's edge, within a noise that is larger than the margin. On an overloaded machine, one lab of two stores gave 104 to 660 µs, which wasn't explained.
