# A hard-linked SIF kills another job

- **Found by** a tester of the read path's last fixes.
- **How it shows.** A job mounts an image with two links from a volume, with a size limit. Its read fails, and the user's other job is killed too.
- **Cause.** The failure [names no such file](failed-exec-names-a-closed-link.md), and [its size matches no device that ends earlier](failed-image-kills-a-job-with-a-local-one.md).
- **Test.** `e2e/bugs/reads/linked-sif-kills-another-job.sh`.
- **Fix.** It came with those two fixes together, and the first was undone.
