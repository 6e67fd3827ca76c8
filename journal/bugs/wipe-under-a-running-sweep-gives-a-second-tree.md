# A wipe under a running sweep

This is a guard, and no bug showed. The Go test of a wipe stops Slurm's sweep, and so sees only one order of events.

`e2e/bugs/pins/wipe-under-a-running-sweep-gives-a-second-tree.sh` wipes a site while the sweep runs, beside a half-run array and a requeued job.
With a sweep every 100 ms, both went on with their first tree. With one every 20 s, neither read again. Wiping the workers too changed nothing.
