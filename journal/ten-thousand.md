# 10,000 workers

## The question for many machines

**Does the site's work for each worker stay level, at most 1.3 times, from 1,500 to 10,000?** One machine can't say: a library client takes 28 MB and a connection to each store,
and a starved site does other work than one with its own cores.

The `crowd` variant gives every worker the same work at any number. In the plain burst, early workers stream until the last is ready, so a longer burst costs more for each.
The first version read the first 1,000 shared files. Those lie scattered among 16,000, so look-ahead gave up on them, and 40 clients took 11 s for that step. With one whole package they take 3 s.

On five cores, with 16 stores and 2.5M files (single runs):

| Clients | CPU for each, ms: source, catalog nodes, stores | Calls for each: catalog nodes, stores | Stores' connections for each |
|---|---|---|---|
| 36 | 66, 83, 222 | 62, 346 | 18.8 |
| 240 | 29, 42, 179 | 87, 311 | 16.0 |

## The answer

**Yes: 1.02 times**, with no wrong answer or failed worker. 48 machines: a source 60 ms away, three catalog nodes, 24 stores of two cores, and 500 library clients to each worker machine.
None was a mount, so none passed a pack on. `--files 2500000 --variant crowd --clients 500 --cache 16MiB --look-ahead` on 88782169, one run each:

| For each worker | 1,500 | 10,000 |
|---|---|---|
| **The site's CPU, ms** | **238** | **242** |
| Of that: source; catalog nodes; stores | 20; 48; 170 | 17; 42; 183 |
| Calls: catalog nodes; stores | 93; 177 | 66; 222 |
| Of those: `Read`; `Hydrate`; `Feed/Get` | 36; 7.5; 94 | 84; 49; 40 |
| Connections: catalog nodes; stores | 1.8; 11.8 | 2.5; 13.1 |
| Joining the pin, p99 | 6.1 s | 14.5 s |
| Job p99 | 39 s | 140 s |

The sum is level partly because two things cancel: the larger burst made fewer calls for packs, and more for blocks. Its time is the link's, which carried 57 GB. Not looked into:

- 31 GB crossed as read-ahead while thousands waited for their first 4 MiB, which need about 40 GB in all.
- One shared read waited 62 s, perhaps for a cold block behind the first reads.
- Joining misses its 3 s, though these weren't quiet cores: 500 clients start on eight. `Renew`, `Beat` and pings grow with a burst's length.

## Connections

A worker that read one file of 10 MB asked 40 times, each time another store. 100 clients and 48 stores on five busy cores, one run each:

| | Connections for each | `Read`; `Hydrate`; `Put` for each | Stores' CPU-s, with their start | Job p99 |
|---|---|---|---|---|
| Before | 35 | 78; 53; 42 | 36 | 8.6 s |
| A fresh block's copy is given unasked | 35 | 76; 10; 43 | 37 | 8.7 s |
| That, and stripes of 1 MiB in files of over 4 MiB | 18 | 33; 6; 38 | 25 | 4.8 s |
| **That, with stripes of 4 MiB** | 10 | 21; 4; 24 | 21 | 4.0 s |

A worker also closes a connection to a store after 20 s without a call. So a store's connections from streams are bounded by what it can send: about 1,700 at 350 MB/s (computed).
A worker that reads small files at random, or streams fast, still has one to every store. Passing its reads through a few stores would end that, but moves each byte twice; it wasn't built.
The stripes' price is that a stream's 16 MiB of read-ahead now draws on four or five stores at once, where it had 16. That wasn't measured on slow stores.

Two things came to light:

- Reuse looks for a file's older versions on the store's own disks, "since a large file is spread over all stores". With long stripes, or many stores, it isn't, and a test failed.
  A block's versions now share a group. The protocol's test of groups has the new value; no release had groups.
- Feeds ranked the stores for a pack by a made-up empty file, with the pack as the block's index. Groups place small files by inode alone, so one store had been gathering all packs of a feed.
  In a quarter storm one store took 19 CPU-s, and the others 8 to 11. Each pack has its own order again.
