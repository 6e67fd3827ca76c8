# A hung cache disk kept the next agent out

A thread that waits for a disk can't be killed, and it keeps the process's table of files: the lock on `agent.dir`, the ports, and the connection by which the keeper learns that nothing reads the devices.
So after a kill or a SIGTERM no agent started, and all of that worker's views waited.

**Fix.** A child for each disk, [its porter](../worker-disks.md#the-porter), makes every call on it. Script: `e2e/bugs/clients/hung-cache-keeps-the-next-agent-out.sh`.

**Rejected.** Closing those before exiting would cover only SIGTERM, and would tell the keeper too early. Threads with their own table of files would free the locks, but systemd would never see the process end.
