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

Both were found by CI's own options, on five cores that were shared with others, and both are in e58bbfc4. Neither lost data or gave a wrong answer.

- [A killed agent fails a writable job that has finished](bugs/killed-agent-fails-a-finished-writable-job.md).
- [A change of a pin starts over while the witnesses are slow](bugs/change-of-a-pin-starts-over.md).

The record had three faults of its own, of which the first two could fail CI by chance:

- **It read the truth too late.** The source evacuated and deleted a pinned snapshot before it had been read, which left 11,243 of seed 102's calls unchecked. It now reads a clone.
- **A forgery could change nothing.** It gave a copied pin another model, which in seed 103 had the same snapshot.
- **One excuse took quadratic time.** Seed 101's forgeries hadn't ended after four minutes. With an index they take 30 s.
