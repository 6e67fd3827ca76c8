# A stacked overlay cuts a read short

- **Found by** a tester of the read path's last fixes.
- **How it shows.** A read-only overlay lies over one with `metacopy=on`. A read of a partly lost file returns its head, with no error, and the job exits 0.
- **Cause.** An overlay without copies is taken to keep the inode numbers of the view, though the one below it may not.
- **Test.** `e2e/bugs/reads/stacked-overlay-cuts-a-read-short.sh`.
- **Fix.** That guess was undone. It was the fix of [failed-read-ahead-kills-a-reader-in-an-overlay](failed-read-ahead-kills-a-reader-in-an-overlay.md), a lesser harm.
