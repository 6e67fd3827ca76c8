# A change to a pin costs the same at any number

## The problem

Each change had every catalog node read all pins, the leader encode all of them for the stores, and the source receive and save all their names.
The limit was 10,000, so a third burst of 2,000 jobs in a day was refused.

## What one more named pin costs

From `bench/pins`: 3 catalog nodes and 8 stores on 3 cores of a shared machine, 20 or 25 changes, single runs. An idle spell of the same length is subtracted, which
leaves an error of about 15 ms. Bytes are all that the processes read and wrote.

| Standing pins | Catalog nodes | Source | Stores |
|---|---|---|---|
| c593eaaa, 800 | 105 ms, 290 kB | 8 ms, 330 kB | 28 ms, 1,500 kB |
| c593eaaa, 8,000 | 900 ms, 1,560 kB | 79 ms, 4,000 kB | 53 ms, 3,800 kB |
| Now, 800 | 17 ms, 114 kB | 2 ms, 14 kB | 1 ms, under 40 kB |
| Now, 8,000 | 31 ms, 130 kB | 4 ms, 19 kB | 6 ms, 19 kB |
| 106,000, while all 8 stores still voted | 1 ms, 99 kB | 2 ms, 12 kB | 7 ms, 54 kB |

On a quiet 32-core machine, 10,000 connected workers had their pins in 1.4, 1.6 and 2.3 s as 2,000 named jobs, and in 1.8, 2.1 and 2.2 s without names. They were
the agents' own code for pins, each with its connections, and no mounts. etcd applies on one core, at about 150 µs a pin, so 1.5 s is the limit of this design. The catalog nodes
spent 2 ms a worker there, and 1 ms with 1,000 workers on 3 cores.

With 106,000 pins a catalog node has 750 MB. On 3 cores, the first new name took 17 s after a restart of everything, and 37 s after a wipe of all catalog nodes, which lost no pin.
`pins` took 2.1 s, `status` 1.6 s and `holds` 0.9 s.

## The parts

They were built together, so only the last has a figure of its own.

| Part | Chosen | Not built, and why |
|---|---|---|
| Knowing what changed | A log of changed keys from etcd's watch. A transaction asks what has changed since an earlier one, and reads those keys at its own revision. After any gap it reads everything | A copy of all values that the watch keeps. It doubles the memory, and the head and the pins must come from one revision |
| The pins in memory | An immutable set, grouped by tree and hold | A map under a lock. The leader compares the source's answer with the state that it had asked about |
| The source | Every call still lists all holds and pinned trees, but names only 100 pins. The other names follow as changes, for the operator alone | Changes to the needs themselves. A lost or late one could then release a hold, and the ledger would need a log |
| The witnesses | 131,072 pages in place of 1,024, and a log in place of the base file | bbolt. It has no checksums, and the small file must be replaced anyway, for its identity |
| Waiting for the witnesses | A caller wakes when its own key changes | |
| Listing | Pages of 5,000. A store asks only for the pins of its evacuated data | |
| The status page | It lists 1,000 pins | |

**Wrong guess.** After all the rest, an idle site with 100,000 pins still took 0.67 cores. Each catalog node's status page was listing every pin all day. Without that it takes 0.09.

The source rescues a pin that had left a broken hold, and knew those by name. A pin that is only counted now gets the benefit of the doubt.

`destination.max_pins` exists because a user must be able to reach the limit within the one-minute lifetime of `lab check`, and a small catalog node may lack 1 GB.

## Left

- Once a minute the leader still reads all renewals and ended pins, to find those that are due.
- Each new head still rewrites every evacuated pin. Each label of evacuated blocks lists all their pins' ids, which for 100,000 is 3.7 MB.
- The source keeps the names past the first 100 only in memory.
- Merging a burst's transactions would share their comparisons, which are a third of the time of applying.

## Tests that changed

`TestChangesAreHeardAfterALeadersSnapshot` made the watch lag with quiet keys, which it now sees. It holds the watch up instead. `TestTransactionsThatAreUnderWayShareOneCount`
went with the shared count, and `TestCountsAndTheSumFollowTheChanges` replaces it. `TestOneUserCantTakeAllPins` and `lab check` set the old limit.
