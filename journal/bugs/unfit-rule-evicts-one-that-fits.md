# An unfit rule evicts one that fits

**Found by** the tester of the stores' fixes. After a retirement, a small rule lost its files to an older one that no longer fitted.

It has the cause, the fix and the test of [another](unfit-rule-stops-an-older-one.md), and a script of its own.
