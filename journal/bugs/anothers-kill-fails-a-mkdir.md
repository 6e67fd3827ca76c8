# Another process's kill failed a mkdir

**Found by** a tester of the workers' fixes. With the catalog node down, a `mkdir` of an existing directory waited. Another process was killed, and the `mkdir` failed with `EROFS` in place of `EEXIST`. A program that catches only the latter ends.

**Promise.** A call waits through an outage, and fails only for the listed causes.

**Cause.** `internal/worker/fusefs/unlock.go:115` ends such a lookup without knowing whether the name exists. Line 72 counts killed threads of the whole machine, so one in another user's view is enough. That was seen when the script ran beside its own control.

**Script.** `e2e/bugs/jobs/anothers-kill-fails-a-mkdir.sh`. d25255d waits, and gives `EEXIST`.

**Fix.** That part of the fix for K25 is undone, as a wrong error is worse than a wait. So a killed process stays for as long as a `mkdir` ahead of it waits. The script is the test.
