# A second touch gets no timeout

- **Found by** the tester of the record, with seed 190005, which broke `pinned-stays` once. It was never released: ca881442 passes.
- **How it shows.** In an outage, a job with `--read-timeout` catches the `SIGBUS` of a touch that has timed out, and tries again within a second.
  Each such try fails in 20 to 130 ms, if a job with no timeout has that file mapped, and waits. The program must get some other signal during its touch, as from a timer or Go's runtime.
- **Promise.** `jobs.md`: `--read-timeout D` "fails a read once it has waited `D`".
- **Cause.** `askToGiveWay` in `fusefs/read.go` notes that the kernel's next try of a fault gets only `lastLook`. If `thread.fault` ends that fault with a signal, the note
  stays, and is taken for the program's next touch. It now also gives way to a waiter in another mount, which never gets that page, since `mayMap` compares only inode numbers.
- **Test.** `e2e/bugs/reads/second-touch-gets-no-timeout.sh`.

Fixed by 75eec00d.
