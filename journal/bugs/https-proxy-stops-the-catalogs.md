# The consensus went to the web proxy

Found by a tester who read the code beside its libraries. Script: `e2e/bugs/catalog/https-proxy-stops-the-catalogs.sh`.

With `HTTPS_PROXY` set, no majority formed.

**The cause.** etcd's transport takes its proxy from the environment, and has no setting for that. Go exempts loopback addresses, so no lab showed it.

**The fix.** A voting node clears the variable before etcd starts. It starts no other program, and makes no other web request.

**The test.** `TestEtcdIgnoresTheWebProxy`.
