# A relative `--farsnap-warm` warmed other files

- **Found by** the tester of the clients.
- **How it showed.** A job that was submitted within the tree started cold.
- **Cause.** The path always began at the top.
- **Fix.** Within a view, it begins at the working directory if that has its first name.
- **Test.** `TestAWarmFollowsItsJob` and `e2e/bugs/slurm/relative-warm-path-warms-other-files.sh`.
- **Cost.** None.
