# Status and verify

All times are single runs on a shared 32-core machine with a load average above 300.

## Status asks every node at once

Status matters most when something is down. The site's usual call tries catalog nodes in turn, 2 s each,
and a node needs 1.8 s to learn that it has no majority, so two frozen nodes could cost about 6 s. I did
not build that. `site.Survey` asks all nodes at once, each with a deadline, and stops waiting for the
other catalog nodes half a second after one has answered for the majority.

| State of a lab with 3 catalog nodes and 2 stores | `farsnap status` |
|---|---|
| All up | 0.18 s |
| One catalog node frozen | 1.6 s |
| Two frozen | 2.6 s |
| All nodes frozen | 4.1 s; 2.6 s through an agent, which already knows the members |
| The agent frozen too | 6.1 s |

A survey costs each catalog node a linearizable read. So only the source and the catalog nodes sample in
the background for their graphs; 1,500 agents doing so every 10 s would make 450 such reads a second.

The time left of a seed comes from records applied, which trail the bytes received. It therefore starts
high: a 1M-file seed at 40 Mbit/s showed 24 s left at 0.8 s, 17 s at 2 s and 6 s at 4 s.

## The digest alone misses flipped bits

`catalog.Verify` reads through Pebble's block cache. With a bit flipped in a table whose blocks were
cached, it called both a catalog node and the source sound (`TestFlippedBitsAreFoundAndRepaired`, with
`CheckTables` left out). It also reads only one snapshot's records. So verify first opens every table
with a reader of its own and tests each block's checksum. Three catalog nodes of 1M files took 3.1 s in
all, and the source with `--listing` 4.7 s.

## A difference from the listing forces a full scan

Folding in only the names that differ would keep hydrated data. But a listing shows attributes, not
contents, and a driver that missed one change may have missed another that left the attributes alone.
A full scan gives every file a new content version, which is slow and certainly right.

## Each daemon exports only its roles' metrics

One binary registers every package's metrics, so a store would export `farsnap_replica_source_up 0`.
Filtering by prefix at the HTTP handler was less code than passing a registry to each package, and
keeps the rules free of joins. A test checks that each metric in a rule comes from its own role alone.

## How long each verb took in 0.1.0

These figures were in the manual. They are of the code as it was when they were taken.

Seconds in a lab with `synthetic:1000` and `synthetic:50M`, at 60 ms, with `--changes 100`. These are single runs on 18
cores of a 32-core machine whose other cores were busy.

| Verb | 1,000 files | 50M files |
|---|---|---|
| `status`, `doctor`, `pin`, `pins`, `unpin`, `mount`, `unmount`, `wait`, `holds`, `limit` | 0.04 to 0.12 | 0.04 to 0.11 |
| `run`, `shell` | 0.11, 0.13 | 0.10, 0.11 |
| `snapshot --wait` | 0.21 | 0.23 |
| `estimate`, `warm`, `evict` of `env` (at 50M: 40,000 files, 1.4 GB) | 0.07, 0.18, 0.07 | 0.14, 2.2, 0.58 |
| `estimate /`, `evict /` (at 50M: 102 TiB) | 0.07, 0.06 | 10.4, 10.0 |
| `verify`, `verify --listing` | 0.06, 0.06 | 7.4, 10.7 |

The last two rows visit every file.
