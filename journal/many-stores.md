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

**The target is missed.** With 8 and 80 stores on 3 cores, a store was sent 27 and 896 heartbeats before, and 22 and 134 after.

## What is left

The cost is now that of the connections: 65,000, at about 6 ms each for both ends, half of it TLS. On separate machines that is 1.5 CPU-s a store.

**Wrong guess.** Answers were expected to halve the connections, and saved about a quarter of the CPU. Of 80 stores, each still had nearly all of its connections after 8 s, most likely
because the heartbeats at random and the news that can wait go on dialling.

Two ways were not built. Meeting only a few stores each tick would bring `lab up` under the target and save no work, and `status` could call a wiped store's repair done before all had heard of it.
Passing the stores' runs on by gossip, or in the site, would need no connection until there is data to move.
