# A cancelled release leaves its child

A deposed taker killed its release command and removed [its mark](late-release-ends-the-next-takers-hold.md). But where that command was a script, its stalled child lived on, and released the next taker's snapshot of that name.

**Fix.** The command has a process group of its own, which is killed whole.

That doesn't stop work behind `ssh`, so a deposed taker now [lets the command end](remote-release-outlives-its-command.md).
