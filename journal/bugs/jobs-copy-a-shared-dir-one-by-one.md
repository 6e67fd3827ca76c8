# Jobs copied a shared `DIR` one by one

- **Found by** the tester of jobs that write.
- **How it showed.** Nine of 12 jobs that started together missed their `--start-timeout`.
- **Cause.** Each copy in began with an exclusive lock.
- **Fix.** It takes a shared one, unless it has to write the manifest.
- **Test.** `TestJobsCopyADirectoryInTogether` and `e2e/bugs/layers/jobs-copy-a-shared-dir-one-by-one.sh`.
- **Cost.** None.
