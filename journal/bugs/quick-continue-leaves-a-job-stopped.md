# A quick SIGCONT left a job stopped

**Found by** a tester of the workers' fixes. A job's group got `SIGTSTP` and, under a millisecond later, `SIGCONT`. By the second try, `run` and its command stayed stopped.

**Promise.** `run` passes signals on, so a job that is continued runs.

**Cause.** `relay`, at `internal/worker/job/execute.go:69`, passes `SIGTSTP` on and stops itself after the kernel has delivered the `SIGCONT`. Go also reports pending signals by number, which puts `SIGCONT` first.

**Script.** `e2e/bugs/jobs/quick-continue-leaves-a-job-stopped.sh`. d25255d left the stop to the kernel, and passes.

**Fix.** The relay of `SIGTSTP`, which caused it, is undone. What that had mended was fixed another way: [run-keeps-sigtstp](run-keeps-sigtstp.md). The script is the test.
