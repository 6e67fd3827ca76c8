# A removed directory takes a remade file

- **Found by** the tester of clients and connectors.
- **How it shows.** A job removes one of the snapshot's files. Of two later jobs that overlap, one writes a new file at that path, and the other moves or removes the directory and ends later. `DIR` loses the new file, which the remover never saw.
- **Cause.** `clear` in `layer/receive.go` takes each file whose path the snapshot has, even if the remover started without it.
- **Test.** `e2e/bugs/layers/removed-directory-takes-a-remade-file.sh`.

Open.
