# A runner shows a list to another user's container

**Found by** a tester of the read path's fixes. Root bound one user's private `mount` into another's container. That user then saw all 200 names that the runner opened.

**Cause.** The agent looked for the view's mounts only in its own namespace.

**Fix.** It reads the table of each namespace that has a process of anybody but the mounter. A mount there must lie below a directory that the agent found closed in its own, known by its file system and its path in that.
The mount's path alone won't do, since a volume often has the same, and a walk in a container's root could wait. The agent looks again each second while the runner lives, and kills it once others can reach the mount.

**Tests.** The script, and `TestAMountInAnothersContainerIsNotPrivate`.

**Cost.** A look through `/proc` each second, for each runner in a private `mount`.

**Later.** That check and its Go test are gone, since [no `mount` gets a list's names](runner-shows-a-list-to-who-was-inside.md).
