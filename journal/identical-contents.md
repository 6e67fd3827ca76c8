# Identical contents cross once

Stubs name files, so a copied data set crossed whole, and nine more conda environments cost 14 times CernVM-FS's bytes. The targets were a copy at 2% of its
bytes, and 30 similar environments at 5.5 times one, with no scan, and no further round trip for new data.

## Two designs

**Referrals** (0b9470b0, kept). The source remembers a fingerprint of each block that it sends. For a copy it sends the first block's ID, and the BLAKE3 of what
it has just read. The store reads that block by the usual route, so it calls one or two stores however many there are. If the first is still on its way, its owner
lets the call join the flight. The bytes count only if their hash is right. Otherwise the store asks again and names what it missed, so that of 30 copies only one
is sent in its place.

**Hashes first** (596497f2, reverted). For prefetch the source sends only a hash. The store claims it at the store that the hash is placed on, and
asks for the bytes if it was first. The source keeps no state, and the index grows with the site. This build had the index in memory.

Single runs on three shared cores, at 60 ms and 10 Gb/s, with stores on tmpfs. The bytes are exact, and the times are rough.

| | Before | Referrals | Hashes first |
|---|---|---|---|
| `bench copies`, 400 MB in files of 100 KB: a copy's bytes | 100.2% | 0.08% | 0.08% |
| Three copies at once | 300.7% | 100.4% | 100.5% |
| Warming new data; the same in two files | 1.27 s; 0.75 s | 1.22 s; 0.87 s | 1.65 s; 1.22 s |
| Three conda environments of three owners, warmed: the first | 327 MB | 326 MB | 326 MB |
| The same packages under another prefix | 327 MB | 13.6 MB | 13.7 MB |
| With two more packages | 382 MB | 66 MB | 67 MB |
| numpy and scipy of the second, read with default settings | 40.8 MB | **0.3 MB** | 37.8 MB |

Hashes first reads new data twice, has it wait two round trips, and can't help a read that somebody waits for. Referrals lose on durability: a restart forgets all.

On a quiet 32-core machine, `BenchmarkSimilar` (30 environments of 140 MB, eight stores, 1 Gb/s) put 4.95 times one environment on the wire, against 28.0 without
matching and a limit of 4.77. The 29 others took 2.5 s, not 11.7. `lab burst --variant similar` counts before compression, without the referrals themselves:
with 200,000 files, nine environments were sent as 2.05 times one, and the limit is 2.04. [faster-links](faster-links.md) has the cost for new data.

Matching saves the link, and not the stores' work. Where the cores were the limit, a copy took about as long as new data.

## The hashes

| On one core | GB/s |
|---|---|
| SHA-256, with the processor's instructions | 1.3 |
| BLAKE3 | 3.5 |
| XXH3 | 52 |

BLAKE3 of every block would add a fifth to the source's 1.3 CPU-seconds a GB. But the table only has to guess, so it goes by XXH3, and BLAKE3 is computed on a hit. A forged
fingerprint costs a round trip. The key is a SHA-256 of that fingerprint and the audience, so that a forgery can't reach another user's entry and watch it being replaced.
Filled twice over, the tables took 371 MB (`BenchmarkFull`).

## Who may match

"The same owner" is too wide by itself. Whoever may write one of a user's files could put guesses there. So a file that others may write matches, of its owner's private
files, only those behind the same permissions. A directory of mode 711 counts as closed, since a name in it may be the secret. The tree's top and what lies above it
don't count, since every reader has passed them. A private copy doesn't match another's public file either: that user could plant the guess, and watch the job's bytes in `status`.

## Several machines

Copies have the same size, so the stores choose a source machine by size and offset. I expected that to be enough. But a machine with twice another's load is passed over,
and files of one size all rank the machines alike. So each machine now follows the others' new entries, a few milliseconds late. With four machines:

| Bytes on the link | By size alone | With the notes |
|---|---|---|
| A copy of two large files | 0.15% | 0.03% |
| Of 3,000 files of 50 to 150 KB | 0.08% | 0.08% |
| Of 3,000 files of just 100 KB | 66% | 0.08% |
| Two copies of those at the same moment | not run | 118% of one |

That last 18% is a miss. Asking the block's home machine before each send would close it, and make new data wait on another machine.

## A first copy that has gone

Stores drop a deleted file within a minute, and the source isn't told. So after 5 s the newest copy takes the first one's place in the table. A rebuilt environment still misses on
every file, which would double a serial reader's time. After each miss, therefore, the job's next eight waited blocks are sent outright. That bound is arithmetic, and wasn't timed.

## Not done

- **It doesn't replace [reuse](reuse.md).** An append to a file that was hydrated last month must not cross whole, and the table has forgotten that file. The two now share
  the digest, the candidate and the read at the site.
- **The table isn't saved.** The notes that machines exchange would serve as its log.
- **Stores and workers keep each copy.** One copy would need references that eviction, evacuation and repair all count, across stores.
