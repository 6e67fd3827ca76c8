# A hung cache disk keeps the next agent out

Open. A thread that waits for a disk can't be killed, and it keeps the process's table of files: the lock on `agent.dir`, the ports, and the connection by which the keeper learns that nothing reads the devices.
So after a kill or a SIGTERM no agent starts, and all of that worker's views wait. `status` used to advise just that restart, and now warns of it.

Closing those before exiting would cover only SIGTERM, and would tell the keeper too early. systemd would also still wait for the process.
The fix is to make the cache's system calls in a child process, with the rooms and batches in shared memory. Its cost for a random read hasn't been measured.
