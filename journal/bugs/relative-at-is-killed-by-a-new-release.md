# A job with a relative `--at` is killed though its path still leads to its view

**Found by** a tester of the workers. A job began in `current`, a link to a release, with `--at data`. When the link was pointed at the next release, `run` killed the job. Its working directory
hadn't changed, and `data` still led to the view. Renaming the working directory kills it too.

**Promise.** A running job keeps its view. `run` kills its command only if `PATH` is removed or comes to lead elsewhere.

**Cause.** `filepath.Abs`, at `internal/worker/job/job.go:48`, takes the links of `$PWD` into the path that `place.lost` then watches, and that `FARSNAP_ROOT` gives. The real working directory has none.

**Script.** `e2e/bugs/jobs/relative-at-is-killed-by-a-new-release.sh`. d25255d passes.

**Fix.** A relative path starts from the real working directory. **Test:** `TestARelativePathIsOfTheRealWorkingDirectory`.
A rename of that directory still ends the job, on purpose: `FARSNAP_ROOT` would then lead to other files.
