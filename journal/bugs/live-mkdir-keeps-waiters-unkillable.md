# A waiting `mkdir` keeps others unkillable

What is left of [mkdir-makes-waiters-unkillable](mkdir-makes-waiters-unkillable.md), which a tester of the clients found. With the catalog nodes down, a `mkdir` holds its directory's lock, and a killed process behind it stays.
Script: `e2e/bugs/mounts/live-mkdir-keeps-waiters-unkillable.sh`.

**Why a FUSE server can't fix it.** The lock is held until the agent answers the lookup of the last name, and every answer ends the `mkdir`:

| Answer | The program gets |
|---|---|
| The name exists, or doesn't | `EEXIST`, or `EROFS`. Either is a guess. The second was tried, and [gave wrong errors](anothers-kill-fails-a-mkdir.md) |
| `ESTALE`, or any other error | That error. `do_mkdirat` and `do_mknodat` (`fs/namei.c`) return what `filename_create` fails with before they reach their retry |
| `ERESTARTSYS` | Nothing: `fuse_dev_do_write` (`fs/fuse/dev.c`) refuses errors from 512 on, and the call waits on |

Nor can the `mkdir` be kept from the lock. The only request that could come first is one for the directory's attributes, if those have expired. That would take a request for each name of every path in every job,
since the agent can't know beforehand which listings it will lack, or after a restart which directories the kernel has cached.

The agent could attach to the `mkdir` with `ptrace`, fail the call, and set its registers to make it again. That wasn't tried: it fails under a debugger, and a crash of the agent halfway gives the program a wrong error.

Open.
