/*
 * A SPANK plug-in that gives each job step a mount namespace, and has the command
 * that follows it in plugstack.conf (`farsnap slurm attach`) put a view there.
 *
 * The command reads NAME=VALUE items that describe the step, and writes items for
 * the step's environment. Each item ends with a NUL.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <slurm/slurm.h>
#include <slurm/spank.h>

SPANK_PLUGIN(farsnap, 1)

#define NAMESPACE "/proc/thread-self/ns/mnt"

static pid_t stepd;
static int original_namespace, view_namespace;
static char failure[1024]; /* empty unless the step has no view */

/* Slurm passes SLURM_ variables on to every step, even with --export=NONE. */
static int take_flag(int is_pin, const char *value, int remote)
{
	if (remote)
		return 0;
	if (is_pin)
		return *value ? setenv("SLURM_FARSNAP_PIN", value, 1) : -1;
	return setenv("SLURM_FARSNAP_LOOK_AHEAD", "1", 1);
}

static struct spank_option flags[] = {
	{ "farsnap-pin", "NAME", "Run on the snapshot of this farsnap pin.", 1, 1, take_flag },
	{ "farsnap-look-ahead", NULL, "Fetch small files before the job opens them.", 0, 0, take_flag },
};

static void describe_step(spank_t sp, int fd)
{
	uint32_t job = 0, step = 0;
	uid_t uid = -1;
	gid_t gid = -1, *groups = NULL;
	int count = 0;
	char **env = NULL;

	spank_get_item(sp, S_JOB_ID, &job);
	spank_get_item(sp, S_JOB_STEPID, &step);
	spank_get_item(sp, S_JOB_UID, &uid);
	spank_get_item(sp, S_JOB_GID, &gid);
	spank_get_item(sp, S_JOB_SUPPLEMENTARY_GIDS, &groups, &count);
	spank_get_item(sp, S_JOB_ENV, &env);
	dprintf(fd, "job=%u%cbatch=%d%cpid=%d%cuid=%u%cgid=%u%c", job, 0, step == SLURM_BATCH_SCRIPT, 0, stepd, 0, uid, 0, gid, 0);
	while (count--)
		dprintf(fd, "gid=%u%c", groups[count], 0);
	for (; env && *env; env++)
		if (!strncmp(*env, "SLURM_FARSNAP_", 14))
			dprintf(fd, "%s%c", *env, 0);
}

/* Leaves the reason in `failure` if the calling thread gets no view. */
static void attach(spank_t sp, int argc, char **argv)
{
	static char reply[16384];
	char *command[argc + 1];
	int fds[3], status = -1;
	posix_spawn_file_actions_t files;
	pid_t pid;

	memcpy(command, argv, argc * sizeof(*argv));
	command[argc] = NULL;
	posix_spawn_file_actions_init(&files);
	for (int i = 0; i < 3; i++)
		posix_spawn_file_actions_adddup2(&files, fds[i] = memfd_create("farsnap", MFD_CLOEXEC), i);
	describe_step(sp, fds[0]);
	errno = EINVAL;
	if (!argc || lseek(fds[0], 0, SEEK_SET) || unshare(CLONE_NEWNS) || mount(NULL, "/", NULL, MS_REC | MS_SLAVE, NULL) ||
	    (errno = posix_spawn(&pid, command[0], &files, NULL, command, environ)))
		dprintf(fds[2], "farsnap: can't run the command in plugstack.conf: %m");
	else
		TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
	if (status && pread(fds[2], failure, sizeof(failure) - 1, 0) <= 0)
		strcpy(failure, "farsnap: the command in plugstack.conf failed and said nothing");
	failure[strcspn(failure, "\n")] = 0;

	ssize_t size = status ? 0 : pread(fds[1], reply, sizeof(reply) - 1, 0);
	for (char *name = reply, *value; name < reply + size && (value = strchr(name, '=')); name = strchr(value, 0) + 1) {
		*value++ = 0;
		spank_setenv(sp, name, value, 1);
	}
	posix_spawn_file_actions_destroy(&files);
	for (int i = 0; i < 3; i++)
		close(fds[i]);
}

/* Keeps the descriptor's number: with contain_spank, the caller shares only memory with slurmstepd. */
static int note_view_namespace(void)
{
	int now = open(NAMESPACE, O_RDONLY | O_CLOEXEC);

	return now < 0 || dup3(now, view_namespace, O_CLOEXEC) < 0 || close(now);
}

/*
 * Names the job that this srun joins from outside, if any. SPANK shows none of srun's
 * own flags. One that belongs to the user's program does no harm: it names another job.
 */
static void note_guest(void)
{
	const char *inherited = getenv("SLURM_JOB_ID") ?: getenv("SLURM_JOBID"), *job = inherited;
	FILE *args = fopen("/proc/self/cmdline", "re");
	char *arg = NULL;
	size_t size = 0;

	while (args && getdelim(&arg, &size, 0, args) > 0) {
		if (!strncmp(arg, "--jobid=", 8))
			job = arg + 8;
		else if (!strcmp(arg, "--jobid") && getdelim(&arg, &size, 0, args) > 0)
			job = arg;
		else
			continue;
		break;
	}
	if (job && !(inherited && !strcmp(job, inherited) && getenv("SLURM_FARSNAP_ALLOCATED")))
		setenv("SLURM_FARSNAP_GUEST", job, 1);
	free(arg);
	if (args)
		fclose(args);
}

int slurm_spank_init(spank_t sp, int, char **)
{
	if (spank_context() == S_CTX_ALLOCATOR)
		setenv("SLURM_FARSNAP_ALLOCATED", "1", 1);
	else if (spank_context() == S_CTX_LOCAL)
		note_guest();
	spank_option_register(sp, &flags[0]);
	spank_option_register(sp, &flags[1]);
	return 0;
}

/*
 * This runs before slurmstepd opens the job's output and enters its directory, so
 * both may lie in the view. It must succeed: a failure here drains the node.
 */
int slurm_spank_init_post_opt(spank_t sp, int argc, char **argv)
{
	uint32_t step;

	if (spank_remote(sp) != 1 || spank_get_item(sp, S_JOB_STEPID, &step) || step == SLURM_EXTERN_CONT)
		return 0;
	stepd = getpid();
	original_namespace = open(NAMESPACE, O_RDONLY | O_CLOEXEC);
	attach(sp, argc, argv);
	view_namespace = open(NAMESPACE, O_RDONLY | O_CLOEXEC);
	if (*failure)
		slurm_error("%s", failure);
	return 0;
}

/*
 * Tasks start outside: job_container/tmpfs can't find its namespace from a copy.
 * They come back to where this thread is now, since PAM or a later plug-in may have
 * moved it on to a namespace with more in it, such as a private /tmp.
 */
int slurm_spank_user_init(spank_t, int, char **)
{
	uid_t user = geteuid();

	if (seteuid(0) || note_view_namespace() || unshare(CLONE_FS) || setns(original_namespace, CLONE_NEWNS))
		snprintf(failure, sizeof(failure), "farsnap: can't leave the step's namespace: %m");
	return seteuid(user);
}

/* A task that is in a job container by now needs a view of its own within it. */
int slurm_spank_task_init_privileged(spank_t sp, int argc, char **argv)
{
	struct stat original, now;

	if (*failure)
		return 0;
	if (fstat(original_namespace, &original) || stat(NAMESPACE, &now) || now.st_ino != original.st_ino)
		attach(sp, argc, argv);
	else if (setns(view_namespace, CLONE_NEWNS))
		snprintf(failure, sizeof(failure), "farsnap: can't enter the step's namespace: %m");
	return 0;
}

/* Exiting here fails only the task, whose stderr is the job's by now. */
int slurm_spank_task_init(spank_t, int, char **)
{
	if (*failure) {
		dprintf(STDERR_FILENO, "%s\n", failure);
		_exit(1);
	}
	return 0;
}
