# A script's chmod undoes another node's result

- **Found by** the tester of the fixes to layers and Slurm. The last release has it too.
- **How it shows.** After `srun write; chmod -R g+w out` on two nodes, DIR has the snapshot's old bytes in place of the second node's result. The job is COMPLETED.
- **Promise.** `writable.md`: "Of two nodes that write one file, the later write wins". Only one wrote it.
- **Cause.** `judgeFile` in `layer/changes.go` counts a copy-up with a new mode as a change of the whole file, and its ctime is the later.
- **Fix.** A file whose contents are unchanged gives another layer's version only its mode, group and ACL.
- **Test.** `TestOlderContentsNeverComeBack` and `e2e/bugs/layers/scripts-chmod-undoes-another-nodes-result.sh`.
- **Cost.** Such a file is compared with its original.
