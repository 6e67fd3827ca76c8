# Saving only a job's changes

The first design copied whatever had a new ctime, whenever a copy happened to run. That lost results in plain use, so the saving was rebuilt on three rules.

1. **A change is a difference from what the job started with.** A survey compares `upper` with the baseline and with the view, and records what is due before anything is copied.
2. **Copies give what they would in the order of their jobs' ends.** `DIR` remembers, for each path, the last copy that changed it, and [when](order-of-changes.md).
3. **A layer has one recorded stage, and one run.**

| Question | Chosen | Not chosen |
|---|---|---|
| Is a copy-up a change? | Compare it with the view. If that doesn't answer in 10 s, the file is in doubt: it is copied unless another job has changed it, and then the layer stays unsaved | Times alone, which miss a write that puts the time back |
| Has `DIR` changed since the job ended? | A history by path | One counter for all of `DIR`, which would fail the tasks of an array that end together |
| Whose clock? | The workers', and only between jobs that overlapped. A save's number orders all others | The file server's, whose times may have whole seconds |
| An older copy meets a newer file | A prompt one yields without a word, as if it had run first. A late one keeps its layer | Always keeping it, which would fail array tasks over a shared `.pyc` |
| Renames during a copy | Scan until no directory has changed, and open files by handle | Freezing the layer, which waits for any write and stalls the other steps unkillably |
| One state for all nodes | Hard links, made only if `DIR` changes before every node has its copy | Failing the late node, which would break `srun -N1 prepare; srun train`. Layers in the prolog, which has neither groups nor a view |
| A hung `DIR` | A limit on the time without progress, which frees the caller and not the copy | A deadline, which a large copy would miss |

The options that weren't chosen were judged by reading, and not built.

## Contents and style

A first patch treated a `chmod` as a lesser kind of write, and a tester found six losses and leaks in that. The rule now is that **a path's contents and its style (mode, group and ACLs) are two things, each with its own history**.
A digest tells which has changed. Each is won by the later job, or within a job by the later change. A style never brings contents with it, and opens no contents whose writer chose a narrower one.

`TestRandomStepsEndInTheOrderOfTheirJobs` plays random steps of three jobs against that rule. Its first run found that an earlier job's repeated `chmod` beat a later job's step.

## Power cuts

On real processes, the ext4 of `agent.dir`, of `DIR`, or of both was shut down without a flush and mounted again from a copy: after a running job's `sync`, around its copy, and just after its success.
In all 12 runs the next job found all 600 files right, after `layers save` where the layer had stayed. That doesn't lose a device's own cache, and Slurm wasn't tried.

## Still open

- A mapping of a descriptor that was opened before the copy-up [keeps the snapshot's bytes](bugs/later-mapping-misses-the-jobs-own-write.md).
- A hard-linked file [can't be changed](bugs/hard-linked-file-cant-be-written.md).
- A job can write a file that is immutable at the source, and is told of a longer limit on names than its layer has. A snapshot would have to carry the files' flags and the source's limit. Reporting 255 would make overlayfs refuse the longer names that a snapshot may have.
- overlayfs holds its own locks while a lookup or a rename waits for the view, so a process behind it can't be killed until the outage ends. The walk that follows an `ESTALE` sends the view no request before it takes them again.
