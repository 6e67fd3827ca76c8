# A removed directory took a remade file

- **Found by** the tester of clients and connectors.
- **How it showed.** A job removed one of the snapshot's files. Of two later jobs that overlapped, one wrote a new file at that path, and the other moved or removed the directory and ended later. `DIR` lost the new file, which the remover never saw.
- **Cause.** A file counted as a version of the snapshot's whenever the snapshot had its path.
- **Fix.** `isSnapshots` in `layer/history.go` takes it for new if its job put it over a removal, or if the path has such a file already. That holds in either order of the copies.
- **Tests.** The script, and three cases of `TestOverlappingChanges`, from "a removed directory leaves a file that was made again".
- **Cost.** One more look at the history for each path. Such a file now also outlasts a remover that had started before the first removal.
