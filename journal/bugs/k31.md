# K31: one user and a store's 192 pack flights

Tried by a tester of the remaining bugs, and not shown. With one store and 14 workers, one user streamed the same 220 cold files of 64 MiB on every worker. The link was then capped at
8 Mbit/s, so that their packs would wait. A second user read one hydrated file on all the workers.

In two runs that took 5.5 and 2.1 s, against 2.6 and 1.7 s before the streams. Neighbours passed on 138 and 117 MB meanwhile, against 126 MB, so the second user's feed seems to have gone on. With the
link at 800 Mbit/s it took 7.7 s against 1.0 s, on a busy machine; that wasn't traced. No read failed. No counter shows `errBusy`, so the flights may never have been full.

The workers' fixer tried the same three more times, on a machine with no idle core. The read of 64 MiB took 9.9 s against 1.3 s at 8 Mbit/s, and 6.4 s against 1.7 s at 800 Mbit/s. In another run at that rate one of the 14 readers failed or passed 90 s,
with a load average near 600, and the run kept nothing that says which. By the code, a store whose flights are full refuses a pack at once, and the reader then asks for blocks. So the cause may be only the 3,080 streams' use of the same cores. That needs separate machines to settle.

[K21](k21.md)'s causes don't explain it. They are all in the queues for cold blocks, which a read of a hydrated file never joins.
