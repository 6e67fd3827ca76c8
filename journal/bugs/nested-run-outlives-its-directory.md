# A job that was started in a shell loses its tree when the shell ends

**Found by** a tester of the clients. In `farsnap shell`, an ordinary user started `nohup farsnap run --at "$FARSNAP_ROOT" --pin "$FARSNAP_PIN" -- ... &` and left. The job then found none of its files, and ended with status 0.

**Promise.** A view never changes while it lives, and ends only with its job. If its directory is removed, `run` kills its command and fails.

**Cause.** Without `--at`, the shell removes its temporary directory as it ends (`cmd/farsnap/shell.go:28`), and Linux detaches the mount. The inner `run` had found its view in place (`isShown`, `internal/worker/job/enter.go:118`),
so its helper never called `sendPlace`, and `place.lost` is false for good. The same holds for any later removal of the `--at` directory of such a job.

**Fix.** The helper always tells `run` which mount to watch, here the one that it found in place. If that goes, the job is killed, and `run` fails with the cause. A shell [no longer removes it](background-job-outlives-a-shells-directory.md) from under a job.

**Tests.** `TestAJobInAViewThatWasInPlaceFailsWithoutIt`, and `e2e/bugs/mounts/nested-run-outlives-its-directory.sh`. d25255d has it too.
