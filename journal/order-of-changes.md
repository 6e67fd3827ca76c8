# The order of two layers' changes

Order was guessed from ctimes. A ctime is that of an entry's last change of any kind, and a removal or a directory's rename leaves none on the files. Three passes of patches each bred new bugs, so this model replaced the guesses.

## The model

1. **A change has a span**, between two times that are facts: the layer's last survey, the file's mtime, and the ctimes of the entry and the directories above it. A file whose mtime is its ctime has a single moment.
2. **A witness narrows the spans** of a Slurm job's layer. fanotify tells the agent when each name was made, renamed, written, removed or restyled. An event that arrives within 50 ms counts from its arrival, or from the ctime if that is earlier. A later one has a span. The witness is in memory, but for [a log of renames](bugs/restart-hides-a-restored-directory.md). What else came before a restart of the agent, a dropped event or some 100,000 files in one step has wide spans again.
3. **Between jobs, a change counts from its job's end**, which `run` or Slurm tells. One that a cancelled job makes after that counts from its own span.
4. **Between one job's nodes, the later span wins.** No removal takes another node's file.
5. **Spans that overlap have no order.** If both left the same thing, none is needed. Otherwise `DIR` keeps what it has, the job fails, and its layer stays unsaved. A disputed mode is also narrowed to what both allow, since both layers' files are copied below it.

| Not chosen | Why |
|---|---|
| Spans alone | Two nodes that write one file in a new directory, and go on working, would have no order. Plain jobs would fail |
| A cancelled job's last change dates all of its files | [It undid a rerun](bugs/cut-off-nodes-job-undoes-its-rerun.md) |
| Of jobs that ran side by side, the last to change anything wins an overlap | [A dying job's log revived its draft](bugs/cancelled-jobs-log-revives-its-old-draft.md) |
| A fanotify group for each layer | Root may have 128, which an array would use up. Each user has one |
| A log of all the witness's events | The events during a restart would still be missing |

Those were judged by reading, but for the second and third.

## Tests

`TestRandomRenamesLinksAndChmodsAreLikeAPlainDirectory` gives a plain directory the same scripts as three nodes, or three cancelled jobs. A refusal passes only without a witness.
`FARSNAP_SEEDS=150` found that a `chmod` parted two other nodes' links, and that a link hid the time of a `chmod`.
