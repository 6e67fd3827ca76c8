# A dead agent misses a restored directory

- **Found by** the fix of [restart-hides-a-restored-directory](restart-hides-a-restored-directory.md), of which it is the rest.
- **How it shows.** While its agent is dead, a script moves a saved directory away, another node writes a file at that path, and the script moves it back. `DIR` keeps the other's file.
- **Cause.** No witness hears either rename. With only the first one in the log, the job fails as unordered.
- **Test.** `e2e/bugs/layers/dead-agent-misses-a-restored-directory.sh`.

Open. The log of renames was built for it, and can't have these. They leave only new times on the directory and its parent, and the script then adds a file to each.
Leave the renames out, and the other node's write is the later. On ext4 the two histories gave the same inode numbers, generations and sizes, and each entry's times had the same order.
Failing both would fail plain jobs that have run through a restart and whose nodes write one path. The keeper could hold the fanotify group through a restart, which wasn't built.
