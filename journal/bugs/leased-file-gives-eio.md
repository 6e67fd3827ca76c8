# Another program's lease gave EIO

Found by a tester of the source's answers. The driver opens without blocking, so a lease gives `EAGAIN`, which the source passed on. The source now tries again, and so does the driver while it reads a copy into checksums.

Test: `directory.TestALeaseIsWaitedFor` for the adoption, and the script for the read.

Script: `e2e/bugs/source-answers/leased-file-gives-eio.sh`.
