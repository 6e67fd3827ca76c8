# `verify` at a source's reader blamed the release

**Found by** the record of clients' requests, with seed 546189. `farsnap verify` on a source machine that only serves reads said to check its address, and that both ends run the same release.

**Cause.** Only the taker had the service, and that is the answer to any unknown call.

**Fix.** A reader answers as it does to `snapshot` and `holds`: it says that it only serves reads, and names the taker.

**Test.** `TestVerifyAtAReaderSaysThatItIsOne`.

**Cost.** None known.
