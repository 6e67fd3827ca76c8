# Plain `df` omits a mount

A limit that the manual states. The script is `e2e/bugs/remaining/plain-df-omits-a-mount.sh`, and [K39](k39.md) has the cause, and why it stays.

Open.
