# Deduplication can still spoil a file that only one hold has

Found while mending [the general case](dedupe-spoils-held-snapshot.md), which tells the cause and what was tried. Script: `remaining/dedupe-spoils-an-old-version.sh`.

Once the live file has changed and no other hold has the version, there is no second witness, and the file gives `EIO`.

Open.
