# `suspend` in `farsnap shell` hung the terminal

**Found by** a tester, as a lead, and shown by the workers' fixer. The inner shell stopped, `farsnap shell` waited on, and no shell read the keyboard. Script: `jobs/suspend-hangs-the-terminal.sh`. d25255d has it too.

**Cause.** An interactive shell has a process group of its own, and stops only that. The outer shell watches only `farsnap shell`.

**Fix.** When its command stops in another group that has the terminal, `run` or `shell` stops its own group. After `fg` it gives the terminal back, and continues the command (`followSuspend`, in `job/stop.go`).
Without an outer shell the kernel drops the signal, and the command goes on at once. **Test:** `TestSuspendInAShellReturnsToTheOneOutside`.
