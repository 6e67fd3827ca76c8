"""An interactive bash on a terminal of its own, for the scripts in this folder."""
import os, pty, signal, subprocess, time


def within(seconds, test):
    end = time.time() + seconds
    while not test() and time.time() < end:
        time.sleep(0.1)
    return test()


class Terminal:
    def __enter__(self):
        self.shell, self.fd = pty.fork()
        if not self.shell:
            for number in (signal.SIGINT, signal.SIGQUIT, signal.SIGTSTP):
                signal.signal(number, signal.SIG_DFL)
            os.execvpe("bash", ["bash", "--norc", "-i"], {**os.environ, "HISTFILE": "/dev/null"})
        return self

    def type(self, text):
        os.write(self.fd, text.encode())

    def states(self, name):
        """The first letter of the state of each of the terminal's processes with that name."""
        rows = [row.split(None, 1) for row in subprocess.getoutput(f"ps -o stat=,comm= -s {self.shell}").splitlines()]
        return "".join(state[0] for state, command in rows if command == name)

    def __exit__(self, *_):
        for pid in subprocess.getoutput(f"ps -o pid= -s {self.shell}").split():
            try:
                os.kill(int(pid), signal.SIGKILL)
            except ProcessLookupError:
                pass
