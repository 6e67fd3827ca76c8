# An overlay's removed file cuts a read short

- **Found by** a tester of the read path's last fixes.
- **How it shows.** A job opens a file in an overlay with `metacopy=on`, removes it and detaches the overlay. A read that meets a lost part returns the head, with no error, and the job exits 0.
- **Cause.** Any removed file on a mount that isn't listed is taken for shared memory.
- **Test.** `e2e/bugs/reads/removed-overlay-file-cuts-a-read-short.sh`.
- **Fix.** That guess was undone, as for [stacked-overlay-cuts-a-read-short](stacked-overlay-cuts-a-read-short.md).
