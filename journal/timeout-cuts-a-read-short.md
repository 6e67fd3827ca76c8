# A read timeout cuts a read short

Found by a tester of the clients, whose readers compared each `pread` with the source while the link was cut. Script: `e2e/bugs/users/timeout-cuts-a-read-short.sh`.

One block of a file is hydrated. Under `--read-timeout`, which Slurm jobs have by default, a read of 4 MiB that starts there returns 256 KiB and no error. So `dd bs=4M skip=2 count=1` writes
a sixteenth of its range, and exits with 0. With none of the file hydrated, it fails. The bytes that come are right, and a program that reads on gets `EIO`.

That breaks B4, by which a read never returns partial contents, and MOUNT7, by which the timeout fails it with `EIO`. The manual doesn't mention it.

**Cause.** The kernel asks for pages, and `FS.read` (`internal/worker/fusefs/read.go`) fails the first cold one. The kernel's `filemap_read` drops an error once it has copied
anything, as it does for a local disk. d25255d has it too.

**Why the agent can't fix it.** `filemap_read` (`mm/filemap.c`) ends with `return already_read ? already_read : error`. It copies cached pages without any request, so the agent can't fail those first, and isn't told the length of the read.
`fuse_direct_io` (`fs/fuse/file.c`) ends alike, so giving up the page cache wouldn't help a read of more than one request. Only waiting for ever avoids it, which is `--read-timeout 0`.

Open.
