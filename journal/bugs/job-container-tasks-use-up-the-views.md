# Tasks in job containers used up their user's views

**Found by** a tester of Slurm and warming. A step of 256 tasks under `job_container/tmpfs` lost three to "you already have 256 views".

**Cause.** Each task takes a view there, and each counted against the user.

**Fix.** Views that root takes for Slurm aren't counted; Slurm bounds those.

**Test.** `TestSlurmsViewsAreNotCountedAgainstTheirUser`, and `e2e/bugs/slurm/job-container-tasks-use-up-the-views.sh`.
