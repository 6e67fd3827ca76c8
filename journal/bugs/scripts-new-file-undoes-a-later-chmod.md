# A script's new file undoes a later `chmod`

- **Found by** the second tester of the fixes to layers.
- **How it shows.** The script opens a directory, another node closes it, and the script adds a file. The copy is open.
- **Cause.** A `chmod` is dated by the ctime at the next survey, and the new file has moved that by then.
- **Test.** `e2e/bugs/layers/scripts-new-file-undoes-a-later-chmod.sh`.

Open. No fix was built. The time is gone, so the narrower mode would have to win whenever a directory's ctime equals its mtime.
