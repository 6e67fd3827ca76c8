# `retire` denied a live store just after a wipe

**Found by** the developers, who noted it without a script. Just after the catalog nodes were wiped, `retire` said of a running store that the site had no node of that name.

**Promise.** `retire` takes a store out while jobs run, and says what it waits for.

**Cause.** Wiped or restored catalog nodes list only the stores that have enrolled since. `retire` took absence from that list for proof. For the same reason it could say that no other store could take over.

**Fix.** While the state is in doubt, or another store remembers the name, `retire` says so and waits, up to `--timeout` (`awaitKnown` in `internal/meta/control/retire.go`). It also waits for an heir to enrol during the doubt.

**Tests.** `TestRetireWaitsForStoresToEnrolAfterAWipe`, and `e2e/bugs/operator/retire-denies-a-store-after-a-wipe.sh`.

**Cost.** A wrong name is refused after two seconds. During the doubt, or without a majority, it is named at once, but fails only at `--timeout`.
