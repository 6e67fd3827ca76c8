# A store fetched nothing after an outage

`node.TestACrashLoopInAnOutageAddsFewHolds` failed once, on 04d324d6 under `-race`. The link was cut, the source restarted ten times, and the link was mended. A job then read its files.
One of the two stores fetched all of its own. The other fetched none of its 117 in six minutes, and each of those reads ended at its timeout of 90 s. No byte was wrong.
Afterwards the source had both sessions, with all 82 connections. Nothing logged a lost session, a stalled fetch or a choked way. About 135 reruns passed.

**The cause.** The store never asked. Its `sendAsks` ends when a `Send` fails, and counts on `Recv` to fail too, which ends the session. gRPC 1.85 doesn't always do that:

1. A new session opens `Ask` on a connection that is about to break, as just after an outage. The call's header is still queued when it does.
2. Such a call gets no status, which reads as OK. So `Send` returns `io.EOF`, and keeps its message for a replay.
3. `Recv` finds the call unprocessed, and starts it afresh on a new connection with that one message. `WithDisableRetry` doesn't stop that.

The session then lived without a sender. Fetches stayed unasked, and only asked ones were checked for being overdue. e58bbfc4 has the same code and the same gRPC.

**How it was found.** Any fetch that had been asked for would have led to a question, and so to a warning, unless the source called it moving. That left few silent states, and a dead sender was one.
The first guess, a session that the source keeps parked, was wrong. No stacks of the failure were kept, so the match is by its symptoms.

| Trial | Before | After |
|---|---|---|
| `wire.TestACallWhoseSendHasFailedDoesNotGoOn` forces the three steps | Fails each time | Passes |
| 16 real clients under `-race` for a minute, behind a proxy that breaks the lanes, and then the requests' connection as the next session begins. A hang is 12 s without an answer | 13 hangs in 2,444 cuts, each with one fetch unasked | None in 1,979 |

**The fix.** `wire.NoReplay` is on every connection: a call that streams its requests is never replayed once it has sent one. That covers the others of its kind. A witness's `Write` also stops at a failed `Send`, and
could have been replayed with its header and none of its pages.

**A bound for any other cause.** A store now replaces a session, and says so in `status`, after a minute in which:

- it has fetches and none has gone out, or
- a question has had no answer, as before, or
- the source says that it waits for this store (`LinkStalls.held`), and no byte has come.

Silence alone doesn't end one. A fetch may rightly wait longer than that for its turn, or for a slow read whose result a new session would throw away.
The source can't judge alone either, since on a very slow link a receipt takes minutes. For the same reason a store now notices a batch of small frames as it arrives, where only large frames counted.
The node's tests now print all stacks at their first failed read.
