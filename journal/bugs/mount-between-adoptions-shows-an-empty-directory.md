# A mount between adoptions shows an empty directory

Found in a reading of the fixes. The fix of [late-unmount-shows-an-empty-directory](late-unmount-shows-an-empty-directory.md) knows only the mounts that some adoption has seen.

Open.
