# A runner in a shared mount showed its mounter's list

Found in a reading of the fix of [runner-shows-anothers-list](runner-shows-anothers-list.md). Bob watched Alice's `mount` with inotify, and was told 186 of the 200 records that an earlier job of hers had read.

**Cause.** Her runner opens the names of her lists, and inotify tells whoever may list their directory.

**Fix.** In a `mount`, a runner gets a list's names only if a directory above each of its mount points keeps other users out. That is checked as each runner starts, by a walk that can't wait.
Taking the names from every `mount` would be simpler, but [a runner makes a repeated start four times faster](../runners.md).

**Tests.** The script, and `TestAPathIsPrivateOnlyBelowADirectoryThatKeepsOthersOut`. Two tests of runners, `lab burst` and `lab check` now mount below such a directory.

**Cost.** A mount that others may enter loses that gain, as does any mount before Linux 5.12. `run` keeps it. Whoever got in before the directory was closed [could still watch](runner-shows-a-list-to-who-came-before-chmod.md).

**Later.** That check and its Go test are gone, since [no `mount` gets a list's names](runner-shows-a-list-to-who-was-inside.md).
