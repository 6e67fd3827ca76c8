/*
 * A SPANK plug-in that gives each job step a mount namespace, and has the command
 * that follows it in plugstack.conf (`farsnap slurm attach`) put a view there.
 *
 * The command reads NAME=VALUE items that describe the step, and writes items for
 * the step's environment. Each item ends with a NUL. It is also told of the job's
 * prolog and epilog, since only they see the pin that the job was submitted with.
 *
 * A site with several trees has a line for each. Slurm calls each hook once for each line,
 * but loads one object. So a step's hooks do the work of all lines when called for the first.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <limits.h>
#include <linux/magic.h>
#include <mntent.h>
#include <pthread.h>
#include <pwd.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#include <slurm/slurm.h>
#include <slurm/spank.h>

SPANK_PLUGIN(farsnap, 1)

#define NAMESPACE "/proc/thread-self/ns/mnt"

#define SEEN "SLURM_FARSNAP_SEEN"
#define UNHELD "SLURM_FARSNAP_UNHELD" /* tells the sweep that a job's hold came later, and isn't one that it should lift */
#define LOST_VIEW "farsnap:lost-view" /* in the AdminComment of a job that the watcher has ended */
#define UNSAVED "farsnap:unsaved" /* likewise, of one whose writes couldn't be copied out */

#define MAX_COMPONENTS 128 /* Slurm's limit for a heterogeneous job */

#define MAX_TREES 8
#define LOADED "FARSNAP_PLUGIN_LOADED" /* in slurmstepd's own environment */

#define STEPD_FD 3 /* in the command */
#define ADVICE_FD 4
#define WATCH_FD 5

enum { PIN, SUBTREE, LOOK_AHEAD, MAX_AGE, WRITABLE, WRITABLE_SIZE, WRITABLE_REBASE, EACH_NODE, WARM, RESULTS, FRESH, FLAGS };

static const char keep_nothing[] = "/dev/null"; /* the value of a bare --farsnap-writable */
static const char usual_wait[] = "default"; /* and of a bare --farsnap-fresh */

extern slurm_conf_t slurm_conf;

/* SPANK has no way to read sbatch's own options, but sbatch exports what cli_filter plug-ins use for that. They are weak, since no installed header promises them. */
extern struct slurm_opt opt __attribute__((weak));
extern bool slurm_option_isset(struct slurm_opt *, const char *name) __attribute__((weak));
extern int slurm_option_set(struct slurm_opt *, const char *name, const char *value, bool early) __attribute__((weak));
extern char *slurm_option_get(struct slurm_opt *, const char *name) __attribute__((weak));

static struct tree {
	int argc;
	char **argv; /* of its line */
	int watch; /* a socket to its view's watcher */
} trees[MAX_TREES], *trees_end = trees;
static int all_lines_read; /* Slurm reads them again for each component of a heterogeneous job. */

/* Slurm may start slurmstepd, or its tasks, in a PID namespace, so an id won't name it to the agent. */
static int stepd_pidfd = -1;
static pid_t stepd;
static uint32_t steps_job;
static int advice = -1; /* the pipe to which the watcher writes why the step waits, until the command has passed it on */
static int watch_end = -1; /* the watcher's end of a tree's socket, likewise */
static int original_namespace, view_namespace;
static int container = -1; /* the namespace that Slurm enters from the view's, if the job has one */
static char failure[1024]; /* empty unless the command has failed, or the step has no view */
static uint32_t launched[MAX_COMPONENTS]; /* in srun, the job of each component */
static _Atomic unsigned launches;
static int several; /* at submission: the job asks for more than one node */
static int keeps_writes; /* the job has a directory for its writes */
static char warnings[8192]; /* what the command said when it succeeded */

/* Slurm passes SLURM_ variables on to every step, even with --export=NONE. */
static const char *variables[] = { "SLURM_FARSNAP_PIN", "SLURM_FARSNAP_SUBTREE", "SLURM_FARSNAP_LOOK_AHEAD", "SLURM_FARSNAP_MAX_AGE",
	"SLURM_FARSNAP_WRITABLE", "SLURM_FARSNAP_WRITABLE_SIZE", "SLURM_FARSNAP_WRITABLE_REBASE", "SLURM_FARSNAP_WRITABLE_EACH_NODE",
	"SLURM_FARSNAP_WARM", "SLURM_FARSNAP_RESULTS", "SLURM_FARSNAP_FRESH" };

/*
 * Slurm passes a job's flags on to those that it submits in variables of its own, which beat
 * the new script's #SBATCH lines. Without them, flags are inherited through `variables` alone.
 */
static void forget_replayed_flags(void)
{
	static const char *prefixes[] = { "SLURM_SPANK__SLURM_SPANK_OPTION", "_SLURM_SPANK_OPTION" };
	static const char *options[] = { "pin", "subtree", "look_ahead", "max_age", "writable", "writable_size", "writable_rebase",
		"writable_each_node", "warm", "results", "fresh" };
	char name[128];

	for (int i = 0; i < 2 * FLAGS; i++) {
		snprintf(name, sizeof(name), "%s_farsnap_farsnap_%s", prefixes[i / FLAGS], options[i % FLAGS]);
		unsetenv(name);
	}
}

static struct spank_option flags[FLAGS];
static char **arguments;
static char *given[2][FLAGS]; /* to this component: by #SBATCH lines, and by the command line */

/* glibc gives a library's constructors the arguments of main. */
__attribute__((constructor)) static void note_arguments(int, char **argv)
{
	arguments = argv;
}

/* getopt returns a pointer into the argument that it has read. */
static int on_command_line(const char *value)
{
	for (char **argument = arguments; *argument; argument++)
		if (strchr(*argument, 0) == strchr(value, 0))
			return 1;
	return 0;
}

/* A flag without a value has no such pointer. It was typed if getopt has just passed it, or a shortening of it, there. */
static int is_typed_bare(int which)
{
	int count = 0;

	while (arguments[count])
		count++;
	const char *last = optind > 1 && optind <= count ? arguments[optind - 1] : "";

	return !strncmp(last, "--farsnap-", 10) && !strncmp(last + 2, flags[which].name, strlen(last + 2));
}

/* The command line overrides a script, as with Slurm's own options. Two values in one place are an error. */
static int refuse_repeat(int which, const char *value)
{
	int typed = value == keep_nothing || value == usual_wait ? is_typed_bare(which) : on_command_line(value);
	const char *earlier = given[typed][which], *scripts = given[0][which];

	if (earlier && strcmp(earlier, value)) {
		slurm_error("farsnap: --%s takes one value, but got \"%s\" and \"%s\"; give it once", flags[which].name, earlier, value);
		return -1;
	}
	if (!earlier && scripts && strcmp(scripts, value))
		slurm_info("farsnap: --%s is \"%s\", in place of the script's \"%s\"", flags[which].name, value, scripts);
	if (!earlier)
		given[typed][which] = strdup(value);
	return 0;
}

static int is_given(int which)
{
	return given[0][which] || given[1][which];
}

/* A relative directory is taken from where the job is submitted. */
static int take_writable(const char *dir)
{
	char path[2 * PATH_MAX], here[PATH_MAX] = "";

	if (!*dir || strlen(dir) >= PATH_MAX) {
		slurm_error("farsnap: --farsnap-writable= is empty or too long; check the variable that it comes from");
		return -1;
	}
	if (*dir == '~' || *dir == '$' || strstr(dir, "/$")) {
		slurm_error("farsnap: --farsnap-writable: nothing expands ~ or $ there; write the whole path");
		return -1;
	}
	if (refuse_repeat(WRITABLE, dir) || (*dir != '/' && !getcwd(here, sizeof(here))))
		return -1;
	if (dir == keep_nothing && !given[0][WRITABLE_REBASE]) /* An inherited one was for an inherited directory. */
		unsetenv(variables[WRITABLE_REBASE]);
	if (dir != keep_nothing && !is_given(EACH_NODE)) /* likewise */
		unsetenv(variables[EACH_NODE]);
	snprintf(path, sizeof(path), "%s%s%s", here, *here ? "/" : "", dir);
	return setenv(variables[WRITABLE], path, 1);
}

/* The variable has one on each line. Those of the command line replace all of a script's. */
static int take_path(int which, const char *path)
{
	char **list = &given[on_command_line(path)][which];

	if (!*path || strchr(path, '\n')) {
		slurm_error("farsnap: --%s is empty or has a line break; check the variable that it comes from", flags[which].name);
		return -1;
	}
	if (!*list && given[0][which] && strcmp(given[0][which], path))
		slurm_info("farsnap: --%s is \"%s\", in place of the script's \"%s\"", flags[which].name, path, given[0][which]);
	if (asprintf(list, "%s%s%s", *list ?: "", *list ? "\n" : "", path) < 0)
		return -1;
	return setenv(variables[which], *list, 1);
}

static int is_sbatch(void)
{
	return !!strstr(program_invocation_short_name, "sbatch");
}

static int is_step(void)
{
	return spank_context() == S_CTX_LOCAL && getenv("SLURM_JOB_ID");
}

static int take_flag(int which, const char *value, int remote)
{
	if (remote)
		return 0;
	forget_replayed_flags(); /* An earlier component's would beat this one's #SBATCH line too. */
	if (flags[which].has_arg == 2 && value && !strcmp(value, "(null)")) /* That is how Slurm replays a bare flag. */
		value = NULL;
	if (which == WARM && !is_sbatch()) {
		slurm_error("farsnap: --farsnap-warm is only for sbatch; run `farsnap warm` first");
		return -1;
	}
	if (which == FRESH && is_step()) {
		slurm_error("farsnap: a step has its job's snapshot; give --farsnap-fresh to the job");
		return -1;
	}
	if (which == FRESH && !value)
		value = usual_wait;
	if (which == SUBTREE || which == WARM || which == RESULTS)
		return take_path(which, value);
	if (which == WRITABLE)
		return take_writable(value ?: keep_nothing);
	if (which == EACH_NODE && !is_given(WRITABLE) && (unsetenv(variables[WRITABLE_REBASE]) || setenv(variables[WRITABLE], keep_nothing, 1)))
		return -1;
	if (which == LOOK_AHEAD || which == WRITABLE_REBASE || which == EACH_NODE)
		value = "1";
	return *value && !refuse_repeat(which, value) ? setenv(variables[which], value, 1) : -1;
}

static struct spank_option flags[FLAGS] = {
	{ "farsnap-pin", "NAME", "Run on the snapshot of this farsnap pin.", 1, PIN, take_flag },
	{ "farsnap-subtree", "DIR", "Show and pin only this directory of the tree. May be given several times.", 1, SUBTREE, take_flag },
	{ "farsnap-look-ahead", NULL, "Fetch small files before the job opens them.", 0, LOOK_AHEAD, take_flag },
	{ "farsnap-max-age", "DURATION", "Refuse a snapshot that is older than this, such as 30m.", 1, MAX_AGE, take_flag },
	{ "farsnap-writable", "DIR", "Let the job write over its view. DIR keeps the writes.", 2, WRITABLE, take_flag },
	{ "farsnap-writable-size", "SIZE", "The room for those writes on each node, such as 50GiB.", 1, WRITABLE_SIZE, take_flag },
	{ "farsnap-writable-rebase", NULL, "Lay DIR over this snapshot though it was kept over another.", 0, WRITABLE_REBASE, take_flag },
	{ "farsnap-writable-each-node", NULL, "Give each of the job's nodes a layer of its own, which nothing keeps.", 0, EACH_NODE, take_flag },
	{ "farsnap-warm", "PATH", "Fetch this while the job is queued, and then lift its --hold. May be given several times.", 1, WARM, take_flag },
	{ "farsnap-results", "PATH=DIR", "Show DIR, on the shared file system, at PATH in the tree. May be given several times.", 1, RESULTS, take_flag },
	{ "farsnap-fresh", "TIME", "Wait for a snapshot that is taken from now on, and fail after TIME (default 10m).", 2, FRESH, take_flag },
};

static int has_options(void)
{
	return &opt && slurm_option_isset && slurm_option_get && slurm_option_set;
}

/* Slurm's own default would lie in the view, and fail the job. */
static void log_in(const char *dir)
{
	char *path;

	if (is_sbatch() && has_options() && !slurm_option_isset(&opt, "output") &&
	    asprintf(&path, "%s/slurm-%s.out", dir, slurm_option_isset(&opt, "array") ? "%A_%a" : "%j") > 0)
		slurm_option_set(&opt, "output", path, false);
}

/* Slurm tells a prolog or an epilog only the user's primary group. */
static void describe_user(spank_t sp, int fd)
{
	static gid_t groups[NGROUPS_MAX];
	int count = NGROUPS_MAX;
	uid_t uid = -1;
	gid_t gid = -1;

	if (spank_get_item(sp, S_JOB_UID, &uid) || spank_get_item(sp, S_JOB_GID, &gid))
		return;
	struct passwd *user = getpwuid(uid);

	dprintf(fd, "uid=%u%cgid=%u%c", uid, 0, gid, 0);
	if (user && getgrouplist(user->pw_name, gid, groups, &count) > 0)
		while (count--)
			dprintf(fd, "gid=%u%c", groups[count], 0);
}

static struct tree *add_tree(int argc, char **argv)
{
	if (trees_end == trees + MAX_TREES) {
		snprintf(failure, sizeof(failure), "farsnap: plugstack.conf may have %d trees", MAX_TREES);
		return NULL;
	}
	*trees_end = (struct tree){ argc, argv, -1 };
	return trees_end++;
}

static int is_first_line(char **argv)
{
	return trees_end > trees && argv == trees->argv;
}

static void describe_trees(const struct tree *own, int fd)
{
	dprintf(fd, "tree=%td%c", own - trees, 0);
	for (struct tree *tree = trees; tree < trees_end; tree++) {
		dprintf(fd, "line=");
		for (int i = 0; i < tree->argc; i++)
			dprintf(fd, "%s ", tree->argv[i]);
		dprintf(fd, "%c", 0);
	}
}

static void describe(spank_t sp, const char *hook, int fd)
{
	uint32_t job = 0, step = 0;
	uid_t uid = -1;
	gid_t gid = -1, *groups = NULL;
	int count = 0;
	char **env = NULL;
	const char *submitted = getenv("SPANK_FARSNAP_PIN");

	spank_get_item(sp, S_JOB_ID, &job);
	dprintf(fd, "hook=%s%cjob=%u%c", hook, 0, job, 0);
	if (!strcmp(hook, "submit") || !strcmp(hook, "fresh")) {
		dprintf(fd, "batch=%d%cadvice=%d%c", is_sbatch(), 0, advice < 0 ? 0 : ADVICE_FD, 0);
		dprintf(fd, "quiet=%d%c", has_options() && slurm_option_isset(&opt, "quiet"), 0);
		dprintf(fd, "several=%d%cchdir=%s%c", several, 0, (has_options() ? slurm_option_get(&opt, "chdir") : NULL) ?: "", 0);
		for (int i = 0; i < FLAGS; i++)
			dprintf(fd, "%s=%s%c", variables[i], getenv(variables[i]) ?: "", 0);
		return;
	}
	if (spank_context() == S_CTX_JOB_SCRIPT) {
		if (submitted)
			dprintf(fd, "submitted=%s%c", submitted, 0);
		dprintf(fd, "subtree=%s%c", getenv("SPANK_FARSNAP_SUBTREE") ?: "", 0);
		dprintf(fd, "look_ahead=%s%c", getenv("SPANK_FARSNAP_LOOK_AHEAD") ?: "", 0);
		dprintf(fd, "max_age=%s%c", getenv("SPANK_FARSNAP_MAX_AGE") ?: "", 0);
		if (*(getenv("SPANK_FARSNAP_RESULTS") ?: ""))
			describe_user(sp, fd);
		return;
	}
	spank_get_item(sp, S_JOB_STEPID, &step);
	spank_get_item(sp, S_JOB_UID, &uid);
	spank_get_item(sp, S_JOB_GID, &gid);
	spank_get_item(sp, S_JOB_SUPPLEMENTARY_GIDS, &groups, &count);
	spank_get_item(sp, S_JOB_ENV, &env);
	dprintf(fd, "alloc=%d%c", !!(slurm_conf.prolog_flags & PROLOG_FLAG_ALLOC), 0);
	dprintf(fd, "batch=%d%cpid=%d%cuid=%u%cgid=%u%c", step == SLURM_BATCH_SCRIPT, 0, stepd, 0, uid, 0, gid, 0);
	dprintf(fd, "first=%d%c", !step, 0);
	if (stepd_pidfd >= 0)
		dprintf(fd, "pidfd=%d%c", STEPD_FD, 0);
	if (advice >= 0)
		dprintf(fd, "advice=%d%c", ADVICE_FD, 0);
	if (watch_end >= 0)
		dprintf(fd, "watch=%d%c", WATCH_FD, 0);
	while (count--)
		dprintf(fd, "gid=%u%c", groups[count], 0);
	for (; env && *env; env++)
		if (!strncmp(*env, "SLURM_FARSNAP_", 14) || !strncmp(*env, "SLURM_ARRAY_TASK_COUNT=", 23))
			dprintf(fd, "%s%c", *env, 0);
}

/* Leaves the reason in `failure` if the command fails. */
static void run(spank_t sp, const char *hook, const struct tree *tree)
{
	static char reply[256 << 10];
	int argc = tree->argc;
	char *command[argc + 1], said[sizeof(warnings)] = "";
	int fds[3], status = -1;
	posix_spawn_file_actions_t files;
	pid_t pid;

	memcpy(command, tree->argv, argc * sizeof(*command));
	command[argc] = NULL;
	posix_spawn_file_actions_init(&files);
	for (int i = 0; i < 3; i++)
		posix_spawn_file_actions_adddup2(&files, fds[i] = memfd_create("farsnap", MFD_CLOEXEC), i);
	if (stepd_pidfd >= 0)
		posix_spawn_file_actions_adddup2(&files, stepd_pidfd, STEPD_FD);
	if (advice >= 0)
		posix_spawn_file_actions_adddup2(&files, advice, ADVICE_FD);
	if (watch_end >= 0)
		posix_spawn_file_actions_adddup2(&files, watch_end, WATCH_FD);
	describe_trees(tree, fds[0]);
	describe(sp, hook, fds[0]);
	errno = EINVAL;
	if (!argc || lseek(fds[0], 0, SEEK_SET) || (errno = posix_spawn(&pid, command[0], &files, NULL, command, environ)))
		dprintf(fds[2], "farsnap: can't run the command in plugstack.conf: %m");
	else
		TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
	if (status && pread(fds[2], failure, sizeof(failure) - 1, 0) <= 0)
		strcpy(failure, "farsnap: the command in plugstack.conf failed and said nothing");
	if (!status && pread(fds[2], said, sizeof(said) - 1, 0) > 0 && !strstr(warnings, said))
		strncat(warnings, said, sizeof(warnings) - strlen(warnings) - 1);
	failure[strcspn(failure, "\n")] = 0;

	ssize_t size = status ? 0 : pread(fds[1], reply, sizeof(reply) - 1, 0);
	for (char *name = reply, *value; name < reply + size && (value = strchr(name, '=')); name = strchr(value, 0) + 1) {
		*value++ = 0;
		if (!strcmp(name, "log_directory"))
			log_in(value);
		else if (!strcmp(name, "no_new_privs")) /* The step's tasks, prologs and epilogs all inherit it. */
			prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
		else if (!strcmp(hook, "submit"))
			setenv(name, value, 1);
		else
			spank_setenv(sp, name, value, 1);
		keeps_writes |= !strcmp(name, variables[WRITABLE]) && strcmp(value, keep_nothing);
	}
	posix_spawn_file_actions_destroy(&files);
	for (int i = 0; i < 3; i++)
		close(fds[i]);
}

static void separate(void)
{
	if (unshare(CLONE_NEWNS) || mount(NULL, "/", NULL, MS_REC | MS_SLAVE, NULL))
		snprintf(failure, sizeof(failure), "farsnap: can't make the step's namespace: %m");
}

/* For a job's container. It leaves the reason in `failure` if the calling thread lacks a view. */
static void attach(spank_t sp)
{
	separate();
	for (struct tree *tree = trees; tree < trees_end && !*failure; tree++)
		run(sp, "step", tree);
}

/* This ends a running job. A cancelled one too keeps the first exit code other than 0, which `sbatch --wait` returns. */
static void fail_job(void)
{
	slurm_complete_job(steps_job, W_EXITCODE(1, 0));
}

/* Once tasks run, slurmstepd's stderr is that of its first. The watcher mustn't hold that, or the step couldn't end. */
static void *relay_advice(void *pipe)
{
	char text[1024];
	ssize_t size;

	while ((size = TEMP_FAILURE_RETRY(read((long)pipe, text, sizeof(text)))) > 0 && text[size - 1])
		(void)!write(STDERR_FILENO, text, size);
	if (size > 0) /* The watcher's NUL says that the view is lost. */
		fail_job();
	close((long)pipe);
	return NULL;
}

/* The thread takes none of slurmstepd's signals. */
static int start_thread(void *(*work)(void *), long argument)
{
	sigset_t all, old;
	pthread_t thread;

	sigfillset(&all);
	pthread_sigmask(SIG_SETMASK, &all, &old);
	int error = pthread_create(&thread, NULL, work, (void *)argument) ?: pthread_detach(thread);

	pthread_sigmask(SIG_SETMASK, &old, NULL);
	return error;
}

/* This comes before the step's namespace, so that the thread shares nothing with it. */
static int open_advice(void)
{
	int ends[2], end = -1;

	if (pipe2(ends, O_CLOEXEC))
		return -1;
	if (start_thread(relay_advice, ends[0]))
		close(ends[0]);
	else
		end = fcntl(ends[1], F_DUPFD_CLOEXEC, WATCH_FD + 1); /* clear of those that run() fills */
	close(ends[1]);
	return end;
}

static int open_watch(struct tree *tree)
{
	int ends[2];

	if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends))
		return -1;
	tree->watch = ends[0];
	watch_end = fcntl(ends[1], F_DUPFD_CLOEXEC, WATCH_FD + 1);
	close(ends[1]);
	return watch_end;
}

static int is_in(int namespace)
{
	struct stat given, now;

	return !fstat(namespace, &given) && !stat(NAMESPACE, &now) && now.st_ino == given.st_ino;
}

/* Hooks whose failure would drain the node only log it. */
static int log_failure(void)
{
	if (*failure)
		slurm_error("%s", failure);
	return 0;
}

/*
 * A copy of a mount namespace lacks the mounts that stand for others, and can't be given
 * an older one's. With contain_spank, Slurm enters the job's container from the copy, so
 * the container's path there becomes a link to a descriptor that slurmstepd keeps.
 * `mounts` and `root` are those of the original.
 */
static void link_container(spank_t sp, FILE *mounts, int root)
{
	struct mntent *entry;
	uint32_t job = 0;
	char holder[32], name[64], self[16] = "";

	if (readlink("/proc/self", self, sizeof(self) - 1) < 0) /* This /proc may be of an outer PID namespace. */
		return;
	spank_get_item(sp, S_JOB_ID, &job);
	snprintf(holder, sizeof(holder), "/%u/.ns", job);
	while (mounts && (entry = getmntent(mounts))) {
		if (strcmp(entry->mnt_type, "nsfs") || !strstr(entry->mnt_dir, holder))
			continue;
		container = openat(root, entry->mnt_dir + 1, O_RDONLY | O_CLOEXEC);
		snprintf(name, sizeof(name), "/proc/%s/fd/%d", self, container);
		int link = open(name, O_PATH | O_NOFOLLOW | O_CLOEXEC);

		snprintf(name, sizeof(name), "/proc/thread-self/fd/%d", link);
		if (mount(name, entry->mnt_dir, NULL, MS_BIND, NULL))
			slurm_error("farsnap: can't link to the job's container: %m");
		close(link);
	}
}

/* Keeps the descriptor's number: a link may lead to it, and with contain_spank the caller shares only memory with slurmstepd. */
static int note_namespace(int descriptor)
{
	int now = open(NAMESPACE, O_RDONLY | O_CLOEXEC);

	return now < 0 || dup3(now, descriptor, O_CLOEXEC) < 0 || close(now);
}

/* Two copies of the plug-in would each take the tasks to a namespace of its own. */
static int is_second_copy(void)
{
	if (spank_context() != S_CTX_REMOTE || trees_end > trees)
		return 0;
	if (!getenv(LOADED))
		return setenv(LOADED, "1", 1);
	strcpy(failure, "farsnap: plugstack.conf has two copies of the plug-in; the administrator should name one file in all its lines");
	return 1;
}

int slurm_spank_init(spank_t sp, int argc, char **argv)
{
	if (all_lines_read)
		trees_end = trees;
	all_lines_read = 0;
	if (is_second_copy() || add_tree(argc, argv) != trees)
		return 0;
	/* It would accept the flags, but has no way to pass them on to its jobs. */
	if (!strcmp(program_invocation_short_name, "scrontab"))
		return 0;
	if (spank_context() == S_CTX_LOCAL || spank_context() == S_CTX_ALLOCATOR) {
		forget_replayed_flags();
		unsetenv(variables[WARM]); /* No job inherits that, since it would lift its hold. */
		unsetenv(variables[FRESH]);
		unsetenv(UNHELD);
	}
	for (int i = 0; i < FLAGS; i++)
		spank_option_register(sp, &flags[i]);
	return 0;
}

/* A heterogeneous job is held if any component is. In doubt, a job counts as held, or it might stay so. */
static int note_hold(void)
{
	static int components;
	int first = !components++;
	const char *warm = getenv(variables[WARM]), *fresh = getenv(variables[FRESH]);

	if (!warm && !fresh)
		return unsetenv(UNHELD);
	if (!has_options()) /* A fresh job then waits at its start. */
		return warm ? unsetenv(UNHELD) : setenv(UNHELD, "1", 1);
	if (slurm_option_isset(&opt, "export-file")) {
		slurm_error("farsnap: --export-file hides %s from the sweep; use --export, or run `%s` first",
			    warm ? "--farsnap-warm" : "--farsnap-fresh", warm ? "farsnap warm" : "farsnap pin --fresh");
		return -1;
	}
	if (slurm_option_isset(&opt, "hold")) /* Only a warm is a reason to lift the user's own. */
		return warm ? unsetenv(UNHELD) : setenv(UNHELD, "1", 1);
	if (!first)
		return 0;
	if (fresh)
		return slurm_option_set(&opt, "hold", NULL, false);
	slurm_info("farsnap: the job may start before --farsnap-warm has fetched its inputs; add --hold to make it wait");
	return setenv(UNHELD, "1", 1);
}

/*
 * Puts the flags, even if empty, in the controller's record of the job or component, with the
 * time of submission. Unlike Slurm's own, that outlasts a requeue, so it tells the job from an
 * earlier one with its id. SEEN tells the sweep that the job's environment has the pin's name, if
 * there is one. An empty name there would hide one from `--export`, which the job must refuse.
 * No shell or task may get SEEN, since it could save it for a later job's `--export-file`.
 */
static int submit_flags(spank_t sp)
{
	static char *first[FLAGS], submission[24];
	struct timespec now;

	memset(given, 0, sizeof(given));
	for (int i = 0; i < FLAGS; i++) {
		const char *value = getenv(variables[i]) ?: "";

		if (!first[i]) {
			first[i] = strdup(value);
		} else if (i != LOOK_AHEAD && strcmp(first[i], value)) {
			slurm_error("farsnap: a heterogeneous job has one pin; give --%s to its first component", flags[i].name);
			return -1;
		}
	}
	if (!*submission) {
		clock_gettime(CLOCK_REALTIME, &now);
		snprintf(submission, sizeof(submission), "%lld", (long long)now.tv_sec);
	}
	for (int i = 0; i < FLAGS; i++)
		if (spank_job_control_setenv(sp, variables[i] + strlen("SLURM_"), getenv(variables[i]) ?: "", 1))
			return -1;
	if (is_sbatch() && setenv(SEEN, "1", 1))
		return -1;
	return spank_job_control_setenv(sp, "FARSNAP_SUBMISSION", submission, 1) ? -1 : 0;
}

/* The nodes that Slurm chooses for a number of tasks are known only when the job starts. A step asks for none. */
static int asks_for_several_nodes(void)
{
	static int components;

	if (is_step())
		return 0;
	if (components++)
		return 1;
	if (!has_options() || !slurm_option_isset(&opt, "nodes"))
		return 0;
	const char *range = slurm_option_get(&opt, "nodes") ?: "", *most = strrchr(range, '-');

	return atoi(most ? most + 1 : range) > 1;
}

static int run_at_submission(spank_t sp, const char *hook, const struct tree *tree)
{
	sighandler_t inherited = signal(SIGCHLD, SIG_DFL); /* If it is ignored, the command's status is lost. */

	run(sp, hook, tree);
	signal(SIGCHLD, inherited);
	dprintf(STDERR_FILENO, "%s", warnings);
	*warnings = 0;
	log_failure();
	return *failure ? -1 : 0;
}

/* The command looks more closely. */
static int may_be_in_view(void)
{
	struct statfs here;

	return getenv("FARSNAP_PIN_ID") || (!statfs(".", &here) && here.f_type == FUSE_SUPER_MAGIC);
}

/* A machine that only submits may lack the command. The job's nodes then find the mistake. */
static int refuse_bad_flags(spank_t sp)
{
	several = asks_for_several_nodes();
	int any = (several && getenv(variables[WRITABLE])) || (!is_step() && getenv(variables[RESULTS])); /* though inherited */

	for (int i = 0; i < FLAGS; i++)
		any |= is_given(i);
	if ((!any && !(is_sbatch() && may_be_in_view())) || !trees->argc || access(trees->argv[0], X_OK))
		return 0;
	return run_at_submission(sp, "submit", trees);
}

/* srun and salloc have a user who waits with them, so they ask for nodes only once the snapshot is there. */
static int await_fresh(spank_t sp)
{
	int failed = 0;

	if (is_sbatch() || !getenv(variables[FRESH]))
		return 0;
	advice = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, WATCH_FD + 1);
	for (struct tree *tree = trees; tree < trees_end && !failed; tree++)
		failed = run_at_submission(sp, "fresh", tree);
	close(advice);
	advice = -1;
	return failed ?: unsetenv(variables[FRESH]);
}

/* Slurm calls no other hook in the process of a prolog or an epilog. */
static int run_script(spank_t sp, const char *hook, int argc, char **argv)
{
	memset(failure, 0, sizeof(failure));
	struct tree *tree = add_tree(argc, argv);

	if (tree)
		run(sp, hook, tree);
	return log_failure();
}

int slurm_spank_job_prolog(spank_t sp, int argc, char **argv)
{
	return run_script(sp, "prolog", argc, argv);
}

int slurm_spank_job_epilog(spank_t sp, int argc, char **argv)
{
	return run_script(sp, "epilog", argc, argv);
}

/* Leaves the reason in `failure` if the calling thread lacks a view, or its watcher. */
static void attach_and_watch(spank_t sp)
{
	int count = trees_end - trees, advices[MAX_TREES];

	for (int i = 0; i < count; i++)
		advices[i] = open_advice();
	if (!*failure)
		separate();
	for (int i = 0; i < count; i++) {
		advice = advices[i];
		if (!*failure && open_watch(&trees[i]) < 0)
			snprintf(failure, sizeof(failure), "farsnap: can't watch the step's view: %m");
		if (!*failure)
			run(sp, "step", &trees[i]);
		close(advice);
		close(watch_end);
		advice = watch_end = -1;
	}
}

/*
 * This runs before slurmstepd opens the job's output and enters its directory, so
 * both may lie in the view.
 */
int slurm_spank_init_post_opt(spank_t sp, int, char **argv)
{
	uint32_t step;

	all_lines_read = 1;
	if (!is_first_line(argv))
		return 0;
	if (spank_context() == S_CTX_LOCAL || spank_context() == S_CTX_ALLOCATOR)
		return refuse_bad_flags(sp) ?: await_fresh(sp) ?: note_hold() ?: submit_flags(sp);
	if (spank_remote(sp) != 1 || spank_get_item(sp, S_JOB_STEPID, &step) || step == SLURM_EXTERN_CONT)
		return 0;
	spank_unsetenv(sp, SEEN);
	stepd = getpid();
	spank_get_item(sp, S_JOB_ID, &steps_job);
	stepd_pidfd = syscall(SYS_pidfd_open, stepd, 0);
	original_namespace = open(NAMESPACE, O_RDONLY | O_CLOEXEC);
	FILE *mounts = setmntent("/proc/thread-self/mounts", "re");
	int root = open("/", O_PATH | O_CLOEXEC);

	attach_and_watch(sp);
	/* The agent knows whose read has failed by its ancestors. slurmstepd reaps any child. The watcher has left by now. */
	if (prctl(PR_SET_CHILD_SUBREAPER, 1) && !*failure)
		snprintf(failure, sizeof(failure), "farsnap: can't adopt the step's orphans: %m");
	if (!is_in(original_namespace)) /* even without a view, since a task must start to say why */
		link_container(sp, mounts, root);
	endmntent(mounts);
	close(root);
	view_namespace = open(NAMESPACE, O_RDONLY | O_CLOEXEC);
	return log_failure();
}

/*
 * Tasks start outside, so that one can tell whether it has been put in a container.
 * They come back to where this thread is now, since PAM or a later plug-in may have
 * moved it on to a namespace with more in it, such as a private /tmp.
 */
int slurm_spank_user_init(spank_t, int, char **argv)
{
	uid_t user = geteuid();

	if (!is_first_line(argv))
		return 0;
	if (seteuid(0) || note_namespace(view_namespace) || unshare(CLONE_FS) || setns(original_namespace, CLONE_NEWNS))
		snprintf(failure, sizeof(failure), "farsnap: can't leave the step's namespace: %m");
	return seteuid(user);
}

/*
 * All the tasks are forked by now. Their epilogs will be too, and must see the view. Slurm
 * puts those in the job's container, so its link comes to lead to a copy that has one.
 */
int slurm_spank_task_post_fork(spank_t sp, int, char **argv)
{
	if (!is_first_line(argv) || !is_in(original_namespace) || *failure)
		return 0;
	if (container >= 0 && !unshare(CLONE_FS) && !setns(container, CLONE_NEWNS)) {
		attach(sp);
		note_namespace(container);
	}
	if (unshare(CLONE_FS) || setns(view_namespace, CLONE_NEWNS))
		slurm_error("farsnap: can't return to the step's namespace: %m");
	return log_failure();
}

/* A task that is in a job container by now needs a view of its own within it. */
int slurm_spank_task_init_privileged(spank_t sp, int, char **argv)
{
	if (!is_first_line(argv) || *failure)
		return 0;
	if (!is_in(original_namespace))
		attach(sp);
	else if (setns(view_namespace, CLONE_NEWNS))
		snprintf(failure, sizeof(failure), "farsnap: can't enter the step's namespace: %m");
	return 0;
}

/* Exiting here fails only the task, whose stderr is the job's by now. */
int slurm_spank_task_init(spank_t sp, int, char **)
{
	uint32_t task = 0;

	if (spank_get_item(sp, S_TASK_GLOBAL_ID, &task) || !task)
		dprintf(STDERR_FILENO, "%s", warnings);
	*warnings = 0;
	if (*failure) {
		dprintf(STDERR_FILENO, "%s\n", failure);
		_exit(1);
	}
	return 0;
}

/*
 * After a step's last task here, the job's writes are copied out, while that can still fail the job.
 * A step that was killed leaves it to the epilog, since Slurm drains a node on which one is slow to end.
 */
static void save_writes(spank_t sp, int last)
{
	static uint32_t killed;
	int status = 0;

	spank_get_item(sp, S_TASK_EXIT_STATUS, &status);
	killed += WIFSIGNALED(status);
	if (!last || killed || !keeps_writes || *failure)
		return;
	run(sp, "save", trees);
	log_failure();
	if (*failure)
		fail_job();
}

static void *reap_group(void *group)
{
	for (;;)
		if (waitpid(-(long)group, NULL, WNOHANG) <= 0)
			usleep(50000);
	return NULL;
}

/*
 * After its last task, slurmstepd reaps no more of the orphans that we have it adopt. With proctrack/pgid it would
 * wait for their zombies to leave the step's process group, whose id is that of the first task, and drain the node.
 */
static void reap_orphans(spank_t sp, int last)
{
	static pid_t first;
	int task = -1;

	if (!spank_get_item(sp, S_TASK_ID, &task) && !task)
		spank_get_item(sp, S_TASK_PID, &first);
	if (last && first > 1 && start_thread(reap_group, first))
		slurm_error("farsnap: can't reap the step's orphans");
}

/*
 * The watcher takes a look, and answers with a NUL, or with the reason why it has ended the job.
 * If asked for it, a word on why the step was slow may follow the NUL. Returns whether the job goes on.
 */
static int ask_watcher(spank_t sp, const struct tree *tree, int for_word)
{
	static int lost;
	char reason[1024] = "";

	send(tree->watch, for_word ? "\1" : "", 1, MSG_NOSIGNAL);
	int answered = TEMP_FAILURE_RETRY(recv(tree->watch, reason, sizeof(reason) - 1, 0)) > 0;

	if (answered && *reason) {
		lost = 1;
		fail_job();
		slurm_error("farsnap: %s", reason);
		return 0;
	}
	if (!answered && !lost && !*failure) {
		run(sp, "unwatched", tree);
		log_failure();
		fail_job();
		return 0;
	}
	dprintf(STDERR_FILENO, "%s", reason + 1);
	return 1;
}

/* Slurm has yet to report the task's status. The word comes after the last task on the step's first node. */
int slurm_spank_task_exit(spank_t sp, int, char **argv)
{
	static uint32_t ended;
	uint32_t tasks = 0, node = 0;

	if (!is_first_line(argv))
		return 0;
	spank_get_item(sp, S_JOB_LOCAL_TASK_COUNT, &tasks);
	spank_get_item(sp, S_JOB_NODEID, &node);
	reap_orphans(sp, ++ended == tasks);
	for (struct tree *tree = trees; tree < trees_end; tree++)
		if (!ask_watcher(sp, tree, ended == tasks && !node))
			return 0;
	save_writes(sp, ended >= tasks);
	return 0;
}

int slurm_spank_local_user_init(spank_t sp, int, char **argv)
{
	if (is_first_line(argv))
		spank_get_item(sp, S_JOB_ID, &launched[launches++ % MAX_COMPONENTS]);
	return 0;
}

static int was_ended(uint32_t id, const char *mark)
{
	job_info_msg_t *jobs;
	int lost = 0;

	if (slurm_load_job(&jobs, id, SHOW_ALL))
		return 0; /* No task that has lost its view ends while the controller is down. */
	for (slurm_job_info_t *job = jobs->job_array; job < jobs->job_array + jobs->record_count; job++)
		if (job->job_id == id && job->het_job_id && job->het_job_id != id)
			lost |= was_ended(job->het_job_id, mark); /* srun may name any component, and only the first lists all. */
		else
			lost |= (job->job_id == id || job->het_job_id == id) && (job->job_state & JOB_STATE_BASE) > JOB_COMPLETE &&
				job->admin_comment && strstr(job->admin_comment, mark);
	slurm_free_job_info_msg(jobs);
	return lost;
}

/* No hook can change a task's status, so srun asks whether its job was ended before that was reported. */
int slurm_spank_exit(spank_t, int, char **argv)
{
	all_lines_read = 1;
	if (!is_first_line(argv))
		return 0;
	for (int i = 0; i < MAX_COMPONENTS && launched[i]; i++)
		if (was_ended(launched[i], LOST_VIEW)) {
			slurm_error("farsnap: job %u has lost its view, or a read of it has failed; discard its results", launched[i]);
			_exit(1);
		} else if (getenv(variables[WRITABLE]) && was_ended(launched[i], UNSAVED)) {
			slurm_error("farsnap: not all of job %u's writes were copied out; see `farsnap layers` on its nodes", launched[i]);
			_exit(1);
		}
	return 0;
}
