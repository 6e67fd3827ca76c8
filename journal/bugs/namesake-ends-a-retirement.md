# A store that is left out ends its namesake's retirement

**Found by** a tester of the core, from the code. A store's machine hung, and a new one took its name. The old one woke, and `status` said that it was left out.
`farsnap retire` of that name then returned at once, and half of the hydrated data was on no other store, with `copies = 1`. With two copies, the second ones would be missing.

**Promise.** A retiring store costs no hydrated block, and `retire` returns when it can be switched off (STORE17).

**Cause.** `arrange` in `internal/store/roster.go` takes the member with this store's name for itself, whatever its address, and so does `finishRetiring` in `retire.go`. The store that is left out hands over
what it has, and its `Retire` with `Gone` removes the other. It also sends heartbeats under the name, so the others take the real one for restarting, offer it everything again and again, and keep showing as `copying`.
d25255d leaves neither out, so there the two take the name from each other.

**Fix.** While the site lists another address under its name, a store sends no heartbeats and doesn't report a hand-over. It still takes the retirement for its own too, so that it doesn't enrol once the name is free.

**Test.** `store.TestAStoreThatIsLeftOutDoesNotEndItsNamesakesRetirement`, and `e2e/bugs/stores/namesake-ends-a-retirement.sh`.

**Cost.** A store that has moved to a new address sends heartbeats only once it has enrolled there.
