# Five typed inputs are silently taken for others

**Found by** a tester of the clients. Each command exits with 0 and says nothing.

| Input | What happens | Cause |
|---|---|---|
| `warm`, `estimate` or `evict` of `'runs/*/'` | Regular files match too, where a shell takes only directories | `split` drops the last slash (`internal/worker/warm/match.go`) |
| A line `a␣` in a list, as from `find` | The file `a` is taken, though `a␣` exists. Without an `a`, the message quotes a name that the list doesn't have | `list.next` trims and unquotes before any lookup (`internal/worker/warm/list.go`) |
| `--pin part --subtree /`, where the pin has a subtree | The job sees that subtree at `PATH`. Any other wrong subtree is refused | `Acquire` cleans `/` to the empty subtree, which means "left out" (`internal/reader/lease/lease.go`) |
| `run --at ""`, from an empty variable | The view covers the working directory | `filepath.Clean` gives `.` (`internal/worker/job/job.go:49`) |
| `unpin --id` with the id in capitals, or without hyphens | The pin lives on | `checkID` passes any form of a UUID, and the site compares text (`cmd/farsnap/unpin.go`) |

**Promise.** A bad argument is an error; to join a pin, its subtree is left out or repeated; `unpin --id` refuses what is no id.

**Fix.** A last slash matches only directories. A list's line is tried as it is written, and trimmed only if that names nothing. `--subtree /` is refused for a pin of a subtree, and so is an empty `--at`. `unpin --id` takes any spelling of a UUID.

**Tests.** `TestWhatWarmTakesAPathToMean`, `TestOutcomesBecomeAStatusAndOneLine`, and `e2e/bugs/mounts/typed-paths-name-other-files.sh`. d25255d has the bug too.
