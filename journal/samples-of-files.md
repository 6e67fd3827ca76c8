# Jobs that read only the start of each file

**Problem.** Eight workers that read the first 5 MiB of the same files moved more than at e58bbfc4, and [the feed](crowds.md) was the suspect.

It wasn't the feed: a run that took nothing from it moved 315 MiB, and the one that took most 303. Each view may waste as much as it reads, and eight spend that on different files.
The waste itself was that a run from a file's start never learned where such runs end, as other parts do.

Now two in a row that were left at about the same place end the next one's read-ahead there (`prefetch/heads.go`). A job that reads on waits once, and has its full windows again.

| MiB on the link for 24 files of 40 MiB, of which 120 MiB are read | Eight mounts | One |
|---|---|---|
| e58bbfc4 | 300 to 309 | |
| Before | 303 to 343 | 273 |
| The first try | 435 to 473 | 254 |
| Now | 281 to 296 | 188 |

The first try also counted runs that had ended within the opening. Each such one cancelled the guess, and the view then spent all the credit that it had saved.
Among eight, some view still loses the guess for many files, so the crowd moves more than one reader does.
