# Keeping files hydrated

## The problem

The link idles between bursts, and a site without look-ahead takes over 20 minutes to start a cold environment. `warm` mends that for one snapshot, until a scan evicts it.
A rule must follow every diff at the diff's cost, protect what it covers, and let go of old versions, through any fault.

## What protects a block

Only the last was built. The others fell on paper.

| Option | Trouble |
|---|---|
| Evacuation's labels | A label is a file of up to 1,024 blocks, and goes whole. Taking one old version off rewrites it, and a leader that dies between two diffs leaks. Each block costs 310 bytes, two checked copies and a daily read |
| A bit that the leader sets and clears | Clearing needs to know that no other rule or name covers the file, and a lost call leaks for ever. Generations mend that, but rewrite every bit at each change of leader |
| Stores ask the leader about every victim | Sites without rules pay too, and with no leader nothing is protected |
| **A mark that is only ever set; stores ask about marked victims** | One call for each marked segment in each lap of the disk. In doubt the mark holds |

The mark is a reserved value of the job's hash in the index. Of evacuation, the placer and `obtain` are reused. The leader marks everything again when it begins to lead,
when a store has restarted, been damaged, joined or been silent for 10 s, and daily. That costs all files and not only that store's: about 12 s for two million.

## Following diffs

Running `warm`'s matcher again for each touched rule would cost all of `data/**/*.tar` for one new file, and a second matcher would drift from the first.
So `model/glob` has one hook, which turns each listing and each link into a step. A step watches the names that it has read. A changed entry is given to its listing
twice, as it was and as it is. A test compares the result with the plain matcher on random histories. Memory follows directories, so a file that is matched twice counts twice, unless it has hard links.
A rule remembers up to 65,536 names of files that have several and are 64 KiB or longer. Remembering all long files would also mend paths that overlap, but 40 large data sets would then fill the index.

`bench/keep.sh`, once, with the whole lab on three busy cores: two million files of 8 bytes on btrfs, 60 ms away.

| | Seconds | The leader's CPU |
|---|---|---|
| 100 cold files, until hydrated | 0.13 | 0.04 |
| Two million, until accepted | 1.2 | 1.2 |
| The same, until hydrated | 169 | 19 |
| 1,000 rules over them, hydrated before | 11.5 | 9.3 |
| A glob that matches 77,000 of them; a list of 100,000 | 5.6; 9.5 | 7.7; 8.3 |
| Ten changed files, under any one of those rules | 0.05 to 0.08 | 0.1 |
| The same under 1,000 rules | 0.10 to 0.22 | 0.2 |

The last two are the time of `keep --list --wait` after `snapshot --wait` has returned, so they leave out up to a round trip. Cold hydration was bound by the CPU of the stores and the source.

## One budget

The worst case had been 40% evacuated and half of the rest shared, so the budget is that 70%. Evacuated blocks come first, then marked ones, then what jobs hold. The light jobs that
[fair eviction](fair-eviction.md) spares now count too. A loop's fixed part doesn't, since it yields to any other job. Rules are promised 40% and marks may take 50%, because hashing is uneven.

Room was at first dealt out oldest rule first, from no state. [It is now promised](bugs/replaced-rule-takes-anothers-room.md).

## The burst

`MOUNTS=5 bench/variants.sh LAB 'warmed kept'`, alternately on a quiet 32-core machine, with a new seed each time. The program had never run before.

| Job p99, in seconds | First run | The next three |
|---|---|---|
| Look-ahead, on warmed files | 5.86 | 3.85, 3.54, 3.77 |
| No look-ahead, on kept files | 4.13 | 3.81, 3.74, **5.57** |

The medians agree. The slow run wasn't traced. One suspect is the burst's own diff: its changed files come in the lowest class, and a job without look-ahead waits a round trip for each that is late.

## Wrong guesses

- Room first counted only the stores that answer. Then one reboot of three stores would have taken all protection from a large rule. Silent stores now count, and the others shed if they must.
- We expected hydrated files to be enough for the target. But without look-ahead a view takes from the stores only what it has read, plus 16 MiB. A store now tells a reader that a block is marked, which lifts
  that by 2 GiB. On three busy cores, an agent and its reader went from 5.2 s of CPU (two runs) to 4.2 (one), against 4.1 and 5.0 with look-ahead on warmed files.
- `status` showed a rule's name to other users, since only the source's problems were redacted. A test found it.
