# A half-made copy was published

Found by a tester of the source's answers. It is K6. `rsync -a` set the top's times and then stalled, and a job saw none of ten files.

The driver took a copy for whole if its top had changed last. A tool leaves that whether it has failed or not, and some leave it first. Only a rename is a step that the site takes on success, so the driver now asks for one.

| Way to see a rename | Verdict |
|---|---|
| A marker file | Exact, but the manual's recipe would stop working. Not built |
| The parent's mtime equals the top's ctime | The next copy or a prune wipes that out, and both are usual. Used where nothing better is known |
| inotify on the first wildcard's directory | Exact, while the source runs on the machine that renames. Chosen |
| A gap between the last file's ctime and the top's | A tool's last step follows at once, and the recipe pauses. A tool that stalls leaves one too, so it counts only with [a time in the name](failed-copy-passes-while-the-source-is-down.md) |

A copy that was refused is remembered, so that a later change to its parent doesn't excuse it. An unheard copy that is young, or whose parent has changed, must also have some data.

What remains: the times of an unheard rename can equal those of a failed tool, if the parent is changed within 10 ms by something that leaves no new name, or if the whole copy took one tick.
See [failed-copy-and-a-removed-lock](failed-copy-and-a-removed-lock.md). The other side is [whole-copy-is-refused-after-pruning](whole-copy-is-refused-after-pruning.md).

Tests: `directory.TestACopyMadeInPlaceIsNotAdopted`, `TestAFailedCopyIsNotAdoptedAfterAPrune`, `TestARenamedCopyIsAdopted`.

Cost: copies made in place, and `touch -a`, no longer do.

Script: `e2e/bugs/source-answers/stalled-rsync-is-published.sh`.
