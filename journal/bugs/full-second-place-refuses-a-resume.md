# A full second place refuses a resume

Found by the tester of the source's machines. With several machines and a full `catalog_copy`, `resume` fails, so replication stays paused. ca881442 resumes.

**Promise.** `pause` and `resume` work, and snapshots go on while the second place is full.

**Cause.** `bequeath` writes its record without the room that is set aside.

**Test.** `e2e/bugs/machines/full-second-place-refuses-a-resume.sh`.

Open.
