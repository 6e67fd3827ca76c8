# When to fetch across files

The rule came from the design study: once readers have waited on a subtree about as long as fetching it would
take, fetch it. These are the choices made in turning that into code. Runs were 10 to 40 workers on 5M
synthetic files, on a shared machine, with a trace of each wait in the leading view.

**In the view, not as a site-wide job.** The study planned a `warm` that the site merges. Stores already merge by
block, so each view just asks them to hydrate the subtree's blocks. Shared-set bytes on the link were 1.000 times
the distinct bytes in every run. The price is that each view walks the subtree and sends 45,000 ids.

**Waits are capped at 100 ms.** Under load a cold read can take seconds. Counted in full, one such wait would
have bought gigabytes of guessing on a link that was already full.

**The budget counts bytes on the wire.** A real environment is 683 MB but 244 MB compressed, so counted raw, the
256 MiB allowance would stop short of the large libraries that an import needs most.

**The budget is per view, where the study had it per job.** Sharing one would need each pin to count its views, or the
stores to keep the accounts. Neither was built or measured. Workers that guess the same bytes pay for them once, but a
job on five workers that guess differently has five allowances of 256 MiB.

| Variant | Shared files, 10 workers | The leader's trace |
|---|---|---|
| Each wait worth 512 MiB/s; the first MiB of each file, and the rest only after more waits | 14.7 s | Not traced; the first 4 s went at one file a round trip |
| 1 GiB/s | 11.3 s | 5.1 s in 172 waits for the ends of files over 1 MiB |
| The same, and always the rest of files up to 64 MiB (c4f7794, kept) | 12.7 s with 40 workers, 20 of them mounts | 2.1 s in 112 such waits |

The second tier never fired: once the starts had arrived, a large file's first read was a hit, and the waits for
its rest were read-ahead, which isn't counted. Two tiers were a wrong guess, and one is less code.

The same trace showed look-ahead starting on a job's slice as soon as it had streamed three files of 10 MB. That
would have fetched thousands of small files for each of 1,500 workers, all unread. Waits for files over 4 MiB no
longer count.

**A file's first 4 MiB are urgent, and the rest isn't.** A starting job's first read would otherwise queue behind
its own siblings' streams. With caches under 32 MiB only half of that opening was urgent at first, and in a run of
1,500 clients three waited over 140 s for it. `read-ahead.md` has the rest of what happens within a file.

## What limits a real import

A trace of each request in one `bench import:look-ahead`, on the shared machine (66e9f1e). The quiet one takes 5.0 to
5.4 s, against 1.7 to 1.9 s on local disk; the target allows 2.5 s between them.

| Requests | Count | Time in the agent |
|---|---|---|
| Reads that waited for the source | 27 | 2.3 s |
| Reads that waited for a store, or unpacked a large block | 1,174 | 1.4 s; 0.6 s in an import after `warm` |
| Other reads | 2,795 | 0.36 s |
| Lookups and listings | 3,033 | 0.16 s |
| `ioctl`, from Python's `isatty` at each open. The kernel doesn't remember the refusal | 2,116 | 0.04 s |

Each of the 9,200 requests also costs a wake-up or two. Ten of the 27 waits came before look-ahead began on the library's
directory, and seven while that ran, for 1.0 s. The rest were mostly for shared libraries one level up, which the loader
reads at the start, the end and the middle.

Lingering (`fuse-requests.md`) gave about 0.5 s.

## Four ways to shorten it

Each was a few lines behind a switch in one build. The variants ran in turn, four times each, on 18 cores of a busy machine. The import took
1.2 s on local disk. The two columns are separate sittings.

| Variant | Seconds | Seconds |
|---|---|---|
| As it was | 3.98 to 4.21 | 4.05 to 4.58 |
| Once a subtree is chosen, widen it to an ancestor that has earned two thirds of its price | 3.72 to 4.18 | |
| Fetch all of an executable file at its first wait | 3.68 to 4.63 | |
| **Gather the subtree as soon as look-ahead ends** | 3.49 to 3.82 | 3.43 to 4.10 |
| That, and widening | 3.77 to 4.99 | |
| That, and executables | 3.52 to 4.41 | |
| That, and a cold wait counts twice, which is like pricing by compressed size | | 3.78 to 4.50 |
| The same, three times; four times | | 3.61 to 4.32; 3.67 to 4.69 |

We had guessed that starting sooner or wider would save ten waits, or 0.7 s. It saved none that showed. With widening, a trace still had 24 to 28 cold waits against 25 to 27,
since the wider look-ahead took 1.9 s and the import went on missing while it ran.

Gathering was the one that stood out. It took waits for a store from about 670 to 350, and their time from 1.1 s to 0.5. One reader needs hundreds of waits to earn a
gather by the usual rule, though look-ahead has just bet on the same files with the link's bytes, which cost far more.

The first version gathered in any view that wasn't following a trail. In bursts of 100 clients that gave 11.8, 13.1 and 14.5 s against 11.5, 12.2 and 13.0, on a
machine that was getting slower. That may be drift, but a crowd's waits earn a gather quickly anyway. So only a leader without followers does it, which is the second column.

On the whole idle machine, with the kept variant, the import took 6.1 to 6.3 s, and 2.7 to 2.9 s on local disk. Both are slower than on 18 of its cores while it was busy, and we don't know why. The gap is 3.3 s, against 2.8 then.
