# A copy of a store's config ended its retirement early

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/copied-config-ends-a-retirement-early.sh`.

A new machine got a running store's directory from `init` by mistake, as a clone of its virtual machine would too. `init` writes
`listen = ":7400"`, so the copy started, with the same name and the same `advertise`. `doctor` passed, and `status` named no second
store. When the real store was retired, the empty copy said that all was handed over, and `retire` returned. With `copies = 1`,
21 of 60 hydrated MB were gone. It also showed without the script's pause: 6 of 150 MB. While the copy ran, the other stores went
back to `copying` every few seconds. By reading, an evacuated block is left with one copy, and the wait for a second store is skipped.

**The promise.** `retire` "returns when it can be switched off" (OPS12). "A second store under one name is left out while the first
runs. `status` shows both cases" (`docs/stores.md`).

**The cause.** `findTwin` in `internal/store/roster.go` knows a twin only by another address. `leaveSite` in
`internal/store/retire.go` then sends `Gone` under the shared name. Nothing checks that the process at `advertise` is this one,
nor does `doctor`.

ca881442 and cbeea918 both have it.

**Fixed.** [copied-config-makes-a-twin](copied-config-makes-a-twin.md) has the fix, its test and its cost.
