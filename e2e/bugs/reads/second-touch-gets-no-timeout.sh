#!/bin/bash
# A read fails for its timeout only once it has waited that long. A program with a timer, as any in Go has, catches the SIGBUS of a
# touch that has timed out, and tries again 0.3 s later. That fails at once, if a job with no timeout has that file mapped, and waits.
# The control has no other job. It needs a C compiler.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
must cc -O1 -o "$W/toucher" -x c - <<'END'
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static sigjmp_buf back;
static void caught(int signal) { siglongjmp(back, 1); }
static void tick(int signal) {}
static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}
int main(int argc, char **argv) {
	volatile char *page = mmap(0, 4096, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
	signal(SIGBUS, caught);
	signal(SIGALRM, tick);
	for (int i = 0; i < 5; i++) {
		long start = now();
		ualarm(100000, 100000);
		if (sigsetjmp(back, 1))
			printf("failed");
		else
			printf("read-%c", *page);
		ualarm(0, 0);
		printf(" %ld\n", now() - start);
		usleep(300000);
	}
	return 0;
}
END
btrfs_source
yes a | head -c 1M >"$DATA/a"
site
must lab link cut >/dev/null
other() { job -- "$W/toucher" "$W/at/a" >"$W/other" 2>&1; }
control || background other
job --read-timeout 2s -- "$W/toucher" "$W/at/a" >"$W/touches" 2>"$W/said"
must lab link heal >/dev/null
[ "$(grep -c '^failed' "$W/touches")" = 5 ] || broken "$(cat "$W/touches" "$W/said")"
read -r _ waited < <(sort -nk 2 "$W/touches")
[ "$waited" -ge 2000 ] || bug "a touch got SIGBUS after $waited ms, with a read timeout of 2 s: $(xargs <"$W/touches")"
held "each touch waited: $(xargs <"$W/touches")"
