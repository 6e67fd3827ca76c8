# shellcheck shell=bash
# For the scripts whose reader starts late after a restore. Source it after ../recovery/common.bash and ../source/common.bash.

job_starts() { LIMIT=5 job 0 -- true 2>/dev/null; }
awaits_a_reader() { problems | grep -q 'replication waits for'; }
# go_on_or_wait: returns once a new job starts, or `status` has said for 20 s that a reader is awaited.
go_on_or_wait() {
	must within 120 eval 'job_starts || awaits_a_reader'
	within 20 job_starts || must awaits_a_reader
}
