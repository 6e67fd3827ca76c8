# Where the burst's time goes, with plans

## The questions for many machines

1. Do joints, fewer seats at the stores and the loader's turns mend the full storm's tail? None of them acts on a crowd that fits on one machine.
2. Does the full storm with Similar end at all, and how long after the plain one? One machine starves the clients along with the stores.
3. With a machine for each worker, do the shared files and a popular file still load the stores?
