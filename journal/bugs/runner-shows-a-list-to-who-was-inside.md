# A runner shows a list to a user who was inside

- **Found by** a tester of the read path's last fixes.
- **How it shows.** Bob's shell is in a directory of Alice's home. She closes her home, and then makes a `mount` there. Her runner tells him nearly all of her 200 names.
- **Cause.** A `mount` counts as private by the modes above it, which keep out nobody who is inside already.
- **Fix.** No `mount`'s runner gets a list's names, and all the tests of privacy are gone. That also ends the second for which somebody [who was let in](runner-shows-a-list-to-anothers-container.md) could watch.
  A search of other users' processes wouldn't do, since a directory's descriptor can wait unseen in a socket. Nor does the agent hear when somebody enters, as the kernel checks cached permissions by itself.
- **Tests.** The script, and `TestEvenAPrivateMountsRunnerGetsNoListsNames`. The test of preludes now uses `run`.
- **Cost.** A repeated start in a `mount` loses [the runner's gain](../runners.md), of up to four times, and so does `lab burst`. `lab check` now meets only the runners of fronts and streams. Jobs keep theirs.

It is what [runner-shows-a-list-to-who-came-before-chmod](runner-shows-a-list-to-who-came-before-chmod.md) left.
