# A hard-linked file can't be written

- **Found by** the tester of the record, with seed 210001, which broke `pinned-stays` and `never-silent` in one call. It was never released.
- **How it shows.** A `--writable` job opens a file with two names for writing, and gets "Too many links", with or without a `DIR`. `writable.md` says so.
- **Promise.** A job can write just where its user could at the source.
- **Cause.** `judgeCopyUp` in `fusefs/copyup.go` refuses on purpose, since [the write would part the names](write-parts-hard-links.md).
- **Test.** `e2e/bugs/layers/hard-linked-file-cant-be-written.sh`.

Open. The refusal stays, since ca881442's old bytes under the other names were a wrong answer.

- `index=on` was built and undone. It finds a copy's original by its handle. Since Linux 6.16, `fuse_dentry_revalidate` rejects the nameless entry that this gives, for its epoch of 0, before it asks the server anything.
  So no answer of ours can prevent [the `ESTALE`](forgotten-written-file-goes-stale.md). The index also fetches each linked file that a job removes.
- The agent could link the other names to the copy while the copy-up waits. That was judged by reading. No call replaces a name only if it is still the snapshot's, so that could destroy a file that the job has just put there.
  An agent that died halfway would leave the names parted, and `DIR` can't replay a name in a directory that its user may not write.
- `metacopy=on` would let a `chmod` pass and still copy the data later. But the other names would keep the old mode, and it won't mount with `redirect_dir=nofollow`, which `DIR` needs.
