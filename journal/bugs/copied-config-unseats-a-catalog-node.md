# A copy of a catalog node's config took its vote, again and again

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/copied-config-unseats-a-catalog-node.sh`.

A new machine got a running catalog node's directory from `init` by mistake, as a clone of its virtual machine would too. `init`
writes `listen = ":7400"`, so the copy started, with the same name and the same `advertise`. `doctor` passed. The real node then lost
its vote about once a second. `status` blamed it ("membership: ID removed"; "wait for it"), and named no second machine. With one other
node of three stopped, no job started.

**The promise.** One node's fault stops no other (`no-crash`), a minority that is down lets jobs start, and each problem has a remedy
that works (OPS1, OPS10).

**The cause.** `survey` in `internal/meta/quorum/survey.go` puts the node's own standing at its `advertise` address without asking
there, and takes an equal seat for itself, so `checkNames` sees no namesake. `Admit` in `join.go` removes the live voter of that name
for a learner that nobody can reach. `doctor` doesn't check that `advertise` leads to this machine.

cbeea918 has it. At ca881442 the node lost its vote once in 10 s, `status` had no problem, and jobs started with another node down.

At a site with one catalog node, a clone with a copy of the disk made the real node believe that it had been restored: its named
pins became unclaimed, and new names were refused. No hold went, and no answer was wrong. That form has no script.

**Fixed.** [copied-config-makes-a-twin](copied-config-makes-a-twin.md) has the fix, its test and its cost.
