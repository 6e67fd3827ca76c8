# Where the documents contradicted each other

A reader of ca881442's documents found 34 such places. Each was compared with today's manual, and with the code or a run where the last column says so.

| Id | About | Settled |
|---|---|---|
| CA1 | A failing run that the README lacked | Its bug is [fixed](bugs/agent-hands-back-a-just-ended-pin.md) |
| CA2, CB6 | Older snapshots and repeated numbers after a restore | The promises stay. The README lists both bugs as open |
| CA3 | "A failed read is never silent" | The promise stays. The README lists a mount's short read |
| CA4 | Whether `run` fails after `umount -f` | Only without `--read-timeout`, as for any failed read. `limits.md` now says so |
| CA5 | Kept files after any fault | Rules now [outlive the catalog nodes' disks](bugs/lost-catalogs-drop-kept-files.md), and an unfit one keeps what it had |
| CA6 | A kept name that turns into a glob | [Fixed](bugs/kept-name-turns-into-a-glob.md) |
| CA7, CB3 | How many exceptions there are | Only the README counts them, and `failures.md` points there |
| CA8 | Takeovers in the check | None: `lab check` has handovers, and the takeovers were `e2e/record`'s |
| CA9 | `--like` gives an older tree | Both pages say so |
| CA10 | `run`'s exit status | `commands.md` corrected |
| CA11 | Slurm's 30 minutes with a dead agent | `jobs.md` corrected: only an agent can end a read |
| CA12 | Flags for the job alone | `slurm.md` corrected |
| CB1 | Days in durations | [Accepted](bugs/manual-refuses-days.md) |
| CB2 | The order of an upgrade | `deployment.md` has the only one |
| CB4 | One sick node at a restart | **Promise narrowed.** A silent node may have the only copy of the newest head, so the others must wait |
| CB5 | Hydrated blocks of a lost store | **Promise narrowed.** Stores without room can't keep them, and readers don't wait long for a second copy |
| CB7 | Holds in an outage | **Promise narrowed.** A restarted source can't tell what it had offered, and doubt releases no hold |
| CB8 | Evacuation to one store | `stores.md` is right: it happens only where the hold goes anyway, so it adds a copy |
| CB9 | A store keeps the catalog's copy | `retention.md` corrected |
| CB10 | A hung second place | It stops a taker of several machines, whose proof of its role is there. Two pages corrected |
| CB11 | A hold on another file system without `homes.json` | [Fixed](bugs/move-at-the-upgrade-releases-live-holds.md), and it held in a run with all of `source.dir` lost. Format page corrected |
| CB12 | What needs no backup | A run showed that a lone source loses its pause with `source.dir`. Not fixed; two pages now say so |
| CB13 | Retirements beyond 64 | The code drops the oldest from the second place. `retention.md` corrected |
| CB14 | Later full scans | `architecture.md` corrected |
| CB15 | The recheck and `read_rate` | The code gives comparisons a cap of their own, of the same size. `config.md` corrected |
| CB16 | How long a hung file delays others | `failures.md` has both figures, and when each applies |
| CB17 | A source that isn't root | Root is the supported way. Without it a deletion is in doubt, so readers wait |
| CB18 | A transfer of another version | None that matters: it is scratch, and confirms nothing |
| CB19 | The frame that a store keeps | `formats/store.md` corrected |
| CB20 | The bound of `ancestors-1` | `formats/README.md` corrected |
| CB21 | JSON only gains keys | No key went. `formats/json.md` says when `pins` is partial |
| CB22 | The default machine | `config.md` corrected |
