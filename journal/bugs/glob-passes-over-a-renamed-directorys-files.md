# A glob passes over a renamed directory's files

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/glob-passes-over-a-renamed-directorys-files.sh`. It came with [an earlier fix](warm-passes-over-a-view-on-a-layers-directory.md).

A job renames a directory to `inputs` in its writable view, and mounts another view below it. `warm 'in*/*'` fetches only the inner view, exits 0, and leaves the directory's own files cold.

**Cause.** `findDir` makes the directory up, with only the way to the inner view in it. `checkStart` refuses a glob that begins there, but not one that gets there by a pattern.

Open. The agent can't tell a renamed directory from one that the job made. Refusing all globs through either fails `TestAViewOnADirectoryOfTheJobsOwnIsWalked`, by reading. The command could list them for the agent, which wasn't built.
The earlier fix stays, since without it any view on a job's own directory was left cold in silence.
