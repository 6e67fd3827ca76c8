# A successor beats a job that ends later

- **Found by** a second reading of the [fix](jobs-end-undoes-its-successors-update.md) that caused it.
- **How it shows.** A Slurm step's copy puts a file in `DIR`. Another job starts with that, changes it and ends. The Slurm job ends later, and `DIR` keeps the other's version.
- **Promise.** `writable.md` at ca881442: of two jobs that change one file, the later to end wins.
- **Cause.** `isWanted` in `layer/receive.go` repeats a step's copy only over a job that hadn't seen it.
- **Test.** `e2e/bugs/layers/successor-beats-a-job-that-ends-later.sh`, which has the first order of `TestALayerBelongsToOneRun`.

Open, since that promise and "nothing older or unchanged replaces a job's kept writes" can't both hold.

1. A step of job A saves version 1. The manual promises that copy, and that the next job starts with it.
2. Job B starts with version 1, makes version 2 of it, and succeeds. The old test demands that success, so B can't be refused.
3. A ends, and hasn't touched the file again.

The path can have one version. The first promise demands version 1, which is older and unchanged, so the second forbids it.
The old test and `jobs-end-undoes-its-successors-update.sh` are this one history, with opposite verdicts. They differ only in whether B's bytes depend on A's.

| Way to pass both tests | Why not |
|---|---|
| B wins only if it appended | Undoes a commit to SQLite, or `sed -i` |
| B wins only if it read the file, by the atime | A guess: `O_NOATIME` hides a read, and a rename takes the evidence away |
| A wins, and version 2 is set aside | Later jobs still start without B's work, and no epilog can tell anybody |

Each also still breaks one of the promises. None was built. The rule that loses nothing stays: B saw version 1, and chose to replace it.
