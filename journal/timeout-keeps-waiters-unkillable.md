# Under a read timeout, a process behind a lookup dies only when that fails

Left by the fix of [K25](mkdir-makes-waiters-unkillable.md), whose author found it. The script is `e2e/bugs/remaining/timeout-keeps-waiters-unkillable.sh`.

With the catalog nodes down, a process that waits for the locks of another's lookup can't be killed until that lookup times out. The agent sends no lookup back in such a view.
The second walk checks every cached name on the path, and a check that timed out would make the kernel forget a directory that is in use, with what is mounted below it.

Open.
