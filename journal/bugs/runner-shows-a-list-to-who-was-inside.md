# A runner shows a list to a user who was inside

- **Found by** a tester of the read path's last fixes.
- **How it shows.** Bob's shell is in a directory of Alice's home. She closes her home, and then makes a `mount` there. Her runner tells him nearly all of her 200 names.
- **Cause.** A `mount` counts as private by the modes above it, which keep out nobody who is inside already.
- **Test.** `e2e/bugs/reads/runner-shows-a-list-to-who-was-inside.sh`.

Open. It is what [runner-shows-a-list-to-who-came-before-chmod](runner-shows-a-list-to-who-came-before-chmod.md) left.
