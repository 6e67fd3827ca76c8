# The promises, with all features in use

Someone who wrote none of the code listed the promises from the brief, the invariants and the manual, and only then read [their page](../docs/internals/promises.md).
`e2e/record` then ran with the loader, plans, copies, orders, evacuation, layers, `--results` and `--fresh` together. [Earlier records](promise-record.md) had only some of those.

## What the list had, and the page lacked

The brief's four promises were all there, and the page promised nothing that the manual contradicts. These were missing:

| Promise | Now checked by |
|---|---|
| Results are in `DIR` at once and stay, through faults; `DIR` is private; a write beside it fails | `results-stay`, new |
| `--fresh` under faults, and `--max-age` | `fresh`, new |
| `--record` lists all that was read | `true-inputs`, new |
| A failed read fails its `run`; claims; pauses; handovers; `verify`; `pins`; the bound on stalls; a layer's writes | Checks that the record had, and the page didn't name |
| Lapsing; what a broken hold costs; a waiting job's message; `warm`'s status; queued inputs; Slurm's failures; the command driver's audits; workers' disks; overload; upgrades; a block's sync before its first read | Tests, now named |

The 37 finer promises named no check, and each now has one to three. Tests were matched by their names, and few were read, so a clause may lack one.

**No record has** Slurm, queued inputs, two trees, the command driver or an upgrade. None measures the link, so "only opened files cross", merged fetches and "only the net change" rest on tests.
`DIR` is a local directory that all workers see, so nothing shows how a real shared file system behaves. `--results` and `--fresh` weren't run with `restore-site`, nor on ZFS.

## Why the judge caught no forged stall

The judge adds a minute to ten calls of each kind, and a stall is a wait of over 20 s that no fault explains. The run that caught none wasn't kept. Seed 101 had the usual faults, and caught 6 listings, 2 reads and 2 views. There were three causes:

- **Overlapping faults explain most of a read's time.** A read may wait while two stores are sick, or the source. A lost node counts as sick until it has been refilled. One step also counted all voters as sick while a store was refilled, which is mended.
- **The run passed on the sum.** It needed 10 of 30, and listings, which little excuses, gave those alone.
- **Faults were shorter than the bound.** They last 6 s on average, and at most 25 s. So even with all forgeries caught, a call that waits for a dead node's return would pass.

Narrower excuses would be guesses, since the manual promises nothing for two sick stores. So `-stalls` changes the faults: one at a time, and each for at least 30 s.
Its judge also makes a call of each kind wait for the end of each fault, and needs catches of each kind. Other runs now say that they show little about stalls.

## Bugs

The first two were found by CI's own options, on five cores that were shared with others, and are fixed. Their code is in e58bbfc4 too. None lost data or gave a wrong answer.

- [A killed agent fails a writable job that has finished](bugs/killed-agent-fails-a-finished-writable-job.md).
- [A change of a pin starts over while the witnesses are slow](bugs/change-of-a-pin-starts-over.md).
- [The newest snapshot is held again last](bugs/newest-snapshot-is-held-again-last.md), which is open.

The record had three faults of its own, of which the first two could fail CI by chance:

- **It read the truth too late.** The source evacuated and deleted a pinned snapshot before it had been read, which left 11,243 of seed 102's calls unchecked. It now reads a clone.
- **A forgery could change nothing.** It gave a copied pin another model, which in seed 103 had the same snapshot.
- **One excuse took quadratic time.** Seed 101's forgeries hadn't ended after four minutes. With an index they take 30 s.

## Runs

Each seed ran once, with a plain build, two at a time on five shared cores, at load averages of 100 to 1,000. All had `-sparse=false`, and all but 101 had `-all`. They had `-stores 4` and btrfs unless their row says otherwise.
Only 105 and 202 waited for `no-leak`. The stall is the longest wait that no fault explains. **No run had a wrong byte, a mixed or older tree, a lost result or a lost write.**

| Seed | Program | Options and faults | Faults | Checked calls | Stall | Result |
|---|---|---|---|---|---|---|
| 101 | b2be9bfb | No `-results` or `-fresh`; 4 min; `usual,of-workers,of-speed,under-plan` | 25 | 75,335 | 4 s | Held, with 34 forgeries caught once the judge was faster |
| 102 | b2be9bfb | 90 s; `kill-agent,kill,pause,link-cut,of-workers` | 15 | 13,734 | 6 s | Broke `enough-load`: the truth was read too late |
| 103 | b2be9bfb | The same, and `tree-power` | 13 | 11,807 | 14 s | Broke nothing, and missed the empty forgery. Judged again, it held, with 45 |
| 104 | Before both fixes | `-stalls`; 6 min; as 201, without `split` | 10 | 76,241 | 12 s | Held, 43 |
| 105 | e4efafe9 | 5 min; as 202, and `kill-porters` | 25 | 64,485 | 19 s | Held, 44 |
| 107 | 43425451 | `-driver directory -readers 2`; 3 min; `usual,of-sources,of-sources,under-plan` | 19 | 59,104 | Over 20 s | **Broke `no-stall`**: [the newest snapshot is held again last](bugs/newest-snapshot-is-held-again-last.md), which is open |
| 108 | 43425451 | As 203 | 11 | 29,794 | 16 s | Broke `enough-load`, since no job drew `--record`. The kinds of job now come in turn |
| 109 | 43425451 | `-stalls`; 5 min; `kill,pause,split,power,stalled-disk,lossy,slow-disk,full-disk,no-files,stalled-cache` | 10 | 83,261 | 17 s | Held, 45 |
| 110 | 04fc4f02 | `-tight`; 3 min; `usual,under-plan,break,takeover` | 18 | 25,379 | 13 s | Held, 39. A broken hold excused 1,851 failed calls |
| 201 | 0f1f8f3a | `-stalls -longest 5s`; 5 min; `kill,pause,cut,split,power,stalled-disk,link-cut,starve,slow-disk,under-plan` | 9 | 102,304 | 6 s | Held, 44 |
| 202 | ba688298 | 4 min; `usual,of-workers,of-speed,under-plan` | 21 | 53,184 | 6 s | Held, 43 |
| 203 | ba688298 | `-stores 6 -racks 3 -dirs 2 -delay 30ms`; 3 min; `of-racks,kill-agent,kill-peers,power,blackout,under-plan` | 15 | 38,710 | 7 s | Held, 43 |
| 204 | ba688298 | `-driver directory -readers 2`; 3 min; `of-sources,kill,pause,cut,power,link-cut,lose-node,under-plan` | 28 | 74,697 | 4 s | Held, 44. It leaves out the fault that broke 107 |

Seed 201 shows how much each feature was used: 577 loaders, 1.5 GB asked for by plans, 435 MB of copies, 128 orders, 322 evacuations, 249 results and 79 fresh views.

**Forged stalls.** The three runs with `-stalls` caught 89 of the 90 that lasted a minute, and 79 of the 84 that lasted to a fault's end. All that they missed were reads, which may wait while the source or the link is sick.

**CI's options** ran ten times with this recorder. The first two found the two bugs, and the next eight passed, with stalls of 2 to 10 s.

**Little margin on a busy machine.** The stalls of 19 and 17 s were listings of `wide`, whose 1,300 or so lookups count as one call. They came at load averages of about 200.

## A program that is really wrong

Forgeries change only the record, so they can't show that the recorder would see a bug. Seed 106 ran a build with five, under `-all -stalls -for 150s -faults kill,pause`:

| Planted bug | Caught by |
|---|---|
| `--fresh` returns at once, and `--max-age` allows a hundred times as much | `fresh`, 25 times, for both |
| Calls to the catalog nodes wait while any one is down | `no-stall`, 14 times: listings, reads and views |
| One job in five doesn't get its results bound | `results-stay`, 38 times |
| `--record` drops half of its list | `true-inputs`, twice |
