# A later mapping misses the job's own write

- **Found by** the work on layers.
- **How it shows.** A job opens a file of the snapshot for reading, writes the file, and maps the first descriptor. That shows the old bytes. So does a private mapping from before a `chmod`, `touch`, `mv` or `ln` that is followed by a write.
- **Cause.** overlayfs maps the file that a descriptor was opened on. After the copy-up, neither `mmap` nor a write asks the view anything.
- **Test.** `e2e/bugs/layers/later-mapping-misses-the-jobs-own-write.sh`.

Open. The copy-up is the last moment to refuse, and nothing then tells this program from one that only reads, as `tail -f` does. Refusing for any open descriptor was tried, and stopped correct programs.
Copying each file up at its first open fills the layer with all that the job reads.
