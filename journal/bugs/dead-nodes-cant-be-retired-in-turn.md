# Dead nodes couldn't be retired in turn, as `status` says

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/dead-nodes-cant-be-retired-in-turn.sh`.

Two of three nodes, each catalog node and store, were destroyed. `status` gave one `retire --dead` command for each. The first failed after its minute with "did not agree in time",
and the second succeeded. No job started until the first was repeated, which `status` then asked for. At d25255d jobs started after the two commands. That broke OPS1 and CAT13.

**The cause.** Without a majority, `Retire` notes the node as given up and fails. The founding then dropped its seat, but its store stayed a voting witness, which new jobs wait for.

**The fix.** The catalog node that took the first command keeps the rest of that retirement, and commits it as soon as a founding has taken the seat (`finishRetirements` in
`internal/meta/quorum/roster.go`). It does so only within a minute of the founding, since the name may later go to another node. If it restarts in between, `status` asks for the
command again. The first command's error now says what the nodes wait for. The remedies still name one node each, since `--dead` is the operator's word on one disk.

The tester also saw that a retired voter, made a mirror and then a voter again, showed only as a mirror that doesn't answer. Its report took longer than a mirror was given. Now `status`
shows why it can't join.

**The tests.** `TestARetirementThatAFoundingBeginsIsFinished` in `internal/meta/quorum`, and `TestAMirrorThatIsRefusedAsAVoterSaysWhy` in `internal/admin/status`.

**The cost.** With a mirror that hangs, `status` takes 2.5 s, not 1.5 s.
