# A store without large replies hangs cold reads

Found by the tester of the whole system. Its way to the source dropped full packets, and it kept its share of cold reads.

**Cause.** Only pings judged the way.

**Fix.** Once fetches have had no reply for 2 s, the store sends 10 KiB there and back on a direct connection. If that fails between two good pings, the way counts as cut until it passes.

**Test.** The script.

**Cost.** Up to 20 KiB for each store every 10 s while its fetches get no reply. Noticing takes about 12 s.
