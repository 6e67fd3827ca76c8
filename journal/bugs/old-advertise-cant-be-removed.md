# An old `advertise` can't be removed

Found by the tester of the source. `machines remove` refused an address that still led to the same machine.

**Cause.** Any answer there passed for that machine's.

**Fix.** A report has its own address, which is compared.

**Test.** The script.
