# A cancelled release leaves its child

A deposed taker killed its release command and removed [its mark](late-release-ends-the-next-takers-hold.md). But where that command was a script, its stalled child lived on, and released the next taker's snapshot of that name.

**Fix.** The command has a process group of its own, which is killed whole.

**Left.** That doesn't stop work that the command has handed to another machine or user, as by `ssh` or `sudo`. Names that are never used again are safe from that too.
