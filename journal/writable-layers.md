# A place for a job's writes

**The problem.** In a trial as a researcher, `make`, `pip install`, SQLite in WAL mode and Hugging Face's `load_dataset` and `map` all stopped at a read-only view. An overlay that root mounted by hand fixed them all, with 136 KB written.
Ordinary users need the same, within a limit, and without gaining a right.

## Where the writes lie

| Option | Verdict |
|---|---|
| Writes in our FUSE server | Each write would ask the agent, and the server would have state that a restart loses |
| overlayfs on tmpfs | Takes the job's memory |
| overlayfs on a directory, with a project quota | Needs an option of the worker's file system that few have on |
| The same, with a watcher that sums it | A job overshoots between looks, and without bound while the agent is down |
| overlayfs on a sparse image | When the disk fills, writes that were accepted are lost in write-back |
| overlayfs on an ext4 image that is allocated at the start | Chosen. The kernel enforces the limit, and removing a million files is one unlink |

Only the last was built. Its price is that a job holds room that it may never use. A fixed default would be too small for one job or too large for a node full of array tasks.
So a job gets an eighth of what its user has left: with 100 GiB free, the first gets 3.1 GiB, and over 32 start. The size that a job gets therefore varies, unless it asks for one.

## What the overlay doesn't do by itself

- Its top takes its owner, mode and ACL from the upper directory, so those are copied from the view's top. Otherwise `--subtree` of a closed directory would open it.
- A file that a user may write but not read is copied up whole. Root reads the upper directory, so it checks each file of another owner before it passes that on.
- A process that outlives its job keeps the loop device. The file system is shut down, and the device and image are cut short. The first version shut every layer down, and the kernel logged "Aborting journal" for each kept one, which looks like a failing disk. A kept layer is now shut down only if its device is still busy after the unmount.
- The rule that no job succeeds after a failed read knew a view by its mount, its device and its answer to `statfs`. An overlay has its own of each. `TestFailedReadsThroughALayer` showed three wrong successes: after an orphan's failed read, after the view's end, and with a read cut short by that. The overlay's source now names its view.

## Kept directories

The copy out has since been [rebuilt](saving-changes.md), and `xino` is now on.

Mounting the user's directory as the upper layer would be free, but a directory planted there lends its mode to the closed one below. So a process with the user's ids replays it through the overlay, and can do only what the job could. The price is a copy at each start.

The first draft wrote through `os.Root`. Its source opens each directory on the way for reading, so it can't pass one of mode 711, which is common above project directories. `openat2` can.

Replacing the directory whole at the end would be atomic, but a job's nodes, or an array's tasks, would wipe each other's results. So only what differs from the last copy is written, under a lock, and a marker refuses the directory to other jobs until all is synced.
After a reboot or a failure, the agent doesn't copy by itself, since a requeued job may have kept newer checkpoints meanwhile.

`xino` and `redirect_dir` are off for kept layers. A directory of plain files can't express a redirect. And with either, overlayfs marks every new directory as opaque, which can't be told from one that replaced the snapshot's. After `--writable-rebase` it would hide a directory of the same name that the new snapshot has.

## Slurm

A node's steps share a layer, so it keeps its view between them. The epilog is the job's only sure end, but comes too late to fail it. So changes are also copied after each step's last task.

## Costs

Milliseconds, as median (range). The variants took turns, 15 times for the first two rows and 5 for the rest, on 4 cores of a machine whose other cores were overloaded. Contents were in the agent's cache.

| | Plain `run` | `--writable` | An empty `DIR` |
|---|---|---|---|
| Until the command starts | 68 (59-92) | 87 (79-99) | 121 (109-138) |
| From its end to that of `run` | 6 (5-10) | 55 (40-74) | 76 (48-162) |
| 512 MiB in order | 290 (258-313) | 299 (264-309) | 304 (290-309) |
| Again | 117 (111-133) | 124 (117-134) | 123 (115-130) |
| 131,072 cached reads of 4 KiB | 189 (161-218) | 215 (187-222) | 193 (176-235) |
| 10,240 files of 4 KiB | 326 (322-342) | 697 (658-749) | 699 (696-736) |
| Again | 41 (35-44) | 54 (49-65) | 56 (52-66) |

The first reading of a small file takes twice as long. The agent's counters show why: overlayfs asks for two xattrs of each file, so there are three requests in place of one. Nothing was tried against that.

Copying in a `DIR` of 20,480 files and 200 MiB took 2.9 s, in one run.

## Tests that were changed

`TestTheManualsFlagsExist` now understands `--flag=value`. Slurm's `TestFrozen` has one more sample, for format 3.

## Second reading

An ordinary user tried 22 operations through a layer, on files with modes, ACLs, sticky and setgid directories, and planted a directory and a file in `DIR`. None gained a right. Three things changed:

- An eighth of what is left shrinks too fast for a worker full of array tasks. With 100 GiB free, the 43rd job was refused. The share now falls with the user's layers (an eighth, a ninth, ...), so the first gets as much as before, and over 128 start.
  The price, by calculation: the eighth gets 0.83 GiB in place of 1.2. An equal share for each core would give a lone job on 128 cores 200 MiB.
- A layer that was admitted but not yet allocated counted as free space too. Jobs that start together could take a third of the disk in place of a quarter, and more with several users.
  Such a layer now counts as taken. One that is allocated just as the disk is measured may count twice, for that one request.
- No shell expands `--writable=~/out`, so it made a directory named `~`. It is now refused.
