# A whole rsync copy was never adopted

Found by a tester of the source's answers. The manual said that `rsync -a` ends at the top, which it doesn't. The cause and the fix are in [stalled-rsync-is-published](stalled-rsync-is-published.md).
Every tool now needs the rename, so that script passes on the manual's words alone. `source-answers/rsync-copy-is-adopted-once-renamed.sh` runs the rest: the renamed copy is adopted, one made in place is named, and the remedy works.

The first script, `whole-rsync-copy-is-never-adopted.sh`, asserted nothing once the manual no longer promised copies made in place, so it is gone. A tester who wrote neither found its successor as strict as the new rule allows.
