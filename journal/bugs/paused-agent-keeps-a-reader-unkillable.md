# A paused agent keeps a reader unkillable

Open, as a limit of Linux. In `request_wait_answer` (`fs/fuse/dev.c`) a fatal signal withdraws a request only while no server has read it. After that the thread waits for the answer, and takes no signal.
`e2e/bugs/mounts/paused-agent-keeps-a-reader-unkillable.sh` shows both halves: its control pauses the agent before the request, and the reader dies at once. It also checks the remedy, that killing the agent frees the reader.

Only the keeper could act meanwhile.

| It could | Why not |
|---|---|
| Have the requests sent again, and fail those of dying threads, as for a dead agent | The agent wakes up with its own copies. It relies on a thread not ending before its request is answered (`fusefs/failure.go`), so it could signal, or fail the job of, whoever has that id by then |
| Resume or kill the agent | Only root can have paused it, and meant to |
| Have the kernel time requests out | That aborts the whole mount, also during a long cut of the link |

**An attempt** built the first: each second that its agent was stopped, the keeper did what it does for a dead one. The killed reader ended. But the keeper must make the device non-blocking to read it,
and the agent shares that flag: once resumed, it spun, for 3.1 CPU-seconds in 5 idle seconds. The flag could be put back, but nothing keeps the agent from being resumed while the keeper has its requests,
and then two processes answer one. That risks wrong errors to spare root a `kill`, so it wasn't kept.
