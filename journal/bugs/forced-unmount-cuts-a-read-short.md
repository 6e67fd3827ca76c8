# `umount -f` cuts a read short

Known since [failed reads](../failed-reads.md) were designed. After root's `umount -f`, or with the agent and its keeper both dead, `dd` in a `mount` copies 3 of 32 MiB and exits with 0. Jobs of `run` and Slurm fail.
Script: `e2e/bugs/reads/forced-unmount-cuts-a-read-short.sh`, which has one read that is waiting and one that begins later.

**Cause.** The kernel ends the connection, and fails all requests by itself. `filemap_read` drops that error once it has copied anything.

**Attempts.** Both were built, and run with the script.

| Change | The later read | The waiting read |
|---|---|---|
| `CAP_AUTO_INVAL_DATA`, and attributes that expire at once, so that each read first asks the agent | Fails whole | Short: 3,162,112 bytes |
| `FOPEN_DIRECT_IO`, so that no read uses the cache | Fails whole | Short: 4,194,304 bytes, since a long read is several requests |

So no kind of FUSE read saves the one that waits, which in an outage is the usual reason for `umount -f`. It returns with no step of the agent's in between, so no signal can come first.
Either change would also send every cached read to the agent, so those would wait whenever no agent runs.

Open. `farsnap unmount` always works, and cuts no read short.
