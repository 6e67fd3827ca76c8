# A source machine without large replies stalls cold reads

Found by the tester of the whole system. Each fetch that went to it waited for a timeout.

**Cause.** A ping marked it up again after each failed session.

**Fix.** As for [a store's way](store-without-large-replies-hangs-cold-reads.md).

**Test.** The script.
